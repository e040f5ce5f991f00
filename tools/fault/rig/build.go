package rig

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
)

// Patch replaces the one occurrence of Old in a source file. In New, $0 stands for Old.
type Patch struct {
	// File lies in the module, or under $GOROOT.
	File     string
	Old, New string
}

// building makes builds take turns. A patch under $GOROOT recompiles nearly
// everything, and the next build then finds that work in the cache.
var building sync.Mutex

// Build compiles the module around the working directory into dir, and returns
// the program's path. The patches go into a build overlay: no source is changed.
func Build(dir string, patches []Patch) (string, error) {
	building.Lock()
	defer building.Unlock()
	root, sources, err := Apply(patches)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	for path, text := range sources {
		overlay.Replace[path] = filepath.Join(dir, strconv.Itoa(len(overlay.Replace))+".overlay")
		if err := os.WriteFile(overlay.Replace[path], []byte(text), 0o644); err != nil {
			return "", err
		}
	}
	listing, err := json.Marshal(overlay)
	if err != nil {
		return "", err
	}
	listingPath, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "shardlight")
	if err := os.WriteFile(listingPath, listing, 0o644); err != nil {
		return "", err
	}
	cmd := exec.Command("go", "build", "-buildvcs=false", "-overlay", listingPath, "-o", program, "./cmd/shardlight")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building shardlight: %w\n%s", err, out)
	}
	return program, nil
}

// Apply returns the module's directory, and each patched file's text by its path.
func Apply(patches []Patch) (root string, sources map[string]string, err error) {
	out, err := exec.Command("go", "env", "GOMOD", "GOROOT").Output()
	if err != nil {
		return "", nil, fmt.Errorf("go env: %w", err)
	}
	module, goroot, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	root, sources = filepath.Dir(module), map[string]string{}
	for _, p := range patches {
		path := filepath.Join(root, p.File)
		if rest, ok := strings.CutPrefix(p.File, "$GOROOT"); ok {
			path = filepath.Join(goroot, rest)
		}
		if sources[path] == "" {
			text, err := os.ReadFile(path)
			if err != nil {
				return "", nil, fmt.Errorf("%w; run this inside the repository", err)
			}
			sources[path] = string(text)
		}
		if n := strings.Count(sources[path], p.Old); n != 1 {
			return "", nil, fmt.Errorf("%s has %q %d times, not once: update the patch in tools/fault", p.File, p.Old, n)
		}
		sources[path] = strings.Replace(sources[path], p.Old, strings.ReplaceAll(p.New, "$0", p.Old), 1)
	}
	return root, sources, nil
}

package clustertest

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/race"
)

var built = sync.OnceValues(build)

// Binary returns the path of a shardlight program built from this checkout, or
// that in SHARDLIGHT_TEST_BINARY. It is built with the race detector if the test was.
// Under -short it skips the test.
func Binary(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("-short starts no real processes")
	}
	if path := os.Getenv("SHARDLIGHT_TEST_BINARY"); path != "" {
		return path
	}
	path, err := built()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// LaterRelease returns a program that differs from Binary only in that it supports the next cluster version.
func LaterRelease(t testing.TB) string {
	t.Helper()
	Binary(t)
	const variable = "github.com/shardlight/shardlight/internal/model/shardmap.laterClusterVersion"
	path, err := buildAs("shardlight-later", fmt.Sprintf("-X %s=%d", variable, shardmap.SupportedClusterVersion+1))
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func build() (string, error) { return buildAs("shardlight", "") }

// checkout returns the directory of the module under test.
var checkout = sync.OnceValues(func() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(module))), nil
})

// nameOf tells one checkout from the machine's others.
func nameOf(root string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(root))) }

// buildAs uses one file for each checkout, so that all test processes after the
// first find it up to date.
func buildAs(name, linkerFlags string) (string, error) {
	root, err := checkout()
	if err != nil {
		return "", err
	}
	noteSources(root)
	dirName := nameOf(root)
	if race.Enabled {
		dirName += "-race"
	}
	dir, err := lockCache(dirName)
	if err != nil {
		return "", err
	}
	defer dir.Close()
	path := filepath.Join(dir.Name(), name)
	return path, runIn(root, "go", "build", "-buildvcs=false", fmt.Sprint("-race=", race.Enabled), "-ldflags="+linkerFlags, "-o", path, "./cmd/shardlight")
}

// lockCache opens a directory of built programs, which no other test process has until it is closed.
func lockCache(name string) (*os.File, error) {
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	path := filepath.Join(cache, "shardlight-test", name)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX); err != nil {
		dir.Close()
		return nil, err
	}
	return dir, nil
}

func runIn(dir string, argv ...string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = dir
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w\n%s", argv, err, output)
	}
	return nil
}

// noteSources reads the checkout's directories. "go test" sees that, and so does
// not reuse a cached result after the program has changed.
func noteSources(root string) {
	_ = filepath.WalkDir(root, func(_ string, entry fs.DirEntry, err error) error { // the build reports real trouble
		if err == nil && entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		return nil
	})
}

// checkForRaces fails the test if a process's output has a report of the race detector.
func checkForRaces(t testing.TB, name, output string) {
	t.Helper()
	_, rest, found := strings.Cut(output, "WARNING: DATA RACE")
	if found {
		report, _, _ := strings.Cut(rest, "==================")
		t.Errorf("%s has a data race:%s", name, report)
	}
}

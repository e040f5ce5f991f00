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

// buildAs uses one file for each checkout, so that all test processes after the
// first find it up to date.
func buildAs(name, linkerFlags string) (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	noteSources(root)
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.TempDir()
	}
	dir := filepath.Join(cache, "shardlight-test", fmt.Sprintf("%.8x", sha256.Sum256([]byte(root))))
	if race.Enabled {
		dir += "-race"
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(dir, name)
	cmd := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", race.Enabled), "-ldflags="+linkerFlags, "-o", path, "./cmd/shardlight")
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building shardlight: %w\n%s", err, output)
	}
	return path, nil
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

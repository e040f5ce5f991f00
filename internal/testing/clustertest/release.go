package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Release returns the path of the program as it was at a commit, which it builds from the
// checkout's history, once for the machine. It skips the test in a copy of the source that has no history.
func Release(t testing.TB, commit string) string {
	t.Helper()
	root, err := checkout()
	if err != nil {
		t.Fatal(err)
	}
	if runIn(root, "git", "cat-file", "-e", commit) != nil {
		shallow, err := exec.Command("git", "-C", root, "rev-parse", "--is-shallow-repository").Output()
		if err == nil && strings.TrimSpace(string(shallow)) == "false" && runIn(root, "git", "cat-file", "-e", "HEAD~100") == nil {
			t.Fatalf("the history has no commit %s", commit)
		}
		t.Skip("earlier releases are built from the history, so this needs a full clone")
	}
	path, err := buildCommit(root, commit, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func buildCommit(root, commit, scratch string) (string, error) {
	dir, err := lockCache("release-" + commit)
	if err != nil {
		return "", err
	}
	defer dir.Close()
	path, source := filepath.Join(dir.Name(), "shardlight"), filepath.Join(scratch, "source.tar")
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	if err := runIn(root, "git", "archive", "--output", source, commit); err != nil {
		return "", err
	}
	if err := runIn(scratch, "tar", "-xf", source); err != nil {
		return "", err
	}
	if err := runIn(scratch, "go", "build", "-buildvcs=false", "-o", path+".new", "./cmd/shardlight"); err != nil {
		return "", err
	}
	return path, os.Rename(path+".new", path)
}

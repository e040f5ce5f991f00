package packaging_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestVersionsRiseFromOneReleaseToTheNext(t *testing.T) {
	for _, tool := range []string{"git", "dpkg"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	dir := t.TempDir()
	if err := os.CopyFS(filepath.Join(dir, "packaging"), os.DirFS(".")); err != nil {
		t.Fatal(err)
	}
	const prelude = `set -e
		log() { printf '## %s\n' "$@" >CHANGELOG.md; }
		commit() { git add -A; GIT_COMMITTER_DATE=$1 git -c user.name=t -c user.email=t@example.com commit -q --allow-empty -m change; }
	`
	var previous string
	for _, step := range []struct{ script, suffix string }{
		{"git init -q; log 0.1.0 0.0.9; commit 2020-01-01T00:00:00Z", "0.1.0"},
		{"log Unreleased 0.1.0 0.0.9; commit 2020-01-02T09:00:00+09:00", ""},
		{"commit 2020-01-02T00:00:01Z", ""},
		{"touch uncommitted", ".local"},
		{"log 0.1.1 0.1.0; commit 2020-01-03T00:00:00Z", "0.1.1"},
		{"log Unreleased 0.1.1; rm -rf .git", ".local"},
	} {
		cmd := exec.CommandContext(t.Context(), "bash", "-c", prelude+step.script+"; packaging/version")
		cmd.Dir, cmd.Env = dir, []string{"PATH=" + os.Getenv("PATH")} // none of the user's git settings
		out, err := cmd.CombinedOutput()
		version := strings.TrimSpace(string(out))
		if err != nil || !strings.HasSuffix(version, step.suffix) ||
			exec.CommandContext(t.Context(), "dpkg", "--compare-versions", previous, "lt", version).Run() != nil {
			t.Fatalf("%s: got %q, %v, after %q", step.script, version, err, previous)
		}
		previous = version
	}
}

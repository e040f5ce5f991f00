package clustertest

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const logLinesShown = 25

// ShowLogs prints the end of each log under dir, and the start of any crash in it.
func ShowLogs(t testing.TB, dir string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // The test has failed already.
		if filepath.Ext(path) == ".log" {
			showLog(t, path)
		}
		return nil
	})
}

func showLog(t testing.TB, path string) {
	data, _ := os.ReadFile(path) // there is none before the first start
	lines := strings.Split(strings.TrimSpace(string(data)), "\n")
	if at := slices.IndexFunc(lines, func(l string) bool { return strings.HasPrefix(l, "goroutine ") }); at >= 0 {
		t.Logf("%s has a crash:\n%s", filepath.Base(path), strings.Join(lines[max(0, at-logLinesShown):min(len(lines), at+2*logLinesShown)], "\n"))
	}
	t.Logf("%s ends:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-logLinesShown):], "\n"))
}

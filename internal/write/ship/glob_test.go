package ship

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestAGlobNamesWhatItMatches(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	files := []string{"top.log", "a/one.log", "a/b/two.log", "a/b/c/three.log", "a/b/notes.txt", "[x]/.hidden/four.log", "\xff/five.log"}
	for _, name := range files {
		r.must(os.MkdirAll(filepath.Dir(r.path(name)), 0o700))
		r.appendText(name, "")
	}
	for pattern, want := range map[string][]int{
		"**/*.log": {0, 1, 2, 3, 5, 6}, "*/*.log": {1, 6}, "a/**/b/**/t*": {2, 3}, "**/**/two.log": {2}, "[x]/**/*": {5}, "**.log": {0}, "a/[": nil,
	} {
		listed := newListing(func(path string, err error) { t.Error(path, err) }).expand(r.path(pattern))
		for i, name := range files {
			isListed, matches := slices.Contains(listed, r.path(name)), patterns{r.path(pattern)}.match(filename(r.path(name)))
			if wanted := slices.Contains(want, i); isListed != wanted || matches != wanted {
				t.Errorf("%s lists %q: %t, and matches it: %t", pattern, name, isListed, matches)
			}
		}
	}
}

func TestLogsAtAnyDepthAreFollowedThroughLinksAndRotation(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "logs/**/*.log", func(r *rig, poll func()) {
		r.must(os.MkdirAll(r.path("logs/a/b"), 0o700))
		r.must(os.Mkdir(r.path("volume"), 0o700))
		for name, target := range map[string]string{"logs/a/b/up": "../..", "logs/a/self": "self", "logs/again": "a", "logs/more": "../volume"} {
			r.link(name, target)
		}
		for _, dir := range []string{"logs", "logs/a/b", "volume"} {
			r.log(dir+"/app.log", dir)
		}
		poll()
		r.must(os.MkdirAll(r.path("logs/new/er"), 0o700))
		r.log("logs/new/er/app.log.1", "rotated unseen")
		r.log("logs/a/b/app.log", "unread")
		r.gzip("logs/a/b/app.log")
	})
}

func TestAGlobOfEverythingLeavesOutTheState(t *testing.T) {
	t.Parallel()
	r := newRig(t, "**")
	r.config.StateDir = r.dir
	r.must(os.MkdirAll(r.path("a/b"), 0o700))
	r.log("a/b/state", "deep")
	r.ship()
	r.ship()
	r.check()
}

// A name that is too long fails for every user, as a directory that is closed does for most.
func TestWhatAGlobCannotReadIsReported(t *testing.T) {
	t.Parallel()
	deep := func(r *rig) {
		root, err := os.OpenRoot(r.path("logs"))
		r.must(err)
		defer root.Close()
		r.must(root.MkdirAll(strings.Repeat(strings.Repeat("d", 200)+"/", 21), 0o700))
	}
	for name, c := range map[string]struct {
		pattern, notice string
		spoil           func(r *rig)
	}{
		"a directory":          {"logs/**/*.log", "too long", deep},
		"a link to itself":     {"*/app.log", "too many levels", func(r *rig) { r.link("loop", "loop") }},
		"a link with no file":  {"logs/*", "no such file", func(r *rig) { r.link("logs/other.log", "nowhere") }},
		"a pipe, with no fail": {"logs/*", "skipping", func(r *rig) { r.must(syscall.Mkfifo(r.path("logs/fifo"), 0o600)) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, c.pattern)
			r.must(os.Mkdir(r.path("logs"), 0o700))
			r.log("logs/app.log", "readable")
			c.spoil(r)
			if _, err := Run(t.Context(), r.config); (err == nil) != (c.notice == "skipping") || !r.noticed(c.notice) {
				t.Errorf("%v, with notices %.200q", err, r.notices)
			}
			r.check()
		})
	}
}

func TestAClassMeansWhatItDoesInTheShell(t *testing.T) {
	t.Parallel()
	for pattern, names := range map[string][2]string{"[!d]*": {"app", "debug"}, "[^d]*": {"app", "debug"}, `\[!d]`: {"[!d]", "[^d]"}, "[a[!]": {"!", "^"}} {
		if !matchName(pattern, names[0]) || matchName(pattern, names[1]) {
			t.Errorf("%s must match %s, and not %s", pattern, names[0], names[1])
		}
	}
	r := newRig(t, "[[:digit:]]*")
	r.log("d].log", "not asked for")
	if _, err := Run(t.Context(), r.config); err == nil {
		t.Error("a named class was taken for its letters")
	}
}

package ship

import (
	"fmt"
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAGenerationThatAnEmptyLogHasOutlivedHidesNoLoss(t *testing.T) {
	t.Parallel()
	for name, rotate := range map[string]func(r *rig){
		"an empty archive": func(r *rig) { r.appendText("a.log.1.gz", string(gzipped(nil))) },
		"an empty copy with the log's time": func(r *rig) {
			info, err := os.Stat(r.path("a.log"))
			r.must(err)
			r.copy("a.log", "a.log.1")
			r.must(os.Chtimes(r.path("a.log.1"), info.ModTime(), info.ModTime()))
		},
		"a copy with lines": func(r *rig) {
			r.logNow("a.log", "copied and truncated")
			r.copy("a.log", "a.log.1")
			r.truncate("a.log")
		},
	} {
		for then, isLost := range map[string]bool{"deleted": true, "compressed": false} {
			t.Run(name+", "+then, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "a.log")
				r.appendText("a.log", "")
				r.ship()
				tick()
				rotate(r)
				r.ship()
				tick()
				r.reserveInode("a.log")
				if isLost {
					r.appendText("a.log", tied("never read"))
					r.remove("a.log")
				} else {
					r.rename("a.log", "a.log.0")
					r.gzip("a.log.0")
				}
				r.logNow("a.log", "new")
				r.failsOnce(isLost)
				r.check()
			})
		}
	}
}

func TestAPossibleCopyOfALogThatWasSeenEmptyIsReportedUnlessItIsNamed(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"empty", "written", "compressed"} {
		for _, inputs := range [][]string{{"a.log"}, {"a.log", "old/*"}} {
			t.Run(fmt.Sprint(then, len(inputs)), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, inputs...)
				for _, dir := range []string{"old", "worker", "jobs", "stale"} {
					r.must(os.Mkdir(r.path(dir), 0o700))
				}
				r.appendText("stale/a.log.1", tied("before the first run"))
				r.appendText("old/empty", "")
				tick()
				r.appendText("a.log", "")
				r.ship()
				tick()
				r.appendText("worker/a.log", tied("another program's"))
				r.appendText("worker/a.log.1", tied("another program's too"))
				r.appendText("jobs/a-2.log", tied("a job's"))
				isNamed := len(inputs) > 1
				if isNamed {
					r.logNow("a.log", "unread")
				} else {
					r.appendText("a.log", tied("unread"))
				}
				r.copy("a.log", "old/a.log.1")
				r.truncate("a.log")
				tick()
				switch then {
				case "written":
					r.logNow("a.log", "new")
				case "compressed":
					r.gzip("old/a.log.1")
				}
				r.skipsOnce("old/a.log.1", !isNamed)
			})
		}
	}
}

func TestALogThatWasSeenEmptyAdoptsNoDirectory(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"another program's", "a backup"} {
		t.Run(other, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log")
			r.must(os.Mkdir(r.path("sub"), 0o700))
			r.appendText("a.log", "")
			r.ship()
			for i, name := range []string{"sub/a.log.2027-01-09", "sub/a.log.2027-01-10"} {
				tick()
				r.logNow("a.log", "before "+name)
				if other == "a backup" {
					r.copy("a.log", name)
				} else {
					r.appendText(name, tied(other))
				}
				r.logNow("a.log", "after "+name)
				r.skipsOnce(name, i == 0)
			}
		})
	}
}

// skipsOnce runs twice, and checks the lines. Only the first run may fail, and only if it names a file that it leaves out.
func (r *rig) skipsOnce(name string, want bool) {
	r.t.Helper()
	if _, err := Run(r.t.Context(), r.config); (err != nil) != want || r.noticed(name) != want {
		r.t.Errorf("%v, with notices %q", err, r.notices)
	}
	r.ship()
	r.check()
}

// This is logrotate's renamecopy.
func TestAnEmptyLogThatIsRenamedAndCopiedIsNotReportedAsLost(t *testing.T) {
	known.Bug(t, "bug-ship-reports-loss-of-copied-empty-log.md", func(t *testing.T) {
		r := newRig(t, "a.log")
		r.appendText("a.log", "")
		r.ship()
		tick()
		r.rename("a.log", "a.log.tmp")
		r.appendText("a.log", "")
		r.copy("a.log.tmp", "a.log.1")
		r.remove("a.log.tmp")
		r.ship()
	})
}

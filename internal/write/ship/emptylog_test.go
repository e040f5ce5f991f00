package ship

import (
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAGenerationThatAnEmptyLogHasOutlivedHidesNoLoss(t *testing.T) {
	for name, rotate := range map[string]func(r *rig){
		"an empty archive": func(r *rig) { r.appendText("a.log.1.gz", string(gzipped(nil))) },
		"an empty copy with the log's time": func(r *rig) {
			info, err := os.Stat(r.path("a.log"))
			r.must(err)
			r.copy("a.log", "a.log.1")
			r.must(os.Chtimes(r.path("a.log.1"), info.ModTime(), info.ModTime()))
		},
		"a copy with lines": func(r *rig) { r.logNow("a.log.1", "copied and truncated") },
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

func TestALogThatWasSeenEmptyMayBeCopiedIntoAnotherDirectory(t *testing.T) {
	for _, then := range []string{"empty", "written", "compressed"} {
		t.Run(then, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log")
			for _, dir := range []string{"old", "worker", "jobs", "stale"} {
				r.must(os.Mkdir(r.path(dir), 0o700))
			}
			r.appendText("stale/a.log.1", tied("before the first run"))
			tick()
			r.appendText("a.log", "")
			r.ship()
			tick()
			r.appendText("worker/a.log", tied("another program's"))
			r.appendText("worker/a.log.1", tied("another program's too"))
			r.appendText("jobs/a-2.log", tied("a job's"))
			r.logNow("a.log", "unread")
			r.copy("a.log", "old/a.log.1")
			r.truncate("a.log")
			tick()
			switch then {
			case "written":
				r.logNow("a.log", "new")
			case "compressed":
				r.gzip("old/a.log.1")
			}
			for range 2 {
				r.ship()
				r.check()
			}
		})
	}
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

package ship

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/short"
)

func TestAFileSeenButNotReadSurvivesRotation(t *testing.T) {
	t.Parallel()
	for name, rotate := range map[string]func(r *rig){
		"renamed":    func(r *rig) { r.rename("app.log", "app.log.1") },
		"compressed": func(r *rig) { r.rename("app.log", "app.log.1"); r.gzip("app.log.1") },
		"truncated":  func(r *rig) { r.copy("app.log", "kept"); r.truncate("app.log") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "app.log")
			r.log("app.log", numbers(100)...)
			tick()
			p := r.start()
			p.scan()
			r.must(p.s.batch.commit())
			p.s.tracker.close()
			rotate(r)
			r.log("app.log", "new")
			r.ship()
			r.check()
		})
	}
}

func TestAnEmptyFileIsFollowedToAnyName(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"app.log.prev", "app.log.saved", "app.yesterday"} {
		r := newRig(t, "app.log")
		r.appendText("app.log", "")
		r.ship()
		r.log("app.log", "written")
		r.rename("app.log", name)
		r.log("app.log", "new")
		r.ship()
		r.check()
	}
}

func TestEqualGenerationsAreAllSent(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for _, pattern := range []string{"app.log", "app.log*"} {
		for _, copyTruncate := range []bool{false, true} {
			t.Run(fmt.Sprint(pattern, copyTruncate), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, pattern)
				r.log("app.log", "crash")
				r.ship()
				for n := 3; n > 0; n-- {
					tick()
					if copyTruncate {
						r.copy("app.log", fmt.Sprint("app.log.", n))
						r.truncate("app.log")
					} else {
						r.rename("app.log", fmt.Sprint("app.log.", n))
					}
					tick()
					r.log("app.log", "crash")
				}
				r.ship()
				r.check()
				r.ship()
				r.check()
			})
		}
	}
}

func TestABackupIsNeverSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log*")
	r.logNow("app.log", "first")
	tick()
	r.copy("app.log", "app.log.bak")
	r.ship()
	r.rename("app.log", "app.log.1")
	r.logNow("app.log", "new")
	r.ship()
	r.gzip("app.log.1")
	r.ship()
	r.remove("app.log.1.gz")
	r.ship()
	r.check()
}

func TestADirectoryThatComesBackIsNotSentAgain(t *testing.T) {
	t.Parallel()
	for _, restored := range []bool{false, true} {
		r := newRig(t, "logs/*.log")
		r.must(os.Mkdir(r.path("logs"), 0o700))
		for n := range 400 {
			r.log(fmt.Sprintf("logs/%03d.log", n), fmt.Sprint(n))
		}
		r.ship()
		r.rename("logs", "away")
		r.must(os.Mkdir(r.path("logs"), 0o700)) // as under a mount point
		p := r.start()
		p.poll()
		p.poll()
		if r.remove("logs"); restored {
			r.must(os.CopyFS(r.path("logs"), os.DirFS(r.path("away"))))
		} else {
			r.rename("away", "logs")
		}
		r.log("logs/007.log", "more")
		p.poll()
		r.sendOutbox()
		r.check()
	}
}

func TestRotatedCopiesAreFoundWhateverTheirName(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"app_%d.log.gz", "app-03-17-2026-%d.log.gz", "archive%d.gz"} {
		r := newRig(t, "app.log")
		r.log("app.log", "read")
		r.ship()
		for n, text := range []string{"unread", "a whole generation"} {
			tick()
			r.log("app.log", text)
			r.appendText(fmt.Sprintf(format, n+1), string(gzipped(r.read("app.log"))))
			r.remove("app.log")
		}
		r.appendText("other_1.log.gz", string(gzipped([]byte(tied("another program's")))))
		r.appendText("app.log.lock", tied("not a log"))
		r.log("app.log", "new")
		r.ship()
		r.ship()
		r.check()
	}
}

func TestAFileFromAnEarlierRunKeepsItsCursor(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.log("a.log", "same")
	r.ship()
	tick()
	r.log("b.log", "same")
	r.gzip("b.log")
	for _, input := range []string{"b.log.gz", "a.log"} {
		r.config.Inputs = []string{r.path(input)}
		r.ship()
		r.check()
	}
}

func TestANeighbourThatStartsTheSameIsNotSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("private.log", tied("banner"))
	tick()
	r.log("app.log", "banner")
	r.ship()
	tick()
	r.appendText("private.log", tied("private"))
	r.remove("app.log")
	r.log("app.log", "new")
	r.failsOnce(true)
	r.check()
}

func TestCompressingAnOlderRotationDoesNotSendIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log.1", tied("history"))
	tick()
	r.log("app.log", "now")
	p := r.start()
	p.poll()
	tick()
	r.appendText("app.log.1.gz", string(gzipped(r.read("app.log.1"))))
	p.poll()
	r.gzip("app.log.1")
	p.poll()
	r.ship()
	r.check()
}

func TestOnlyCursorsWhoseFilesEndedExpireSoon(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*.log")
	p := r.start()
	for n := range 4 * minLostKept {
		p.s.tracker.idle = append(p.s.tracker.idle, &cursor{Deleted: n%2 == 0, Lost: time.Now().Add(-24 * time.Hour)})
	}
	p.scan()
	idle := p.s.tracker.idle
	if missing := len(slices.DeleteFunc(slices.Clone(idle), func(c *cursor) bool { return c.Deleted })); missing != 2*minLostKept || len(idle) > 3*minLostKept {
		t.Errorf("%d cursors are left, %d of them for missing files", len(idle), missing)
	}
}

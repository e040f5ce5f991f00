package ship

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func TestAFileThatVanishesFailsARunUnlessItWasFinished(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		file          string
		age           time.Duration
		unread, fails bool
	}{
		"a busy log":           {"job.log", 0, false, true},
		"a log at rest":        {"job.log", 2 * restsAfter, false, false},
		"an unread log":        {"job.log", 2 * restsAfter, true, true},
		"a generation":         {"app.log.1", 0, false, false},
		"an unread generation": {"app.log.1", 0, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "*.log*")
			r.logNow(c.file, "first")
			r.must(os.Chtimes(r.path(c.file), time.Time{}, time.Now().Add(-c.age)))
			r.logNow("app.log", "other")
			if c.unread {
				p := r.start()
				r.must(p.s.tracker.scan())
				r.must(p.s.batch.commit())
				p.s.tracker.close()
			} else {
				r.ship()
			}
			r.remove(c.file)
			r.failsOnce(c.fails)
		})
	}
}

// logrotate's "rotate 0" deletes the log, and ship is restarted a moment later.
func TestADeletedLogThatWasHeldToItsEndIsNotLost(t *testing.T) {
	t.Parallel()
	for _, unread := range []bool{false, true} {
		t.Run(fmt.Sprint("unread=", unread), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "app.log")
			r.logNow("app.log", "read")
			p := r.resting()
			if unread {
				r.logNow("app.log", "unread")
			}
			r.remove("app.log")
			r.logNow("app.log", "new")
			r.must(p.s.tracker.scan())
			r.must(p.s.finish())
			p.s.tracker.close()
			r.failsOnce(unread)
		})
	}
}

func TestAnEmptyLogMayBeRotatedAndCompressed(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log", "")
	r.ship()
	tick()
	r.rename("app.log", "app.log.1")
	r.gzip("app.log.1")
	r.logNow("app.log", "new")
	r.failsOnce(false)
	r.check()
}

// Both histories leave the same files.
func TestACopyThatMayBeAnEarlierReplayIsSentWithANotice(t *testing.T) {
	t.Parallel()
	for _, replayed := range []bool{false, true} {
		r := newRig(t, "app.log")
		lines := oldLines(2 * manyLines)
		r.say("app.log", lines[:manyLines]...)
		r.ship()
		tick()
		r.copy("app.log", "app.log.1")
		if tick(); replayed {
			r.truncate("app.log")
			r.say("app.log", lines[:manyLines]...)
		}
		r.say("app.log", lines[manyLines:]...)
		r.written = nil
		for _, twice := range lines[:manyLines] {
			r.written = append(r.written, twice, twice)
		}
		r.written = append(r.written, lines[manyLines:]...)
		r.ship()
		if r.check(); !r.noticed("nothing shows that they are the same lines") {
			t.Errorf("the notices are %q", r.notices)
		}
	}
}

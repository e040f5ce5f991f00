package ship

import (
	"fmt"
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// logMany is logNow for some numbered lines.
func (r *rig) logMany(name string, count int) {
	for n := range count {
		r.logNow(name, fmt.Sprint("line ", n))
	}
}

func TestALogThatLostItsEndIsReadBeforeItRests(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.config.Join = false
	r.logMany("a.log", 40)
	kept := len(r.read("a.log"))
	r.ship()
	r.logMany("a.log", 40)
	r.ship()
	r.must(os.Truncate(r.path("a.log"), int64(kept)))
	r.logNow("a.log", "new")
	p := r.start()
	for range 4 {
		p.poll()
	}
	p.sendOutbox()
	r.checkInAnyOrder()
}

func TestALogThatIsFetchedOverItselfIsStoredOnce(t *testing.T) {
	known.Bug(t, "bug-ship-repeats-log-fetched-over-itself.md", fetchOverItself)
}

func fetchOverItself(t *testing.T) {
	r := newRig(t, "a.log")
	r.logMany("a.log", 40)
	p := r.resting()
	text := string(r.read("a.log"))
	r.truncate("a.log")
	r.appendText("a.log", text[:len(text)/2])
	p.poll()
	r.appendText("a.log", text[len(text)/2:])
	r.logNow("a.log", "new")
	p.storesEachLineOnce()
}

func TestALogThatIsTrimmedAtItsHeadIsStoredOnce(t *testing.T) {
	known.Bug(t, "bug-ship-repeats-trimmed-log.md", func(t *testing.T) {
		r := newRig(t, "a.log")
		r.logNow("a.log", "trimmed")
		trimmed := len(r.read("a.log"))
		r.logMany("a.log", 20)
		p := r.resting()
		r.replace("a.log", r.read("a.log")[trimmed:])
		r.logNow("a.log", "new")
		p.storesEachLineOnce()
	})
}

func TestACopyWithUniqueTimesMayHaveAnyName(t *testing.T) {
	for _, truncated := range []bool{false, true} {
		t.Run(fmt.Sprint(truncated), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "*")
			r.logMany("a.log", manyLines)
			p := r.resting()
			r.copy("a.log", "incident.log")
			r.logNow("incident.log", "only in the copy")
			if truncated {
				r.truncate("a.log")
			}
			r.logNow("a.log", "only in the log")
			p.restart().storesEachLineOnce()
		})
	}
}

func TestTwoLogsOfOneLoggerAreBothSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*.log")
	r.appendText("all.log", "")
	p := r.resting()
	r.appendText("errors.new", "")
	r.logMany("all.log", manyLines)
	p.rest()
	r.appendText("errors.new", string(r.read("all.log")))
	r.rename("errors.new", "errors.log")
	r.written = append(r.written, r.written...)
	p.storesEachLineOnce()
}

func TestCompressingAnEmptyLogLosesNothing(t *testing.T) {
	for _, archive := range []string{"a.log.gz", "a.log.1.gz"} {
		t.Run(archive, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log")
			r.appendText("a.log", "")
			r.ship()
			tick()
			r.reserveInode("a.log")
			r.remove("a.log")
			r.log("a.log", "new")
			r.appendText(archive, string(gzipped(nil)))
			r.ship()
			r.check()
		})
	}
}

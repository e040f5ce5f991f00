package ship

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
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

// A loss of power leaves the same half, and its program then writes other lines.
func TestALogThatIsFetchedOverItselfRepeatsWithANotice(t *testing.T) {
	t.Parallel()
	for _, kept := range []int{0, 1, 20} {
		t.Run(fmt.Sprint(kept), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log")
			r.logMany("a.log", 40)
			p := r.resting()
			lines := slices.Collect(strings.Lines(string(r.read("a.log"))))
			r.truncate("a.log")
			r.appendText("a.log", strings.Join(lines[:kept], ""))
			p.poll()
			r.appendText("a.log", strings.Join(lines[kept:], ""))
			if kept < manyLines { // So short a start may be a banner.
				kept = 0
			}
			r.written = append(r.written, r.written[kept:]...)
			r.logNow("a.log", "new")
			p.storesEachLineOnce()
			if !r.noticed("repeats any lines that come back") && !r.noticed("that come back to it, are stored again") {
				t.Errorf("notices: %q", r.notices)
			}
		})
	}
}

// An editor that also added a line among the kept ones leaves the same checksums.
func TestALogThatIsTrimmedAtItsHeadRepeatsWithANotice(t *testing.T) {
	t.Parallel()
	for n := range 4 {
		inPlace, stopped := n&1 != 0, n&2 != 0
		t.Run(fmt.Sprintf("%02b", n), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log")
			r.logNow("a.log", "trimmed")
			trimmed := len(r.read("a.log"))
			r.logMany("a.log", 20)
			p := r.resting()
			if kept := r.read("a.log")[trimmed:]; inPlace {
				r.must(os.WriteFile(r.path("a.log"), kept, 0o600))
			} else {
				r.replace("a.log", kept)
			}
			r.written = append(r.written, r.written[1:]...)
			r.logNow("a.log", "new")
			if stopped {
				p = p.restart()
			}
			p.storesEachLineOnce()
			if !r.noticed("any lines that it has kept") {
				t.Errorf("notices: %q", r.notices)
			}
		})
	}
}

func TestACopyWithUniqueTimesMayHaveAnyName(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

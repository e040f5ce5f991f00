package ship

import (
	"fmt"
	"os"
	"testing"
)

// hideWriters plays a user who cannot see whether a file has a writer.
func (r *rig) hideWriters() {
	r.prepare = func(t *tracker) { t.descriptors.writer = func(*os.File) (bool, bool) { return true, false } }
}

func TestADeletedLogIsReadForAsLongAsItIsWritten(t *testing.T) {
	t.Parallel()
	for _, hidden := range []bool{false, true} {
		for _, compressed := range []bool{false, true} {
			t.Run(fmt.Sprint("hidden ", hidden, ", compressed ", compressed), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "a.log")
				if hidden {
					r.hideWriters()
				}
				write := r.writer("a.log", os.O_APPEND)
				r.logNow("a.log", "first")
				p := r.resting()
				if compressed {
					r.rename("a.log", "a.log.1")
					r.appendText("a.log", "")
					r.gzip("a.log.1")
				} else {
					r.remove("a.log")
				}
				p.rest()
				write(tied("after a silence"))
				r.written = append(r.written, "after a silence")
				p.storesEachLineOnce()
			})
		}
	}
}

func TestADeletedLogWithAHiddenWriterIsClosedInTheEnd(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(p *stepper){
		"the next log is written": func(p *stepper) { p.logNow("a.log", "next") },
		"an hour passes":          func(p *stepper) { p.elapse(writerPatience) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log")
			r.hideWriters()
			r.logNow("a.log", "first")
			p := r.resting()
			r.remove("a.log")
			p.rest()
			then(p)
			p.storesEachLineOnce()
			for _, f := range p.s.tracker.files {
				if deleted(f.info) {
					t.Error("the deleted file is still open")
				}
			}
		})
	}
}

func TestARunFailsIfItLeavesADeletedLogsWriter(t *testing.T) {
	t.Parallel()
	r := newRig(t, "a.log")
	r.writer("a.log", os.O_APPEND)
	r.logNow("a.log", "first")
	p := r.resting()
	if _, known := p.s.tracker.files[0].handle.hasWriter(); !known {
		t.Skip("this system does not show writers")
	}
	r.remove("a.log")
	p.rest()
	r.must(p.s.finish())
	if !p.s.report.lost {
		t.Errorf("the notices are %q", r.notices)
	}
}

func TestARunFailsIfAHiddenWriterHasWrittenToItsDeletedLog(t *testing.T) {
	t.Parallel()
	for then, isLost := range map[string]bool{"silence": false, "a write": true, "a write to the next log too": false} {
		t.Run(then, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "a.log")
			r.hideWriters()
			write := r.writer("a.log", os.O_APPEND)
			r.logNow("a.log", "first")
			p := r.resting()
			tick()
			r.remove("a.log")
			if then != "silence" {
				write(tied("second"))
			}
			if then == "a write to the next log too" {
				tick()
				r.logNow("a.log", "third")
			}
			p.rest()
			r.must(p.s.finish())
			if p.s.report.lost != isLost {
				t.Errorf("the notices are %q", r.notices)
			}
		})
	}
}

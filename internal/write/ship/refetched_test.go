package ship

import (
	"fmt"
	"testing"
)

// logMany is logNow for some numbered lines.
func (r *rig) logMany(name string, count int) {
	for n := range count {
		r.logNow(name, fmt.Sprint("line ", n))
	}
}

func TestALogThatIsFetchedOverItselfIsStoredOnce(t *testing.T) {
	t.Parallel()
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

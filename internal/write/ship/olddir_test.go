package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestALogMayBeRotatedIntoAnotherDirectory(t *testing.T) {
	t.Parallel()
	for name, inputs := range map[string][]string{"unnamed": {"*.log"}, "named": {"*.log", "old/*"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, inputs...)
			r.must(os.Mkdir(r.path("old"), 0o700))
			r.logNow("app.log", "read")
			r.resting().s.tracker.close()
			r.logNow("app.log", "unread")
			tick()
			r.copy("app.log", "old/app.log.1")
			r.truncate("app.log")
			tick()
			r.logNow("app.log", "new")
			r.start().storesEachLineOnce()
		})
	}
}

func TestAGenerationInASubdirectoryMayBeAnotherLogs(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log*", "worker/app.log*")
	r.must(os.Mkdir(r.path("worker"), 0o700))
	r.logUntimed("app.log", "starting")
	p := r.resting()
	r.logUntimed("worker/app.log", "starting")
	r.rename("worker/app.log", "worker/app.log.1")
	tick()
	p.storesEachLineOnce()
}

func TestAnOpenLogShowsAnOldDirectoryAnywhere(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.must(os.Mkdir(r.path("old"), 0o700))
	r.logNow("logs/app.log", "read")
	p := r.resting()
	r.rename("logs/app.log", "old/app.log.1")
	r.appendText("logs/app.log", "")
	p.rest()
	p.s.tracker.close()
	for _, name := range []string{"old/app.log.2", "old/app.log.3"} {
		tick()
		r.logNow("logs/app.log", "unread in "+name)
		r.rename("logs/app.log", name)
	}
	r.logNow("logs/app.log", "new")
	r.start().storesEachLineOnce()
}

// clocks spell a line's time, as finely as their names say.
var clocks = map[string]string{"no time": "", "seconds": time.DateTime, "milliseconds": time.DateTime + ".000", "microseconds": time.DateTime + ".000000"}

func TestNoNameOfAnArchiveChangesWhatIsStored(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"2027-01/app-01-09-2027-#.log", "2027-0#/app-#.log", "old/app.#.log", "old/2027-01-0#-app.log", "2027-01-0#-app.log"} {
		for _, how := range []string{"compressed", "copied"} {
			for _, mode := range []string{"following", "stopped", "unnamed"} {
				for _, clock := range []string{"no time", "seconds", "microseconds"} {
					t.Run(strings.Join([]string{name, how, mode, clock}, ","), func(t *testing.T) {
						t.Parallel()
						rotateTo(t, name, how, mode, clocks[clock])
					})
				}
			}
		}
	}
	for _, mode := range []string{"following", "stopped"} {
		t.Run("any name,"+mode, func(t *testing.T) { rotateTo(t, "old/part#", "compressed", mode, clocks["microseconds"]) })
	}
}

func rotateTo(t *testing.T, name, how, mode, clock string) {
	r := newRig(t, "app.log", "**/*")
	if mode == "unnamed" {
		r.config.Inputs = r.config.Inputs[:1]
	}
	log := func() {
		for range 3 {
			r.say("app.log", fmt.Sprint(time.Now().UTC().Format(clock), " line ", len(r.written)))
		}
		tick()
	}
	log()
	p := r.resting()
	for _, number := range []string{"1", "2"} {
		old := strings.ReplaceAll(name, "#", number)
		r.must(os.MkdirAll(filepath.Dir(r.path(old)), 0o700))
		if log(); how == "copied" {
			r.copy("app.log", old)
			r.truncate("app.log")
		} else {
			r.rename("app.log", old)
			r.appendText(old+".gz", string(gzipped(r.read(old))))
			r.remove(old)
		}
		if log(); mode != "following" {
			p = p.restart()
		}
		p.rest()
	}
	if p.storesEachLineOnce(); r.noticed("no copy was found") {
		t.Errorf("the notices are %q", r.notices)
	}
}

func TestAnotherHostsEqualLogIsNoCopy(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"a/job.log.1.gz", "b/job.log.1.gz"}, {"a/job.log", "b/job.log.1.gz"}, {"a/web.log.gz", "a/web-2.log.gz"}} {
		for _, clock := range []string{"seconds", "milliseconds"} {
			for _, lines := range []int{2, 3, 4} {
				t.Run(fmt.Sprint(names, clock, lines), func(t *testing.T) {
					t.Parallel()
					r := newRig(t, "*/*")
					p, began := r.resting(), time.Now().UTC().Add(time.Minute)
					for host, lines := range []int{3, lines} {
						for i := range lines {
							r.say("arriving", began.Add(time.Duration(i)*1001*time.Millisecond).Format(clocks[clock])+" step")
						}
						text := r.read("arriving")
						if r.remove("arriving"); isArchive(filename(names[host])) {
							text = gzipped(text)
						}
						r.must(os.MkdirAll(filepath.Dir(r.path(names[host])), 0o700))
						r.appendText(names[host], string(text))
						p.rest()
					}
					p.storesEachLineOnce()
				})
			}
		}
	}
}

func TestAGenerationMayBeMovedByCopying(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log", "old/*")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.must(os.Mkdir(r.path("old"), 0o700))
	for i := range 3 {
		r.say("logs/app.log", time.Now().UTC().Add(time.Duration(i)*time.Minute).Format(time.DateTime)+" step")
	}
	p := r.resting()
	r.rename("logs/app.log", "logs/app.log-20270101")
	r.appendText("logs/app.log", "")
	p.rest()
	r.copy("logs/app.log-20270101", "old/app.log-20270101")
	r.remove("logs/app.log-20270101")
	p.storesEachLineOnce()
}

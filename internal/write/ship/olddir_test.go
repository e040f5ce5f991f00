package ship

import (
	"os"
	"testing"
)

func TestALogMayBeRotatedIntoAnotherDirectory(t *testing.T) {
	for name, inputs := range map[string][]string{"unnamed": {"*.log"}, "named": {"*.log", "old/*"}} {
		t.Run(name, func(t *testing.T) {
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

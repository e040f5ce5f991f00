package ship

import (
	"os"
	"testing"
	"time"
)

func TestAGenerationMayBeUnpackedAsSoonAsItIsCompressed(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]bool{"seen compressed": true, "unseen": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runningOrStopped(t, "app.log", func(r *rig, poll func()) {
				r.logNow("app.log", "read")
				poll()
				r.logNow("app.log", "unread")
				text := r.read("app.log")
				r.reserveInode("app.log")
				r.rename("app.log", "app.log.1")
				r.gzip("app.log.1")
				r.logNow("app.log", "new")
				tick()
				if between {
					poll()
				}
				r.appendText("app.log.1", string(text))
				poll()
			})
		})
	}
}

func TestAGenerationThatIsRenamedBesideAnEqualArchiveIsSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	p := r.start()
	p.poll()
	for n := range 2 {
		tick()
		r.log("app.log", "crash")
		r.rename("app.log", "app.log.1")
		if n == 0 {
			r.gzip("app.log.1")
		}
		p.rest()
	}
	r.sendOutbox()
	r.check()
}

func TestAnUnpackedGenerationMayBeRenamed(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNow("app.log", "first")
	r.ship()
	tick()
	r.logNow("app.log", "second")
	text := r.read("app.log")
	r.rename("app.log", "app.log.1")
	r.gzip("app.log.1")
	r.logNow("app.log", "new")
	r.ship()
	tick()
	info, err := os.Stat(r.path("app.log.1.gz"))
	r.must(err)
	r.appendText("app.log.old", string(text))
	r.must(os.Chtimes(r.path("app.log.old"), time.Time{}, info.ModTime()))
	r.ship()
	r.check()
}

package ship

import (
	"fmt"
	"os"
	"testing"
)

func TestACopyMayOverwriteAFileThatIsOlderThanTheLog(t *testing.T) {
	t.Parallel()
	for how, rotate := range map[string]func(r *rig, poll func(), n int){
		"copied and truncated": func(r *rig, _ func(), _ int) {
			r.copy("app.log", "app.log.1")
			r.truncate("app.log")
		},
		"compressed and deleted": func(r *rig, _ func(), _ int) {
			r.must(os.WriteFile(r.path("app.log.2.gz"), gzipped(r.read("app.log")), 0o600))
			r.reserveInode("app.log")
			r.remove("app.log")
		},
		"backed up": func(r *rig, poll func(), n int) {
			r.copy("app.log", "app.log.bak")
			poll()
			r.rename("app.log", fmt.Sprint("app.log-2027010", n+1))
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			runningOrStopped(t, "app.log", func(r *rig, poll func()) {
				log := r.log
				if how == "backed up" { // Only dated text shows that a lasting copy is one.
					log = r.logNow
				}
				log("app.log", "first")
				poll()
				r.rename("app.log", "app.log.1")
				for n := range 3 {
					log("app.log", fmt.Sprint("read ", n))
					poll()
					log("app.log", fmt.Sprint("unread ", n))
					rotate(r, poll, n)
					tick()
				}
				r.log("app.log", "last")
			})
		})
	}
}

func TestAnOlderGenerationThatIsWrittenLateIsNoCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log.1", "")
	tick()
	r.appendText("app.log", "starting\n")
	r.ship()
	tick()
	r.appendText("app.log.1", "starting\n")
	r.truncate("app.log")
	r.failsOnce(true)
	r.written = []string{"starting", "starting"}
	r.check()
}

func TestANamedLogThatIsRewrittenLikeItsNeighbourIsNoCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker*")
	for _, name := range []string{"worker-1", "worker"} {
		r.appendText(name, name+"\n")
		tick()
	}
	r.ship()
	for _, name := range []string{"worker", "worker-1"} {
		tick()
		r.truncate(name)
		r.appendText(name, "same\n")
	}
	r.failsOnce(true)
	r.written = []string{"worker", "worker-1", "same", "same"}
	r.checkInAnyOrder()
}

func TestABackupThatIsMadeUnseenIsKnownByItsLinesTimes(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"app.log.bak", "app.log.bak.gz"} {
		for _, overwritten := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", overwritten), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "app.log")
				r.log("app.log", "first")
				if overwritten {
					r.appendText(name, "")
				}
				r.ship()
				tick()
				r.rename("app.log", "app.log.1")
				r.logNow("app.log", "second")
				tick()
				r.logNow("app.log", "third")
				text := r.read("app.log")
				if isArchive(filename(name)) {
					text = gzipped(text)
				}
				r.appendText(name, string(text))
				r.logNow("app.log", "fourth")
				r.resting().storesEachLineOnce()
			})
		}
	}
}

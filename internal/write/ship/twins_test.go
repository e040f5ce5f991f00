package ship

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestACrashLoopThatIsCompressedTwiceBetweenLooksLosesNothing(t *testing.T) {
	known.Bug(t, "bug-ship-loses-compressed-crash-loop.md", func(t *testing.T) {
		r := newRig(t, "app.log")
		r.config.Join = false
		crash := func() {
			r.appendText("app.log", "start\n")
			r.written = append(r.written, "start")
			tick()
		}
		crash()
		p := r.start()
		p.poll()
		for _, name := range []string{"app.log.2", "app.log.1"} {
			r.rename("app.log", name)
			r.appendText("app.log", "")
			tick()
			r.gzip(name)
			crash()
		}
		for range 15 { // past the wait for a deleted file's last lines
			p.poll()
			time.Sleep(time.Second)
		}
		r.sendOutbox()
		r.checkInAnyOrder()
	})
}

func TestAYoungerNamedLogWithItsNeighboursTextIsSent(t *testing.T) {
	known.Bug(t, "bug-ship-takes-numbered-twin-for-copy.md", func(t *testing.T) {
		r := newRig(t, "worker*")
		names := []string{"worker", "worker-1"}
		for _, name := range names {
			r.appendText(name, name+"\n")
			tick()
		}
		r.ship()
		for _, name := range names {
			tick()
			r.truncate(name)
			r.appendText(name, "same\n")
		}
		r.ship()
		r.written = []string{"worker", "worker-1", "same", "same"}
		r.checkInAnyOrder()
	})
}

package ship

import (
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestADirectoryThatIsReplacedByItsCopyMayBeKept(t *testing.T) {
	known.Bug(t, "bug-ship-repeats-moved-directory.md", func(t *testing.T) {
		r := newRig(t, "logs/app.log")
		r.config.Join = false
		r.must(os.Mkdir(r.path("logs"), 0o700))
		r.log("logs/app.log", "first")
		p := r.start()
		p.poll()
		tick()
		r.must(os.CopyFS(r.path("copy"), os.DirFS(r.path("logs"))))
		r.rename("logs", "logs.old")
		r.rename("copy", "logs")
		r.log("logs/app.log", "new")
		p.poll()
		r.sendOutbox()
		r.check()
	})
}

func TestGenerationsMayBeShiftedByCopying(t *testing.T) {
	known.Bug(t, "bug-ship-repeats-chain-of-copies.md", func(t *testing.T) {
		r := newRig(t, "app.log")
		r.appendText("app.log.1", "")
		for _, message := range numbers(3) {
			r.log("app.log", message)
			r.ship()
			tick()
			r.copy("app.log.1", "app.log.2")
			r.copy("app.log", "app.log.1")
			r.truncate("app.log")
			r.ship()
		}
		r.check()
	})
}

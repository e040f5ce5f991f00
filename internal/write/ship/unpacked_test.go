package ship

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAGenerationMayBeUnpackedAsSoonAsItIsCompressed(t *testing.T) {
	known.Bug(t, "bug-ship-repeats-freshly-unpacked.md", func(t *testing.T) {
		for name, between := range map[string]bool{"seen compressed": true, "unseen": false} {
			t.Run(name, func(t *testing.T) {
				runningOrStopped(t, "app.log", func(r *rig, poll func()) {
					r.log("app.log", "read")
					poll()
					r.log("app.log", "unread")
					text := r.read("app.log")
					r.reserveInode("app.log")
					r.rename("app.log", "app.log.1")
					r.gzip("app.log.1")
					r.log("app.log", "new")
					tick()
					if between {
						poll()
					}
					r.appendText("app.log.1", string(text))
					poll()
				})
			})
		}
	})
}

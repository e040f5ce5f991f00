package ship

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestALogThatIsWrittenCompressedMayBeRotated(t *testing.T) {
	known.Bug(t, "bug-ship-loses-rotated-live-archive.md", func(t *testing.T) {
		for _, generation := range []string{"app.log.%d.gz", "app.log.gz.%d"} {
			for how, rotate := range map[string]func(r *rig, to string){
				"renamed":              func(r *rig, to string) { r.rename("app.log.gz", to) },
				"copied and truncated": func(r *rig, to string) { r.copy("app.log.gz", to); r.truncate("app.log.gz") },
			} {
				t.Run(generation+" "+how, func(t *testing.T) {
					runningOrStopped(t, "app.log.gz", func(r *rig, poll func()) {
						log := func(message string) {
							r.appendText("app.log.gz", string(gzipped([]byte(tied(message)))))
							r.written = append(r.written, message)
							tick()
						}
						log("read")
						poll()
						log("unread")
						rotate(r, fmt.Sprintf(generation, 2))
						log("never seen under the log's name")
						rotate(r, fmt.Sprintf(generation, 1))
						log("new")
					})
				})
			}
		}
	})
}

package ship

import (
	"os"
	"testing"
)

func TestAGenerationThatAnEmptyLogHasOutlivedHidesNoLoss(t *testing.T) {
	for name, rotate := range map[string]func(r *rig){
		"an empty archive": func(r *rig) { r.appendText("a.log.1.gz", string(gzipped(nil))) },
		"an empty copy with the log's time": func(r *rig) {
			info, err := os.Stat(r.path("a.log"))
			r.must(err)
			r.copy("a.log", "a.log.1")
			r.must(os.Chtimes(r.path("a.log.1"), info.ModTime(), info.ModTime()))
		},
		"a copy with lines": func(r *rig) { r.logNow("a.log.1", "copied and truncated") },
	} {
		for then, isLost := range map[string]bool{"deleted": true, "compressed": false} {
			t.Run(name+", "+then, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "a.log")
				r.appendText("a.log", "")
				r.ship()
				tick()
				rotate(r)
				r.ship()
				tick()
				r.reserveInode("a.log")
				if isLost {
					r.appendText("a.log", tied("never read"))
					r.remove("a.log")
				} else {
					r.rename("a.log", "a.log.0")
					r.gzip("a.log.0")
				}
				r.logNow("a.log", "new")
				r.failsOnce(isLost)
				r.check()
			})
		}
	}
}

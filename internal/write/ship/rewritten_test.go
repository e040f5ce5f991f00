package ship

import (
	"os"
	"testing"
	"time"
)

func TestALogThatIsRefilledWithTheSameWordsIsSentAgain(t *testing.T) {
	for _, stopped := range []bool{false, true} {
		r := newRig(t, "*.log")
		r.say("job.log", "backup failed")
		r.logNow("dated.log", "once")
		p := r.resting()
		r.truncate("job.log")
		r.say("job.log", "backup failed")
		r.must(os.Chtimes(r.path("dated.log"), time.Time{}, time.Now()))
		if stopped {
			p = p.restart()
		}
		r.eventually("a notice", func() bool { p.poll(); return r.noticed("job.log has been written again") })
		p.restart().storesEachLineOnce()
	}
}

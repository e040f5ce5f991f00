package ship

import (
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestALogThatIsRefilledWithTheSameWordsIsSentAgain(t *testing.T) {
	t.Parallel()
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

func TestALongLogIsSentAgainIfItWasWrittenAndNotIfItWasTouched(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("this system's times of access are not used")
	}
	for _, stopped := range []bool{false, true} {
		r := newRig(t, "*.log")
		report := slices.Repeat([]string{strings.Repeat("failed ", 200) + "again"}, 50)
		r.say("job.log", report...)
		r.say("touched.log", append([]string{"another"}, report...)...)
		p := r.resting()
		r.truncate("job.log")
		r.say("job.log", report...)
		r.must(exec.CommandContext(t.Context(), "touch", r.path("touched.log")).Run())
		if stopped {
			p = p.restart()
		}
		r.eventually("a notice", func() bool { p.poll(); return r.noticed("job.log has been written again") })
		p.restart().storesEachLineOnce()
	}
}

package ship

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"
)

// Without dates, each story leaves the same files as one in which the text is new.
func TestACopyIsSkippedIfDatedAndOtherwiseSentWithANotice(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(r *rig, log func(string)){
		"to a generation's name": func(r *rig, _ func(string)) { r.copy("logs/app.log", "logs/app.log.1") },
		"to a numbered name":     func(r *rig, _ func(string)) { r.copy("logs/app.log", "logs/app.log-1") },
		"as a backup":            func(r *rig, _ func(string)) { r.copy("logs/app.log", "logs/app.log.bak") },
		"compressed":             func(r *rig, _ func(string)) { r.copy("logs/app.log", "logs/app.log.1"); r.gzip("logs/app.log.1") },
		"into another directory": func(r *rig, _ func(string)) { r.copy("logs/app.log", "elsewhere/app.log.1") },
		"unpacked beside its archive": func(r *rig, _ func(string)) {
			text := r.read("logs/app.log")
			r.rename("logs/app.log", "logs/app.log.1")
			r.gzip("logs/app.log.1")
			tick()
			r.appendText("logs/app.log.1", string(text))
		},
		"with its directory": func(r *rig, _ func(string)) {
			r.copyLogs("copy", false)
			tick()
			r.swapLogs("copy")
		},
		"with its directory, between two rotations": func(r *rig, log func(string)) {
			r.rename("logs/app.log", "logs/app.log.1")
			log("unseen")
			tick()
			r.copyLogs("copy", true)
			r.keepTime("logs/app.log.1", "copy/app.log.1")
			r.swapLogs("copy")
			tick()
			log("later")
			r.rename("logs/app.log.1", "logs/app.log.2")
			r.rename("logs/app.log", "logs/app.log.1")
			r.appendText("logs/app.log", "")
		},
	} {
		for _, dated := range []bool{true, false} {
			for _, stopped := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s/dated=%t/stopped=%t", name, dated, stopped), func(t *testing.T) {
					t.Parallel()
					r := newRig(t, "logs/app.log", "logs/app.log-*", "elsewhere/*")
					r.must(os.Mkdir(r.path("logs"), 0o700))
					r.must(os.Mkdir(r.path("elsewhere"), 0o700))
					log := map[bool]func(string, ...string){true: r.logNow, false: r.say}[dated]
					log("logs/app.log", "once")
					p := r.resting()
					story(r, func(message string) { log("logs/app.log", message) })
					if tick(); stopped {
						p = p.restart()
					}
					p.rest()
					r.sendOutbox()
					lost, extra := r.lostAndExtra()
					if len(lost) > 0 || len(extra) > 0 && (dated || !r.noticed("nothing shows that they are the same lines")) {
						t.Errorf("lost %q, repeated %q, with notices %q", lost, extra, r.notices)
					}
				})
			}
		}
	}
}

func TestTwoWholeSecondsDateACopyButNotATwin(t *testing.T) {
	t.Parallel()
	for name, times := range map[string]int{"worker.log.1": 1, "worker-1.log": 2} {
		r := newRig(t, "worker*")
		r.appendText("worker.log", "")
		now := time.Now().UTC()
		lines := []string{now.Add(-time.Second).Format(time.DateTime) + " starting", now.Format(time.DateTime) + " ready"}
		r.say("worker.log", lines...)
		p := r.resting()
		r.copy("worker.log", name)
		r.written = slices.Repeat(lines, times)
		p.storesEachLineOnce()
	}
}

func TestABannersDateOfBuildDatesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	crash := func() { r.say("app.log", "2026-03-17T09:00:00.123Z built", "fatal: no config"); tick() }
	crash()
	p := r.resting()
	for _, name := range []string{"app.log.2", "app.log.1"} {
		r.rename("app.log", name)
		crash()
	}
	p.storesEachLineOnce()
}

func TestAnUndatedCopyThatAnEarlierReleaseSkippedStaysSkipped(t *testing.T) {
	t.Parallel()
	t.Run("version 1", func(t *testing.T) {
		t.Parallel()
		r := newRig(t, "app.log")
		r.say("app.log", "once")
		r.must(os.Chtimes(r.path("app.log"), time.Time{}, time.Now().Add(-time.Minute)))
		tick()
		r.copy("app.log", "app.log.1")
		tick()
		r.shippedByVersion1("app.log", "app.log")
		r.written = nil
		r.resting().restart().storesEachLineOnce()
	})
	t.Run("version 3", func(t *testing.T) {
		t.Parallel()
		r := newRig(t, "app.log")
		r.say("app.log", "once")
		p := r.resting()
		r.copy("app.log", "app.log.1")
		_, id, err := p.s.tracker.descriptors.openFile(r.path("app.log.1"))
		r.must(err)
		f := p.s.tracker.files[0]
		f.Copies, p.s.batch.dirty = []copied{{id, f.Offset, f.Checkpoints.last().sum}}, true
		r.must(p.s.batch.commit())
		p.restart().storesEachLineOnce()
	})
}

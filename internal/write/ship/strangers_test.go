package ship

import (
	"fmt"
	"os"
	"testing"
)

func TestALogWithAGenerationsNameIsNotSent(t *testing.T) {
	t.Parallel()
	for _, other := range []string{"worker-2", "worker_2", "worker-8081", "worker.2"} {
		for n := range 4 {
			isEarlier, isCopied := n&1 != 0, n&2 != 0
			t.Run(fmt.Sprintf("%s %02b", other, n), func(t *testing.T) {
				t.Parallel()
				runningOrStopped(t, "worker", func(r *rig, poll func()) {
					rotate := func(name, to string) {
						if isCopied {
							r.copy(name, to)
							r.truncate(name)
						} else {
							r.rename(name, to)
						}
						tick()
					}
					if isEarlier {
						r.appendText(other, stamped("not asked for"))
					}
					r.logNow("worker", "first")
					tick()
					poll()
					r.appendText(other, stamped("not asked for"))
					r.logNow("worker", "second")
					poll()

					r.logNow("worker", "unread")
					rotate("worker", "worker.4")
					r.logNow("worker", "unseen")
					rotate("worker", "worker.3")
					if other != "worker.2" {
						rotate(other, other+".1")
					}
					r.appendText(other, stamped("still not asked for"))
					r.logNow("worker", "new")
					poll()
					r.appendText(other, stamped("nor now"))
					if !r.noticed("skipping " + r.path(other)) {
						t.Errorf("notices: %q", r.notices)
					}
				})
			})
		}
	}
}

func TestALogThatAppearsDuringAnothersRotationIsNotSent(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "worker", func(r *rig, poll func()) {
		r.logNow("worker", "first")
		poll()
		r.appendText("worker-2", stamped("not asked for"))
		r.rename("worker", "worker.1")
		r.logNow("worker", "new")
	})
}

func TestTwoLogsMayBeRotatedAndCompressedTogether(t *testing.T) {
	t.Parallel()
	for _, compressed := range []string{"worker-2", "worker-2.1", "worker-2-20270105"} {
		runningOrStopped(t, "worker", func(r *rig, poll func()) {
			r.logNow("worker", "first")
			poll()
			r.appendText(compressed, stamped("not asked for"))
			r.gzip(compressed)
			r.rename("worker", "worker.1")
			r.gzip("worker.1")
			r.logNow("worker", "new")
		})
	}
}

func TestAGenerationFromBeforeTheFirstRunIsSentIfItsProgramWritesOn(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "app.log", func(r *rig, poll func()) {
		r.logNow("app.log.1", "before")
		r.logNow("app.log", "first")
		tick()
		poll()
		r.logNow("app.log.1", "after")
	})
}

func TestAnIdleLogsNeighbourIsNotSent(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "worker", func(r *rig, poll func()) {
		r.appendText("worker", "")
		poll()
		r.appendText("worker-2", stamped("not asked for"))
	})
}

func TestALogMayBeRotatedToAnInstancesName(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "worker", func(r *rig, poll func()) {
		r.logNow("worker", "read")
		poll()
		r.rename("worker", "worker-2")
		r.logNow("worker", "unseen")
		r.rename("worker", "worker-1")
		r.logNow("worker", "new")
	})
}

func TestAnotherInstancesLogIsSentOnlyByRunsThatNameIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker")
	shipOnly := func(name string, want ...string) {
		t.Helper()
		r.config.Inputs, r.written = []string{r.path(name)}, want
		r.ship()
		r.check()
		tick()
	}
	r.logNow("worker", "a")
	shipOnly("worker", "a")
	r.logNow("worker-2", "b")
	shipOnly("worker", "a")
	shipOnly("worker-2", "a", "b")
	r.logNow("worker-2", "c")
	shipOnly("worker", "a", "b")
	shipOnly("worker-2", "a", "b", "c")
}

func TestANeighbourThatMayBeACopyFailsTheRun(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker")
	r.log("worker", "started")
	r.ship()
	tick()
	r.appendText("worker-2", tied("started")+tied("whose?"))
	r.log("worker", "new")
	if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("it may be another log") {
		t.Errorf("%v, with notices %q", err, r.notices)
	}
	r.ship()
	r.check()
}

func TestADateInAGenerationsNameIsNoInstancesNumber(t *testing.T) {
	t.Parallel()
	for _, date := range []string{"-20270105", "-2027-01-05", "-20270105-1799143200"} {
		for _, other := range []string{"worker-2", "worker-8081"} {
			runningOrStopped(t, "worker", func(r *rig, poll func()) {
				r.appendText(other, stamped("not asked for"))
				r.logNow("worker", "first")
				tick()
				poll()
				r.appendText(other, stamped("nor this"))
				r.rename("worker", "worker"+date)
				r.rename(other, other+date)
				r.appendText(other, stamped("nor now"))
				r.logNow("worker", "new")
			})
		}
	}
}

func TestAnotherInstanceWithTheSameBannerTakesNoCursor(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker")
	r.log("worker", "banner")
	r.ship()
	tick()
	r.appendText("worker-2", tied("banner")+tied("not asked for"))
	r.log("worker", "unread")
	for _, name := range []string{"worker-2", "worker"} {
		r.copy(name, name+".1")
		r.truncate(name)
		tick()
	}
	r.ship()
	r.check()
}

func TestAnOldDirectoryShowsThatANeighbourIsAnotherLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker")
	r.must(os.Mkdir(r.path("old"), 0o700))
	r.logNow("worker", "first")
	r.ship()
	tick()
	r.rename("worker", "old/worker.1")
	r.appendText("worker-2", stamped("not asked for"))
	r.logNow("worker", "new")
	r.ship()
	r.check()
}

// With no text of the log to show how it is rotated, worker-2 may be its generation or another log.
func TestAnInstancesNameWithNoEvidenceFailsTheRun(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*rig){
		"the log was empty":   func(r *rig) { r.appendText("worker", "") },
		"the log was missing": func(*rig) {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "worker")
			before(r)
			p := r.start()
			p.poll()
			tick()
			r.appendText("worker-2", stamped("whose?"))
			if name == "the log was missing" {
				p.poll()
			}
			r.logNow("worker", "first")
			p.poll()
			if !p.s.tracker.report.lost || !r.noticed("skipping "+r.path("worker-2")) {
				t.Errorf("notices: %q", r.notices)
			}
			r.ship()
			r.check()
		})
	}
}

func TestEachDoubtfulFileUnderOneNameFailsARun(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker")
	r.appendText("worker", "")
	r.ship()
	for _, message := range []string{"first", "second"} {
		tick()
		r.appendText("worker", stamped(message))
		r.copy("worker", "worker-1")
		r.truncate("worker")
		if _, err := Run(t.Context(), r.config); err == nil {
			t.Fatalf("%s is skipped, and the run succeeds with notices %q", message, r.notices)
		}
		r.ship()
	}
	r.config.Inputs, r.written = append(r.config.Inputs, r.path("worker-1")), []string{"second"}
	r.ship()
	r.check()
}

func TestAnEmptyLogsCopyIsSentUnlessItMayBeAnotherInstance(t *testing.T) {
	t.Parallel()
	for log, copied := range map[string]string{"worker": "worker-202701", "app.log": "app.log-1"} {
		r := newRig(t, log)
		r.appendText(log, "")
		r.ship()
		tick()
		r.logNow(log, "unseen")
		r.copy(log, copied)
		r.truncate(log)
		r.ship()
		r.check()
	}
}

func TestAnotherInstanceWithTheSameBannerHidesNoOldDirectory(t *testing.T) {
	t.Parallel()
	r := newRig(t, "worker")
	r.must(os.Mkdir(r.path("old"), 0o700))
	r.log("worker", "banner")
	r.ship()
	tick()
	r.log("worker", "unread")
	r.rename("worker", "old/worker.1")
	r.appendText("worker-2", tied("banner")+tied("not asked for"))
	r.logNow("worker", "new")
	r.ship()
	r.check()
}

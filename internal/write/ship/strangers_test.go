package ship

import (
	"fmt"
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

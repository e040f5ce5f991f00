package ship

import (
	"testing"
)

func TestARefilledGenerationIsSentOnceTheLogIsSeenToBeTruncated(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logUntimed("app.log", numbers(1)[0])
	p := r.resting()
	p.refill("app.log-20270101", 1)
	p.copy("app.log", "app.log-20270102")
	p.truncate("app.log")
	p.storesEachLineOnce()
}

func TestACopyThatIsShorterThanTheLogWasShowsATruncation(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	write := func(lines int) {
		for _, message := range numbers(lines) {
			r.logUntimed("app.log", message)
		}
	}
	write(2)
	p := r.resting()
	for n, to := range []string{"app.log-20270101", "app.log-20270102"} {
		r.copy("app.log", to)
		r.truncate("app.log")
		tick()
		write(1 + 2*n)
	}
	p.storesEachLineOnce()
}

func TestASkippedCopyIsNotSentAtItsLogsFirstTruncation(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNow("app.log", "first")
	p := r.resting()
	r.copy("app.log", "app.log.old")
	p.rest()
	tick()
	r.logNow("app.log", "second")
	p.rest()
	tick()
	r.copy("app.log", "app.log.1")
	r.truncate("app.log")
	r.logNow("app.log", "third")
	p.storesEachLineOnce()
}

func TestACopyOfAnOlderCopyShowsNoTruncation(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNow("app.log", "first")
	p := r.resting()
	for _, to := range []string{"app.log-20270101", "app.log-20270102"} {
		r.copy("app.log", to)
		p.rest()
		tick()
		r.logNow("app.log", "after "+to)
		p.rest()
		tick()
	}
	r.copy("app.log-20270101", "app.log.old")
	p.storesEachLineOnce()
}

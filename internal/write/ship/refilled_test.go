package ship

import "testing"

func TestARefilledGenerationIsSentOnceTheLogIsSeenToBeTruncated(t *testing.T) {
	r := newRig(t, "app.log")
	r.logUntimed("app.log", numbers(1)[0])
	p := r.resting()
	p.refill("app.log-20270101", 1)
	p.copy("app.log", "app.log-20270102")
	p.truncate("app.log")
	p.storesEachLineOnce()
}

func TestACopyThatIsShorterThanTheLogWasShowsATruncation(t *testing.T) {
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

func TestACopyThatIsUnfinishedShowsNoTruncation(t *testing.T) {
	r := newRig(t, "app.log")
	r.logUntimed("app.log", "first")
	r.logUntimed("app.log", "second")
	p := r.resting()
	r.appendText("app.log.1", "first\n")
	p.poll()
	r.appendText("app.log.1", "second\n")
	r.logUntimed("app.log", "third")
	p.storesEachLineOnce()
}

package gosched

import (
	"runtime"
	"sync"
	"time"
)

// spareBells holds a bell for each goroutine that yields. The collector closes those that it drops.
var spareBells sync.Pool

const (
	// Work that has yielded within busyFor is taken to be still running.
	busyFor = 2 * time.Millisecond
	// UsualGiveWay leaves work that can wait about a fifth of a processor.
	UsualGiveWay = 4 * time.Millisecond
)

var epoch = time.Now()

// Yield lets the runtime poll the network, and the goroutines that are ready run.
// Long work that somebody waits for calls it about once a millisecond while every processor is busy.
func Yield() {
	meter.busy(time.Since(epoch))
	awaitOthers()
}

// GiveWay is Yield for work that can wait. It lets those who call Yield have several turns to its one.
func GiveWay() { GiveWayFor(UsualGiveWay) }

// GiveWayFor is GiveWay, and lets them go on for up to so long. It sleeps meanwhile, since each poll would cost them three system calls.
func GiveWayFor(most time.Duration) {
	start := time.Since(epoch)
	awaitOthers()
	for {
		now := time.Since(epoch)
		wait := min(meter.busyLeft(now), start+most-now)
		if wait <= 0 || now == start { // A simulation's clock stands still, and a caller may hold a lock that would keep it so.
			return
		}
		time.Sleep(wait)
	}
}

// awaitOthers returns after the runtime's next poll.
//
// Gosched alone never polls. A sleep does, but the runtime rounds the shortest one up to a
// millisecond, for which the processor then stands idle. journal/storage/yield.md has the measurements.
func awaitOthers() {
	b, ok := spareBells.Get().(*bell)
	if !ok {
		b, _ = newBell() // Without one, the runtime still polls every 10 ms.
	}
	if b != nil {
		b.awaitPoll()
		spareBells.Put(b)
	}
	runtime.Gosched() // The poll has put this goroutine ahead of the others that it woke.
}

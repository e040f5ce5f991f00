package gosched

import (
	"runtime"
	"sync"
	"sync/atomic"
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

var (
	epoch = time.Now()
	// busyUntil counts from epoch. It belongs to the process, as the scheduler does.
	busyUntil atomic.Int64
)

// Yield lets the runtime poll the network, and the goroutines that are ready run.
// Long work that somebody waits for calls it about once a millisecond while every processor is busy.
func Yield() {
	busyUntil.Store(int64(time.Since(epoch) + busyFor))
	awaitOthers()
}

// GiveWay is Yield for work that can wait. It lets those who call Yield have several turns to its one.
func GiveWay() { GiveWayFor(UsualGiveWay) }

// GiveWayFor is GiveWay, and lets them go on for up to so long.
func GiveWayFor(most time.Duration) {
	const maxTurns = 1000 // A simulation's clock stands still.
	start := time.Since(epoch)
	for range maxTurns {
		awaitOthers()
		if time.Since(epoch) >= min(time.Duration(busyUntil.Load()), start+most) {
			return
		}
	}
}

// awaitOthers returns after the runtime's next poll.
//
// Gosched alone never polls. A sleep does, but the runtime rounds the shortest one up to a
// millisecond, for which the processor then stands idle. journal/yield.md has the measurements.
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

package throttle

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Each reading of the clock takes a millisecond, and its caller is then held up, as on a busy machine.
// The bound is in that clock's time, so no order of the callers may pass it.
func TestCallersThatAreHeldUpEarnNoExtraTokens(t *testing.T) {
	const perSecond, burst, callers, calls = 100, 5, 50, 40
	const elapsed = callers * calls * time.Millisecond
	for name, take := range map[string]func(*Limiter) bool{
		"Allow":   (*Limiter).Allow,
		"Reserve": func(l *Limiter) bool { return l.Reserve(1) <= elapsed },
	} {
		var readings, granted atomic.Int64
		l := New(perSecond, burst)
		l.now = func() time.Time {
			reading := readings.Add(1)
			for range reading % 7 {
				runtime.Gosched()
			}
			return time.UnixMilli(reading)
		}
		var wg sync.WaitGroup
		for range callers {
			wg.Go(func() {
				for range calls {
					if take(l) {
						granted.Add(1)
					}
				}
			})
		}
		wg.Wait()
		earned := int64(elapsed.Seconds() * perSecond)
		most := burst + earned
		if name == "Reserve" { // It also grants tokens that are yet to be earned.
			most += earned
		}
		if got := granted.Load(); got < earned || got > most {
			t.Errorf("%s granted %d tokens, want %d to %d", name, got, earned, most)
		}
	}
}

func TestALargeReservationWaitsForOneBurst(t *testing.T) {
	l := New(10, 20)
	l.now = func() time.Time { return time.Unix(0, 0) }
	if first, second := l.Reserve(1000), l.Reserve(1000); first != 0 || second != 2*time.Second {
		t.Errorf("the waits are %v and %v", first, second)
	}
}

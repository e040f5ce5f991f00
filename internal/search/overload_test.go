package search

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/scatter"
)

func TestOnlyAPushyCallersRefusalsAreHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(1 << 20)
		for range firstSeats {
			_, _ = a.enter(t.Context(), origin{}, 1, false, patient())
		}
		ask := func(caller string, least, most time.Duration) {
			start := fanout.Now()
			_, err := a.enter(t.Context(), origin{caller: caller}, 1, false, scatter.Budget{Arrival: start, Timeout: 2 * time.Second})
			if took := fanout.Now() - start; !errors.Is(err, ErrBusy) || took < least || took > most {
				t.Errorf("the %s got %v after %v, want busy after %v to %v", caller, err, took, least, most)
			}
		}
		for range maxWaiting / 4 * 3 {
			go ask("script", 1250*time.Millisecond, 1500*time.Millisecond)
		}
		synctest.Wait()
		for range maxWaiting {
			ask("script", 0, 0) // the rest of the queue is for others
		}
		ask("engineer", 500*time.Millisecond, 500*time.Millisecond)
		time.Sleep(2 * time.Second)
		if ask("script", 500*time.Millisecond, 500*time.Millisecond); len(a.callers.byName) != 1 || len(a.callers.queueing) != 0 {
			t.Errorf("left over: %+v", a.callers)
		}
	})
}

func TestABacklogIsServedNewestFirstUnlessTheCallerIsPushy(t *testing.T) {
	for _, c := range []struct {
		name          string
		waiting, want int
		after         time.Duration
	}{
		{"no backlog", 10, 0, 0},
		{"a backlog", 10, 9, 2 * backlogAfter},
		{"a pushy caller, past the usual wait", pushyFrom, 0, 600 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newAdmission(1 << 20)
			var held *ticket
			for range firstSeats {
				held, _ = a.enter(t.Context(), origin{}, 1, false, patient())
			}
			admitted := make(chan int, c.waiting)
			for i := range c.waiting {
				go func() {
					if _, err := a.enter(t.Context(), origin{caller: "script"}, 1, false, scatter.Budget{Arrival: fanout.Now(), Timeout: 2 * time.Second}); err == nil {
						admitted <- i
					}
				}()
				time.Sleep(time.Millisecond)
			}
			time.Sleep(c.after)
			held.leave()
			if time.Sleep(2 * time.Second); len(admitted) != 1 || <-admitted != c.want {
				t.Errorf("%s: the free seat did not go to search %d", c.name, c.want)
			}
		})
	}
}

// A search that waits for the last of its shards keeps its seat only while others show that they answer.
func TestSeatsAreKeptForSlowShardsAndNotForStuckOnes(t *testing.T) {
	for _, c := range []struct {
		name       string
		others     time.Duration // what each of the last searches took
		completed  time.Duration // how long ago
		ran        time.Duration
		wantSeated bool
	}{
		{"others are quick", 5 * time.Millisecond, 0, seatTime, false},
		{"others are slow", 2 * seatTime, 0, seatTime, true},
		{"others are slow, and so is this one", 2 * seatTime, 0, longSeatTime - 1, true},
		{"others are slow, and this one is long", 2 * seatTime, 0, longSeatTime, false},
		{"none completes any more", 2 * seatTime, longSeatTime, seatTime, false},
	} {
		a := newAdmission(1 << 20)
		held, _ := a.enter(t.Context(), origin{}, 1, false, patient())
		now := held.admitted + c.ran
		for range 50 {
			a.pace.completed(c.others, now-c.completed)
		}
		call := &Call{Budget: patient(), Shards: 600, Fanout: new(fanout.Fanout), ticket: held}
		if next := call.reviewSeat(now); held.seated != c.wantSeated || next <= now {
			t.Errorf("%s: seated = %v, and the next review is in %v", c.name, held.seated, next-now)
		}
	}
}

func TestSeatsShrinkWhileTheGatewayIsStarved(t *testing.T) {
	a := newAdmission(1 << 20)
	for _, c := range []struct {
		seats, want float64
		after       time.Duration
	}{{maxSeats, maxSeats, starvedAfter}, {maxSeats, starvedSeats, 2 * starvedAfter}, {minSeats, minSeats, time.Second}} {
		a.seats = c.seats
		for range 1000 {
			a.started(c.after)
		}
		if a.seats != c.want {
			t.Errorf("after starts of %v, %v seats became %v", c.after, c.seats, a.seats)
		}
	}
}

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
		ask := func(caller string, want time.Duration) {
			start := fanout.Now()
			_, err := a.enter(t.Context(), origin{caller: caller}, 1, false, scatter.Budget{Arrival: start, Timeout: 2 * time.Second})
			if took := fanout.Now() - start; !errors.Is(err, ErrBusy) || took != want {
				t.Errorf("the %s got %v after %v, want busy after %v", caller, err, took, want)
			}
		}
		for range pushyFrom {
			go ask("script", 1500*time.Millisecond)
		}
		ask("engineer", 500*time.Millisecond)
		time.Sleep(2 * time.Second)
		if ask("script", 500*time.Millisecond); len(a.unserved) != 0 {
			t.Errorf("left over: %v", a.unserved)
		}
	})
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

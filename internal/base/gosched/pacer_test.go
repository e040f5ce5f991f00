package gosched

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
)

const ms = time.Millisecond

// script names the waiters of a Pacer whose rounds are worth a millisecond, and are run by hand.
type script struct {
	*Pacer
	names   []string
	pending []*waiter
}

func spentScript(t *testing.T) *script {
	s := &script{Pacer: newPacer(ms, nil)}
	if s.join(fair.Flow{}, time.Time{}, ms) != nil {
		t.Fatal("the first work had to wait")
	}
	return s
}

func (s *script) add(name, caller string, arrival int64, cost time.Duration) *waiter {
	w := s.join(fair.Flow{Caller: caller}, time.Unix(arrival, 0), cost)
	s.names, s.pending = append(s.names, name), append(s.pending, w)
	return w
}

// expect runs a round for each string, which has the names that must start in it.
func (s *script) expect(t *testing.T, rounds ...string) {
	t.Helper()
	var got []string
	for range rounds {
		s.round(ms)
		started := ""
		for i, w := range s.pending {
			select {
			case <-w.Value:
				started, s.names[i] = started+s.names[i], ""
			default:
			}
		}
		got = append(got, started)
	}
	if !slices.Equal(got, rounds) {
		t.Errorf("the rounds started %q, want %q", got, rounds)
	}
}

func TestARoundStartsARoundsWork(t *testing.T) {
	s := spentScript(t)
	s.add("a", "", 1, ms/2)
	s.add("b", "", 2, ms/2)
	s.add("c", "", 3, 3*ms)
	s.add("d", "", 4, time.Hour)
	s.add("e", "", 5, ms)
	s.expect(t, "ab", "c", "", "", "d", "", "", "", "", "", "", "", "", "", "e")
}

func TestCallersAlternateAndEachFinishesItsOldestRequestFirst(t *testing.T) {
	s := spentScript(t)
	s.add("c", "noisy", 3, ms)
	s.add("b", "noisy", 2, ms)
	s.add("a", "noisy", 1, ms)
	s.add("q", "quiet", 9, ms)
	s.expect(t, "a", "q", "b", "c")
	if s.waiting.Len() != 0 {
		t.Error("a caller was kept")
	}
}

func TestWorkThatLeftCostsNothing(t *testing.T) {
	s := spentScript(t)
	s.leave(s.add("a", "", 1, 5*ms))
	s.add("b", "", 2, ms)
	s.expect(t, "b")
}

func TestIdleRoundsAreNotSavedUp(t *testing.T) {
	s := spentScript(t)
	s.expect(t, "", "", "")
	if s.join(fair.Flow{}, time.Time{}, ms) != nil || s.join(fair.Flow{}, time.Time{}, ms) == nil {
		t.Error("the credit was not one round's")
	}
}

func TestAllWorkGetsItsTurn(t *testing.T) {
	q, err := StartPacer(nil)
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	for i := range 200 {
		wg.Go(func() {
			for range 10 {
				if err := q.Wait(t.Context(), fair.Flow{Caller: strconv.Itoa(i % 7)}, time.Now(), 3*ms); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	q.Close()
	if err := q.Wait(t.Context(), fair.Flow{}, time.Now(), time.Hour); err != nil {
		t.Errorf("a closed queue gave %v", err)
	}
}

func TestAWaitEndsWithItsContext(t *testing.T) {
	q := spentScript(t) // it has no rounds
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := q.Wait(ctx, fair.Flow{}, time.Now(), ms); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAPacerGivesWayOnlyWhileTheOneAheadIsBusy(t *testing.T) {
	ahead := newPacer(ms, nil)
	q := newPacer(ms, ahead)
	if got := q.roundWorth(); got != ms {
		t.Errorf("beside an idle queue, a round is worth %v", got)
	}
	ahead.credit = 0
	if got := q.roundWorth(); got != ms/giveWay {
		t.Errorf("beside a busy queue, a round is worth %v", got)
	}
}

func TestSmallWorkPassesThousandsOfLargeOnes(t *testing.T) {
	s := spentScript(t)
	for i := range 4000 {
		s.add("x", strconv.Itoa(i), 1, ms)
	}
	s.expect(t, "x")
	s.add("q", "quiet", 2, ms/50)
	s.expect(t, "xq")
}

package turn

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"
)

const ms = time.Millisecond

// script names the waiters of a rota whose rounds are worth a millisecond.
type script struct {
	rota
	names   []string
	pending []*waiter
}

func spentScript(t *testing.T) *script {
	s := &script{rota: newRota(ms)}
	if s.join("", time.Time{}, ms) != nil {
		t.Fatal("the first work had to wait")
	}
	return s
}

func (s *script) add(name, caller string, arrival int64, cost time.Duration) *waiter {
	w := s.join(caller, time.Unix(arrival, 0), cost)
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
			case <-w.granted:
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
	if len(s.waiters)+len(s.callers) != 0 {
		t.Error("a caller was kept")
	}
}

func TestWorkThatLeftCostsNothing(t *testing.T) {
	s := spentScript(t)
	s.add("a", "", 1, 5*ms).gone = true
	s.add("b", "", 2, ms)
	s.expect(t, "b")
}

func TestIdleRoundsAreNotSavedUp(t *testing.T) {
	s := spentScript(t)
	s.expect(t, "", "", "")
	if s.join("", time.Time{}, ms) != nil || s.join("", time.Time{}, ms) == nil {
		t.Error("the credit was not one round's")
	}
}

func TestAllWorkGetsItsTurn(t *testing.T) {
	q, err := Start(nil)
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	for i := range 200 {
		wg.Go(func() {
			for range 10 {
				if err := q.Wait(t.Context(), string(rune('a'+i%7)), time.Now(), 3*ms); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	q.Close()
	if err := q.Wait(t.Context(), "", time.Now(), time.Hour); err != nil {
		t.Errorf("a closed queue gave %v", err)
	}
}

func TestAWaitEndsWithItsContext(t *testing.T) {
	q := &Queue{rota: spentScript(t).rota} // it has no rounds
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := q.Wait(ctx, "", time.Now(), ms); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAQueueGivesWayOnlyWhileTheOneAheadIsBusy(t *testing.T) {
	ahead := &Queue{rota: newRota(ms)}
	q := &Queue{rota: newRota(ms), ahead: ahead}
	if got := q.roundWorth(); got != ms {
		t.Errorf("beside an idle queue, a round is worth %v", got)
	}
	ahead.rota = spentScript(t).rota
	if got := q.roundWorth(); got != ms/giveWay {
		t.Errorf("beside a busy queue, a round is worth %v", got)
	}
}

func TestAPauseHoldsWorkUntilResume(t *testing.T) {
	q, err := Start(nil)
	if err != nil {
		t.Fatal(err)
	}
	defer q.Close()
	q.Pause()
	q.mu.Lock()
	q.rota.credit = 0
	q.mu.Unlock()
	resumed := make(chan struct{})
	time.AfterFunc(50*slowWait, func() {
		close(resumed)
		q.Resume()
	})
	start := time.Now()
	if err := q.Wait(t.Context(), "", start, ms); err != nil {
		t.Fatal(err)
	}
	select {
	case <-resumed:
	default:
		t.Fatal("work started during the pause")
	}
	if time.Since(start) > 10*slowWait && q.LastSlow().Before(start) {
		t.Error("the slow turn was not noted")
	}
}

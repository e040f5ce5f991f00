package gosched

import (
	"testing"
	"time"
)

func TestAShareIsAFifthHoweverLongItsTurns(t *testing.T) {
	for _, turn := range []time.Duration{ms, 3 * ms, 20 * ms} {
		var s Share
		var worked, waited time.Duration
		for range 100 {
			wait := s.borrow(turn)
			s.repay(wait)
			worked, waited = worked+turn, waited+wait
		}
		if waited != 4*worked {
			t.Errorf("in turns of %v, it worked for %v and waited for %v", turn, worked, waited)
		}
	}
}

func TestWorkThatHasRunFreelyWaitsOutOneRush(t *testing.T) {
	var s Share
	for range 10_000 {
		s.borrow(ms)
	}
	if wait := s.borrow(ms); wait != maxOwed {
		t.Errorf("after running freely, it would wait for %v", wait)
	}
	s.repay(time.Minute)
	if wait := s.borrow(ms); wait != UsualGiveWay {
		t.Errorf("after a long wait, it would wait for %v", wait)
	}
}

func TestWorkGetsItsTurnThoughSearchesNeverEnd(t *testing.T) {
	setBusyUntil := func(until time.Duration) {
		meter.mu.Lock()
		defer meter.mu.Unlock()
		meter.busyUntil = until
	}
	defer setBusyUntil(0)
	setBusyUntil(time.Since(epoch) + time.Hour)
	turn := make(chan struct{})
	go func() {
		new(Share).GiveWay(time.Hour, 0)
		close(turn)
	}()
	select {
	case <-turn:
	case <-time.After(time.Minute):
		t.Fatal("the work is starved")
	}
}

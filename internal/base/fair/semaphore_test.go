package fair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAQuietSenderOvertakesANoisyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, admitted := NewSemaphore(100, 100), make(chan string, 3)
		first, _ := r.Acquire(t.Context(), Flow{Caller: "another"}, 50)
		_, _ = r.Acquire(t.Context(), Flow{Caller: "noisy"}, 50)
		for _, sender := range []string{"noisy", "noisy", "quiet"} {
			go func() {
				if _, ok := r.Acquire(t.Context(), Flow{Caller: sender}, 50); ok {
					admitted <- sender
				}
			}()
			synctest.Wait()
		}
		first()
		synctest.Wait()
		if len(admitted) != 1 || <-admitted != "quiet" {
			t.Fatal("the quiet sender alone should have been let in")
		}
	})
}

func TestSendersThatHoldNothingTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, order := NewSemaphore(1, 1), ""
		first, _ := r.Acquire(t.Context(), Flow{Caller: ""}, 1)
		for _, sender := range "aaabbc" {
			go func() {
				release, _ := r.Acquire(t.Context(), Flow{Caller: string(sender)}, 1)
				order += string(sender)
				release()
			}()
			synctest.Wait()
		}
		first()
		synctest.Wait()
		if order != "abcaba" {
			t.Errorf("they went in the order %s", order)
		}
	})
}

func TestOneSenderLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewSemaphore(100, 100)
		for range 10 {
			go func() { _, _ = r.Acquire(t.Context(), Flow{Caller: "noisy"}, 25) }()
		}
		synctest.Wait()
		if _, ok := r.Acquire(t.Context(), Flow{Caller: "quiet"}, 25); !ok {
			t.Fatal("the quiet sender was refused")
		}
	})
}

func TestAWaitThatEndsIsBusyAndHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewSemaphore(100, 100)
		release, _ := r.Acquire(t.Context(), Flow{Caller: "a"}, 1000)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, ok := r.Acquire(ctx, Flow{Caller: "b"}, 1); ok {
			t.Fatal("a full semaphore granted more")
		}
		release()
		release()
		if used, waiters := r.Load(); used != 0 || waiters != 0 || len(r.held)+len(r.queue.accounts) != 0 {
			t.Fatalf("%d bytes used, %d waiters", used, waiters)
		}
	})
}

package ingest

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAQuietSenderOvertakesANoisyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, admitted := NewRoom(100), make(chan string, 3)
		first, _ := r.Take(t.Context(), "another", 50)
		_, _ = r.Take(t.Context(), "noisy", 50)
		for _, sender := range []string{"noisy", "noisy", "quiet"} {
			go func() {
				if _, err := r.Take(t.Context(), sender, 50); err == nil {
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
		r, order := NewRoom(1), ""
		first, _ := r.Take(t.Context(), "", 1)
		for _, sender := range "aaabbc" {
			go func() {
				release, _ := r.Take(t.Context(), string(sender), 1)
				order += string(sender)
				release()
			}()
			synctest.Wait()
		}
		first()
		if synctest.Wait(); order != "abcaba" {
			t.Errorf("they went in the order %s", order)
		}
	})
}

func TestOneSenderLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRoom(100)
		for range 10 {
			go func() { _, _ = r.Take(t.Context(), "noisy", 25) }()
		}
		synctest.Wait()
		if _, err := r.Take(t.Context(), "quiet", 25); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAWaitThatEndsIsBusyAndHoldsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRoom(100)
		release, _ := r.Take(t.Context(), "a", 1000)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := r.Take(ctx, "b", 1); !errors.Is(err, ErrBusy) {
			t.Fatalf("got %v", err)
		}
		release()
		release()
		if used, waiters := r.load(); used != 0 || waiters != 0 || len(r.held)+len(r.queues)+len(r.senders) != 0 {
			t.Fatalf("%d bytes used, %d waiters", used, waiters)
		}
	})
}

package gateway

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoRequestIsAcknowledgedBeforeItsMarksAreDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recorded, durable atomic.Int64
		k := startMarksKeeper(func() error {
			defer durable.Store(recorded.Load())
			time.Sleep(10 * time.Millisecond)
			return nil
		}, slog.New(slog.DiscardHandler))
		defer k.stop()
		var requests sync.WaitGroup
		for range 100 {
			time.Sleep(3 * time.Millisecond)
			requests.Go(func() {
				own := recorded.Add(1)
				if k.await(t.Context()); durable.Load() < own {
					t.Errorf("request %d did not wait", own)
				}
			})
		}
		requests.Wait()
	})
}

func TestADiskThatHangsDelaysOnlyTheFirstRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mended := make(chan struct{})
		k := startMarksKeeper(func() error { <-mended; return nil }, slog.New(slog.DiscardHandler))
		defer k.stop()
		began := time.Now()
		for range 10 {
			k.await(t.Context())
		}
		close(mended)
		synctest.Wait()
		if took := time.Since(began); took != marksPatience || k.failed.Load() {
			t.Errorf("ten requests took %v, and the mended disk counts as failed: %t", took, k.failed.Load())
		}
	})
}

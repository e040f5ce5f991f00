package intake

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Fifty senders share a token, and each request turns out ten times the size that it was sent in.
func TestATokenKeepsToItsRate(t *testing.T) {
	const rate, sent, size, lasting = 100_000, 1000, 10_000, 100 * time.Second
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{
			Token: func(sender string) string { return sender },
			Rate:  func(token string) uint64 { return map[string]uint64{"noisy": rate}[token] },
		})
		ctx, cancel := context.WithTimeout(t.Context(), lasting)
		defer cancel()
		var taken atomic.Int64
		var senders sync.WaitGroup
		for range 50 {
			senders.Go(func() {
				for charged, err := s.awaitRate(ctx, "noisy", sent); err == nil; charged, err = s.awaitRate(ctx, "noisy", sent) {
					s.chargeRate("noisy", size-charged)
					taken.Add(size)
				}
			})
		}
		time.Sleep(lasting / 2)
		began := time.Now()
		if _, err := s.awaitRate(ctx, "quiet", 1<<30); err != nil || time.Since(began) != 0 {
			t.Errorf("another token waited %v: %v", time.Since(began), err)
		}
		senders.Wait()
		if got := float64(taken.Load()) / lasting.Seconds(); got < 0.95*rate || got > 1.07*rate {
			t.Errorf("took %.0f bytes a second", got)
		}
	})
}

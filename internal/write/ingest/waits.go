package ingest

import (
	"context"
	"sync/atomic"
	"time"
)

// Waits sums up what one request's writes have waited for, besides the gateway's processors. It is safe for concurrent use.
type Waits struct {
	// Nodes runs from the moment that a write's last batch is ready until all are saved. Marks is the wait for the gateway's own disk.
	Nodes, Marks Wait
}

// Wait is a total of durations.
type Wait struct{ nanos atomic.Int64 }

// Total returns the sum so far.
func (w *Wait) Total() time.Duration { return time.Duration(w.nanos.Load()) }

func (w *Wait) addSince(start time.Time) { w.nanos.Add(int64(time.Since(start))) }

type waitsKey struct{}

// Timed returns a context whose writes add to the Waits.
func Timed(ctx context.Context) (context.Context, *Waits) {
	waits := new(Waits)
	return context.WithValue(ctx, waitsKey{}, waits), waits
}

// waitsOf returns Waits that nobody reads, unless the context is Timed.
func waitsOf(ctx context.Context) *Waits {
	if waits, ok := ctx.Value(waitsKey{}).(*Waits); ok {
		return waits
	}
	return new(Waits)
}

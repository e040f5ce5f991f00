package ingest

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Only a tick tells a write why it failed. One that waited for an idle writer's next tick would get ErrBusy.
func TestAWriteAfterAnIdleSpellGetsPromptTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unreachable := &shardmap.Map{Shards: []shardmap.Shard{{Epoch: 1, Members: []shardmap.NodeID{1, 2, 3}}}}
		w := NewWriter(Config{Maps: shardmap.Fixed{Map: unreachable}, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
		defer w.Close()
		for idle := time.Duration(0); idle < 3*heartbeat; idle += 7 * time.Millisecond {
			time.Sleep(idle)
			ctx, cancel := context.WithTimeout(t.Context(), 5*TickEvery)
			err := w.Write(ctx, Request{Records: make([]line.Record, 1)})
			late := ctx.Err()
			cancel()
			if !errors.Is(err, ErrUnavailable) || late != nil {
				t.Fatalf("after %v idle: got %v (context: %v), want ErrUnavailable before the deadline", idle, err, late)
			}
		}
	})
}

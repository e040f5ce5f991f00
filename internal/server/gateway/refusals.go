package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/write/ingest"
)

// watchedWriter notes when lines could last not be saved. Their senders still have them.
type watchedWriter struct {
	*ingest.Writer
	refused atomic.Pointer[time.Time]
}

func (w *watchedWriter) Write(ctx context.Context, request ingest.Request) error {
	err := w.Writer.Write(ctx, request)
	if err != nil {
		w.refused.Store(new(time.Now()))
	}
	return err
}

func (w *watchedWriter) lastRefusal() time.Time {
	if at := w.refused.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

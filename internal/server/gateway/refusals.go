package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/write/ingest"
)

// watchedWriter notes when lines were last saved, and when they last could not be. Their senders still have those.
type watchedWriter struct {
	*ingest.Writer

	mu             sync.Mutex
	saved, refused time.Time
}

func (w *watchedWriter) Write(ctx context.Context, request ingest.Request) error {
	err := w.Writer.Write(ctx, request)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		w.saved = time.Now()
	} else {
		w.refused = time.Now()
	}
	return err
}

func (w *watchedWriter) last() (saved, refused time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.saved, w.refused
}

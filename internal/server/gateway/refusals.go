package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// watchedWriter notes when lines were last saved, and when they last could not be. Their senders still have those.
type watchedWriter struct {
	*ingest.Writer

	mu             sync.Mutex
	saved, refused time.Time
}

func (w *watchedWriter) Write(ctx context.Context, request ingest.Request) error {
	return w.note(w.Writer.Write(ctx, request))
}

func (w *watchedWriter) SaveReceipt(ctx context.Context, receipt ingest.Receipt, rules settings.Revision) error {
	if err := w.Writer.SaveReceipt(ctx, receipt, rules); err != nil {
		return w.note(err)
	}
	return nil
}

func (w *watchedWriter) note(err error) error {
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

// Package sleep waits for no longer than a context lasts.
package sleep

import (
	"context"
	"time"
)

// For sleeps for d. It returns false if ctx has ended.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}

// Until sleeps until t. It returns false if ctx has ended.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }

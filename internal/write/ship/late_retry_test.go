package ship

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/short"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// The lines are live when they are read, and are not by the time that their request is sent again.
func TestARequestThatIsRetriedAfterARestartIsStoredOnce(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	r, written := newRig(t, "app.log"), time.Date(2025, 12, 31, 23, 55, 0, 0, time.UTC)
	r.config.Zone = time.UTC
	for _, text := range []string{"2026-01-01 07:55:00 CST up", "2026-01-01 02:55:00 +03 apples", "Dec 31 23:55:00 web-1 cron[7]: up"} {
		r.logUntimed("app.log", text)
	}
	r.must(os.Chtimes(r.path("app.log"), written, written))
	ctx, stop := context.WithCancel(t.Context())
	r.store.SetFault(func() (bool, error) { stop(); return true, ingest.ErrUnavailable })
	_, _ = Run(ctx, r.config) // It is stopped with no acknowledgement.
	r.check()

	r.store.SetFault(nil)
	retried := false
	r.proxy.Store(new(func(_ http.ResponseWriter, request *http.Request) bool {
		retried = retried || request.Method == http.MethodPost
		return false
	}))
	r.must(os.Chtimes(r.path("app.log"), time.Now(), time.Now()))
	r.ship()
	r.check()
	for _, record := range r.store.Records() {
		if !retried || record.Time != written.UnixNano() {
			t.Errorf("%q is stored at %s (retried: %t)", record.Message, time.Unix(0, record.Time).UTC(), retried)
		}
	}
}

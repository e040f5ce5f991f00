package intake_test

import (
	"net/http"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

func TestAnUnkeyedRetryAtAnotherGatewayIsStoredOnce(t *testing.T) {
	known.Bug(t, "bug-retry-at-another-gateway.md", func(t *testing.T) {
		first := newGateway(t)
		second := &gateway{t: t, store: first.store, service: intake.New(intake.Config{Writer: first.store})}
		first.store.SetFault(func() (stored bool, err error) { return true, ingest.ErrBusy })
		first.expect(first.post(ingestPath, timed), http.StatusServiceUnavailable, "", 1)
		first.store.SetFault(nil)
		second.expect(second.post(ingestPath, timed), http.StatusOK, "", 1)
	})
}

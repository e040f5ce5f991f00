package intake_test

import (
	"net/http"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

func TestABulkRetryInOtherBatchesIsStoredOnce(t *testing.T) {
	known.Bug(t, "bug-bulk-retry-rebatched.md", func(t *testing.T) {
		first, second := `{"create":{"_id":"1"}}`+"\n"+timed, `{"create":{"_id":"2"}}`+"\n"+timed
		g := newGateway(t)
		g.store.SetFault(func() (bool, error) { return true, ingest.ErrBusy })
		g.expect(g.post("/logs/_bulk", first+second), http.StatusServiceUnavailable, "", 2)
		g.store.SetFault(nil)
		g.post("/logs/_bulk", first)
		g.expect(g.post("/logs/_bulk", second), http.StatusOK, "", 2)
	})
}

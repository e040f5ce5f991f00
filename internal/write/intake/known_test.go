package intake_test

import (
	"net/http"
	"slices"
	"strings"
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

// A delete names batches, so it covers a retry only if that has the same ones.
func TestADeleteCoversAKeyedRetryAcrossReleases(t *testing.T) {
	known.Bug(t, "bug-retry-across-upgrade-undoes-delete.md", func(t *testing.T) {
		released := releasedCuts(t)
		keyedRequests(func(name, path, body string) {
			for _, batch := range cutsOf(t, path, body)[1:] {
				id, _, _ := strings.Cut(batch, "=")
				if !slices.ContainsFunc(released[name], func(old string) bool { return strings.HasPrefix(old, id+"=") }) {
					t.Fatalf("a retry of %s has a batch that no delete of the first try names", name)
				}
			}
		})
	})
}

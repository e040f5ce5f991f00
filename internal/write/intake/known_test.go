package intake_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

func TestAnUnkeyedRetryAfterALostReplyIsStoredOnce(t *testing.T) {
	known.Bug(t, "bug-retry-after-a-lost-reply.md", func(t *testing.T) {
		g := newGateway(t)
		g.post(ingestPath, timed)
		g.expect(g.post(ingestPath, timed), http.StatusOK, "", 1)
	})
}

func TestARefusalOutlivesItsGateway(t *testing.T) {
	known.Bug(t, "bug-refusal-is-out-of-reach.md", func(t *testing.T) {
		f := newFleet(t)
		first, second := f.start(), f.start()
		first.refuseAt(ingestPath, timed, true, ingest.ErrBusy)
		f.kill(first)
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

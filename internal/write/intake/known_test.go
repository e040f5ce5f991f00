package intake_test

import (
	"net/http"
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

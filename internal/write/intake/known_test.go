package intake_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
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

func TestADeleteCoversARetryOfWhatAnEarlierReleaseMisread(t *testing.T) {
	known.Bug(t, "bug-misread-request-undoes-delete.md", func(t *testing.T) {
		const labelled = `{"streams":[{"labels":{"app":"cart"},"values":[["1799143200500000000","m"]]}]}`
		base := intake.BaseMarks("loki", "json", "k", cutsSentAt, labelled)
		g := newGateway(t)
		g.service = intake.New(intake.Config{Deleted: marks(base...), Writer: writerFunc(func(r ingest.Request) {
			if !slices.Contains(base, ingest.MarkOf(line.BatchID(r.Digest[:]))) {
				t.Error("the retry has a batch that no delete of the first try names")
			}
		})})
		g.post("/loki/api/v1/push?sent_at="+cutsSentAt.Format(time.RFC3339), labelled, "Idempotency-Key", "k", "Content-Type", "application/json")
	})
}

package intake_test

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// A delete names batches. A retry that takes other batches must not bring its lines back.
func TestADeleteCoversAKeyedRetryAcrossReleases(t *testing.T) {
	// Each batch is the one that release 0.1.0 made of the request.
	for _, r := range []struct{ parameters, body, batch string }{
		{"&stream=s&sequence=7", `{"message":"2027-01-05T10:00:00Z password two"}`, "043a718774c572bd000000000700000074c9c10fcfea5763"},
		{"", `[{"message":"password three"}]`, "402896511d4b51bfb7eacdc4b66500003d0c56f3044c01b2"},
		{"", `{"message":"2027-01-05T10:00:00Z password one"}`, "5644cec1f1c47c96c9e2fcff3f4d0000a5aebc98bd307c55"},
	} {
		id, err := hex.DecodeString(r.batch)
		if err != nil {
			t.Fatal(err)
		}
		g, failure := newGateway(t), errors.New("no node answers")
		g.service = intake.New(intake.Config{Writer: g.store, Deleted: func(context.Context) ([]uint64, error) {
			return []uint64{ingest.MarkOf(line.BatchID(id))}, failure
		}})
		path := ingestPath + "?sent_at=2027-01-06T00:00:00Z" + r.parameters
		g.expect(g.post(path, r.body, "Idempotency-Key", "k"), http.StatusServiceUnavailable, "deletes", 0)
		failure = nil
		g.expect(g.post(path, r.body, "Idempotency-Key", "k"), http.StatusBadRequest, "deleted", 0)
		g.expect(g.post(path, r.body, "Idempotency-Key", "another"), http.StatusOK, "", 1)
	}
}

package intake_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

func TestARetryWithARareSpellingKeepsItsLinesAndItsDeletes(t *testing.T) {
	// The marks are what the release after 0.1.0 made of each.
	for body, earlier := range map[string]uint64{
		"[05-Jan-2027 10:00:00 Europe/Berlin] password=hunter2\n":   0x4c1319eef03c01e0,
		`{"time":"2027-01-05 01:00:00 WIB","message":"m"}`:          0x962fbfe3ed175b15,
		`{"time":"1/1/2027 1:00:00 p.m.","message":"m"}`:            0xe36526d2d6a15dcd,
		`{"date":"2027-01-01","time":"1:00:00 p.m.","message":"m"}`: 0x994b5090bc41dc44,
		`ts="2027-01-05 10:00:00 cet" msg=m`:                        0x3758bd9d3c670c70,
	} {
		send := func(deleted uint64) (mark uint64) {
			g := newGateway(t)
			g.service = intake.New(intake.Config{Deleted: marks(deleted), Writer: writerFunc(func(r ingest.Request) {
				mark = ingest.MarkOf(line.BatchID(r.Digest[:]))
			})})
			g.expect(g.post(ingestPath+"?sent_at="+cutsSentAt.Format(time.RFC3339), body, "Idempotency-Key", "k"), http.StatusOK, "1", 0)
			return mark
		}
		if mark := send(earlier); mark != earlier {
			t.Errorf("%s: the retry is batch %#x, which the delete does not name", body, mark)
		}
		if send(earlier+1) == earlier {
			t.Errorf("%s: a batch with other times passes for the earlier one", body)
		}
	}
}

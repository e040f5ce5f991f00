package intake_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// afterDeletes is a cluster that has had so many deletes.
type afterDeletes struct {
	intake.Writer
	deletes int
}

func (c *afterDeletes) Write(ctx context.Context, request ingest.Request) error {
	if request.UnlessDeletes != 0 && c.deletes >= request.UnlessDeletes {
		return ingest.ErrMissedDelete
	}
	return c.Writer.Write(ctx, request)
}

func TestAGatewayThatMissedADeleteTakesNoNewRequestForARetry(t *testing.T) {
	g, layout, informed := newGateway(t), &shardmap.Map{}, false
	cluster := &afterDeletes{Writer: g.store}
	g.service = intake.New(intake.Config{Writer: cluster, Map: func() *shardmap.Map { return layout }, Informed: func() bool { return informed }})
	body := string(textLines.Encode(preciseLines(1, 20)))
	g.expect(g.post(ingestPath, body), http.StatusOK, "", 40)
	g.expect(g.post(ingestPath, body), http.StatusOK, "", 40)

	cluster.deletes = 1
	g.expect(g.post(ingestPath, body), http.StatusServiceUnavailable, "", 40)
	layout.Deletions = []shardmap.Deletion{{At: 1}}
	g.expect(g.post(ingestPath, body), http.StatusOK, "", 80)

	// A delete that an informed gateway lacks has not returned, so it fails no write.
	cluster.deletes, informed = 2, true
	g.expect(g.post(ingestPath, body), http.StatusOK, "", 80)
}

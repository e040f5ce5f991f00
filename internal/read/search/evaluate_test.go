package search

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

var ruleQueries = []string{"a", "a | stats distinct(message)", "message:in(a | fields message) | stats count()"}

func TestARuleWithNoNodesHasNoCompleteAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	for _, kill := range r.kill {
		kill()
	}
	for _, q := range ruleQueries {
		if reply, err := r.service.Evaluate(t.Context(), "", q, base, base.Add(time.Hour), time.Second); err == nil && reply.Summary.Status == api.Complete {
			t.Errorf("%s gives %+v", q, reply)
		}
	}
}

// broadOnly fails a test at any request that would not yield to others.
type broadOnly struct {
	wire.Handler
	t *testing.T
}

func (h broadOnly) Handle(conn *wire.Conn, id uint64, m msg.Message) {
	if request, ok := m.(msg.Request); ok && !request.Asking().Broad {
		h.t.Errorf("a rule sent a narrow %T", m)
	}
	h.Handler.Handle(conn, id, m)
}

func TestARuleYieldsOnTheNodes(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1, wrap: func(h wire.Handler) wire.Handler { return broadOnly{h, t} }})
	r.fill(10, "a")
	for _, q := range ruleQueries {
		if reply, err := r.service.Evaluate(t.Context(), "", q, base, base.Add(time.Hour), time.Minute); err != nil || len(reply.Rows) == 0 {
			t.Errorf("%s gives %+v, %v", q, reply, err)
		}
	}
}

func TestAStoredAlertAndACursorMayBeAmbiguous(t *testing.T) {
	t.Parallel()
	const q = `web\-17`
	r := newRig(t, rigConfig{shards: 1})
	r.fill(10, q)
	if reply, err := r.service.Evaluate(t.Context(), "", q, base, base.Add(time.Hour), time.Minute); err != nil || *reply.Rows[0].Values["count()"] != 10 {
		t.Errorf("the alert gives %+v, %v", reply, err)
	}
	earlier := firstCursor(q, merge.Descending, at(0), at(1e9))
	if lines, _ := r.search("q", q, "newest", 100, "cursor", earlier.String()); len(lines) != 10 {
		t.Errorf("the cursor gives %d lines", len(lines))
	}
}

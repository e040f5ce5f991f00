package segment

import (
	"sync"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/filter"
	"github.com/shardlight/shardlight/internal/segment/match"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// Plan is a query prepared for any number of Sources. It is safe for concurrent
// use, and gets quicker with use, as it remembers what it learns about patterns.
type Plan struct {
	root   *query.Node
	filter *filter.Test

	mu   sync.Mutex
	idle []*match.Matcher
}

// NewPlan prepares q.
func NewPlan(q *query.Query) *Plan { return &Plan{root: q.Root, filter: filter.NewTest(q.Root)} }

func (p *Plan) matchesAll() bool { return p.root.Op == query.All }

// match is match.Matcher's Match.
func (p *Plan) match(v block.View, set rowset.Set) (rowset.Set, bool, error) {
	var m *match.Matcher
	p.mu.Lock()
	if n := len(p.idle); n > 0 {
		m, p.idle = p.idle[n-1], p.idle[:n-1]
	}
	p.mu.Unlock()
	if m == nil {
		m = match.New(p.root)
	}
	set, found, err := m.Match(v, set)
	p.mu.Lock()
	p.idle = append(p.idle, m)
	p.mu.Unlock()
	return set, found, err
}

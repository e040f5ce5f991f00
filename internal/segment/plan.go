package segment

import (
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/filter"
	"github.com/shardlight/shardlight/internal/segment/match"
	"github.com/shardlight/shardlight/internal/segment/memo"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// Plan is a query prepared for any number of Sources. It is safe for concurrent
// use, and gets quicker with use, as it remembers what it learns about patterns.
type Plan struct {
	root   *query.Node
	filter *filter.Test
	skips  int // blocks that filter may rule out in one step
	scopes []scope
	key    memo.Key // of a block's matches
	pause  query.Pause
	*matchers
}

// maxIdleMatchers bounds a Plan's memory, since a large expression's matcher takes megabytes.
const maxIdleMatchers = 4

// matchers is what a Plan has learnt.
type matchers struct {
	mu   sync.Mutex
	idle []*match.Matcher
}

// memoSeed keeps anyone from crafting a query that has the key of another.
var memoSeed = rand.Uint64()

// NewPlan prepares q.
func NewPlan(q *query.Query) *Plan {
	test := filter.NewTest(q.Root)
	return &Plan{
		root: q.Root, filter: test, skips: min(1+maxFilterReads/(1+test.Reads()), maxSkips), scopes: scopesOf(q.Root),
		key: xxh3.HashString128Seed(q.Source, memoSeed), matchers: new(matchers),
	}
}

// Pausing returns a Plan for one search, whose long steps call pause. If that
// returns an error, so does the step, and the Scanner or Counter can only be
// closed. Nothing that the step had found or learnt is kept.
func (p *Plan) Pausing(pause query.Pause) *Plan {
	own := *p
	own.pause = pause
	return &own
}

func (p *Plan) matchesAll() bool { return p.root.Op == query.All }

// match is match.Matcher's Match, unless the block remembers the answer.
func (p *Plan) match(v block.View, set rowset.Set) (rowset.Set, bool, error) {
	if packed, ok := v.Memo.Get(p.key).(rowset.Packed); ok {
		if packed.Empty() {
			return set, false, nil
		}
		return packed.Unpack(set, v.Lines), true, nil
	}
	var m *match.Matcher
	p.mu.Lock()
	if n := len(p.idle); n > 0 {
		m, p.idle = p.idle[n-1], p.idle[:n-1]
	}
	p.mu.Unlock()
	if m == nil {
		m = match.New(p.root)
	}
	set, found, err := m.Match(v, set, p.pause)
	if err != nil {
		return set, false, err
	}
	p.mu.Lock()
	if len(p.idle) < maxIdleMatchers {
		p.idle = append(p.idle, m)
	}
	p.mu.Unlock()
	switch {
	case p.matchesAll():
	case found:
		packed := set.Pack()
		v.Memo.Put(p.key, packed, packed.Bytes())
	default:
		v.Memo.Put(p.key, rowset.Packed{}, 0)
	}
	return set, found, nil
}

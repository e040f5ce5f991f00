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
	scopes []scope
	key    memo.Key // of a block's matches

	mu   sync.Mutex
	idle []*match.Matcher
}

// memoSeed keeps anyone from crafting a query that has the key of another.
var memoSeed = rand.Uint64()

// NewPlan prepares q.
func NewPlan(q *query.Query) *Plan {
	return &Plan{root: q.Root, filter: filter.NewTest(q.Root), scopes: scopesOf(q.Root), key: xxh3.HashString128Seed(q.Source, memoSeed)}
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
	set, found, err := m.Match(v, set)
	p.mu.Lock()
	p.idle = append(p.idle, m)
	p.mu.Unlock()
	switch {
	case err != nil || p.matchesAll():
	case found:
		packed := set.Pack()
		v.Memo.Put(p.key, packed, packed.Bytes())
	default:
		v.Memo.Put(p.key, rowset.Packed{}, 0)
	}
	return set, found, err
}

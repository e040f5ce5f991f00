package segment

import (
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/memo"
)

// When one sender floods, everyone else's batches are spread thinly over far more
// blocks than the cache holds, and stay so. A search for host:=web-17 would decode
// each of those blocks each time, for a few lines. So the cache also keeps
// excerpts: the few batches of a block that such a term can match, as a small
// block of their own. Any query with that term can use it.

const (
	// An excerpt has at most one in excerptShare of its block's lines.
	excerptShare = 8
	maxScopes    = 3
)

// scope is a term on a field that every match of a query satisfies.
type scope struct {
	*query.Node
	key memo.Key
}

func scopesOf(root *query.Node) (scopes []scope) {
	terms := []*query.Node{root}
	if root.Op == query.And {
		terms = root.Children
	}
	for _, n := range terms {
		if (n.Op == query.Exact || n.Op == query.Text) && n.Field != "" && n.Field != query.MessageField && len(scopes) < maxScopes {
			field := xxh3.HashStringSeed(n.Field, memoSeed+uint64(n.Op))
			scopes = append(scopes, scope{n, xxh3.HashString128Seed(n.Value, field)})
		}
	}
	return scopes
}

// viewFor returns a block that has all of b's matches: b itself, or an excerpt.
func (b *blockRef) viewFor(p *Plan) (v block.View, isExcerpt bool, err error) {
	if v, ok := b.cachedView(); ok {
		return v, false, nil
	}
	cache := b.file.cache
	for _, s := range p.scopes {
		if excerpt := cache.excerpt(b.salted(s.key)); excerpt != nil {
			return block.View{Block: excerpt}, true, nil
		}
	}
	if v, err = b.view(); err != nil || cache == nil {
		return v, false, err
	}
	defer query.Catch(&err)
	meter := query.Meter{Pause: p.pause}
	for _, s := range p.scopes {
		batches := v.BatchesWith(s.Field, func(value string) bool { return s.MatchMetered(value, &meter) }, v.Lines/excerptShare)
		if len(batches) == 0 {
			continue
		}
		// Making one takes every page, so it waits until the block has been read twice.
		key := b.salted(s.key)
		if cache.counts.Get(key) == nil {
			cache.counts.Put(key, struct{}{}, 0)
			continue
		}
		excerpt, err := v.Excerpt(batches)
		if err != nil {
			return v, false, err
		}
		return block.View{Block: cache.putExcerpt(key, excerpt)}, true, nil
	}
	return v, false, nil
}

// salted makes a key particular to a stored block.
func (b *blockRef) salted(key memo.Key) memo.Key {
	return memo.Key{Hi: key.Hi ^ b.hash.Hi, Lo: key.Lo ^ b.hash.Lo}
}

package search

import (
	"github.com/shardlight/shardlight/internal/model/line"
)

// writeWinners finds a page by its keys alone, and then fetches its lines from only the shards that have some.
func (s *scanner) writeWinners(p Page) (Outcome, error) {
	s.request.KeysOnly, s.firstKeys = true, map[line.ShardID]line.Key{}
	found, err := s.page(p, func([]byte) error { return nil })
	if err != nil || found.Lines == 0 {
		return found, err
	}
	p.End = (!p.Order).Previous(found.Position)
	fetch := s.group.newScanner(p.Plan, p.merge(s.call.Shards))
	fetch.fetchLines = int(p.Limit) + 1
	for shard := range line.ShardID(s.call.Shards) {
		if first, ok := s.firstKeys[shard]; !ok || !p.Order.Before(&first, &p.End) {
			fetch.merge.Exclude(shard)
		}
	}
	fetched, err := fetch.page(p, s.call.writeLine)
	for i := 0; fetched.Lines < found.Lines && i < len(found.Shards); i++ {
		found.Shards[i] = Gap
	}
	found.Lines, found.More = fetched.Lines, found.More || fetched.More
	if fetched.More {
		found.Position = fetched.Position
	}
	return found, err
}

package shardmap

import "github.com/shardlight/shardlight/internal/model/line"

// Another cluster's backup does not say where an unkeyed batch lay here. If a lost disk comes back after a restore,
// such a batch may be on two shards, each of which takes itself for its home. Counts then go by its ID alone.

// scatteredUntil returns the latest arrival of a batch that a lost disk of the shard may have besides a restored copy, or 0.
func (m *Map) scatteredUntil(s *Shard) int64 {
	if last := s.LastDoubt(); last.Reason == RestoreReason && m.mayScatter() {
		return last.Until
	}
	return 0
}

func (m *Map) mayScatter() bool { return len(m.Lineage.Imports) > 0 && m.Written() > 1 }

// scattered returns the Scattered of the map's Strays.
func (m *Map) scattered() (until int64) {
	if !m.mayScatter() {
		return 0
	}
	for i := range m.Shards {
		until = max(until, m.Shards[i].Strayed)
	}
	if m.Horizon-int64(m.Retention) > until {
		return 0
	}
	return until
}

// gather gives a batch the home that it would have with a key.
func (s *Strays) gather(b *line.Batch) {
	shards := s.Shards
	if len(s.Growths) > 0 {
		shards, _ = (&Map{Growths: s.Growths}).HomesFor(b.MinTime)
	}
	if shards > 0 {
		b.Home = Home(b.ID, shards)
		b.Diverted = b.Home != s.Shard
	}
}

package shardmap

import "slices"

// Trails reports whether one of a node's replicas has stored an epoch that the map lacks.
// A replica learns of epochs from its peers too, so that node's own map may be no newer.
func (m *Map) Trails(reports []Report) bool {
	return slices.ContainsFunc(reports, func(r Report) bool {
		return int(r.Shard) >= len(m.Shards) || r.Epoch > m.Shards[r.Shard].Epoch
	})
}

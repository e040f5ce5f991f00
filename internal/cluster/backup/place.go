package backup

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var errGrowing = errors.New("the cluster is adding shards")

// WriteFor returns the write that restores a batch. It goes to the home of its ID, as a keyed retry would, whichever
// backup and shard it comes from. So it is stored once, and keeps the latest of its copies' arrivals.
// A batch that has expired arrives anew, at now, since the operator has asked to have it back.
func WriteFor(m *shardmap.Map, b *line.Batch, now int64) (*msg.Write, error) {
	home, decided := m.HomeOf(b.BatchRef)
	if !decided {
		return nil, errGrowing
	}
	arrival, horizon := keptArrival(m, b), m.HorizonOf(b.Dataset)
	write := &msg.Write{Shard: home, Batch: *b, Since: max(arrival, horizon), GrowthStep: m.GrowthStep()}
	if arrival < horizon {
		arrival = m.Unexpired(b, now)
	}
	write.Batch.Arrival = arrival
	write.Batch.Home, write.Batch.Diverted = home, false
	return write, nil
}

// keptArrival returns the arrival by which a restored batch keeps its age.
func keptArrival(m *shardmap.Map, b *line.Batch) int64 { return m.PreludeOf(b.Dataset).Fold(b.Arrival) }

// copyInto returns a batch's copy in another dataset. That needs an ID of its own, since the cluster may hold the original.
// Only the ID's digest differs, so lines keep their order. A later release may finish a restore, so this never changes.
func copyInto(dataset line.Dataset, b line.Batch) *line.Batch {
	const digestAt = 16
	binary.BigEndian.PutUint64(b.ID[digestAt:], xxh3.HashSeed(b.ID[:], uint64(dataset)))
	b.Dataset = dataset
	return &b
}

package shardmap

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Home returns the shard where a batch belongs, given the result of HomesFor.
// A retry may reach any later release, so this never changes.
func Home(id line.BatchID, shards int) line.ShardID {
	sum := sha256.Sum256(id[:])
	return line.ShardID(binary.BigEndian.Uint64(sum[:]) % uint64(shards))
}

// HomeOf returns a batch's home. It reports false while that depends on how a fence ends.
func (m *Map) HomeOf(b line.BatchRef) (home line.ShardID, decided bool) {
	if shards, decided := m.HomesFor(b.MinTime); decided {
		return Home(b.ID, shards), true
	}
	g := m.LastGrowth()
	ungrown := Map{Shards: m.Shards[:g.Before], Growths: m.Growths[:len(m.Growths)-1]}
	home, decided = ungrown.HomeOf(b)
	return home, decided && home == Home(b.ID, g.After)
}

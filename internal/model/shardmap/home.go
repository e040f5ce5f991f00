package shardmap

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Home returns the shard where a keyed batch belongs, given the result of HomesFor.
// A retry may reach any later release, so this never changes.
func Home(id line.BatchID, shards int) line.ShardID {
	sum := sha256.Sum256(id[:])
	return line.ShardID(binary.BigEndian.Uint64(sum[:]) % uint64(shards))
}

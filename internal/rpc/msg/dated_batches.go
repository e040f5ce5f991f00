package msg

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// DatedBatches names a shard's batches with First <= MinTime <= Last. With it, a home answers
// for diverted batches that the gateway has yet to hear of. It is used from shardmap.VersionDatedBatches on.
//
// A Count has the times and Most. Its reply has times within those, and a hash of every such batch that the count includes.
// The zero value asks for nothing, and says nothing.
type DatedBatches struct {
	First, Last int64
	// Most is the number of batches that the reply may name. It is not 0 in a reply either.
	Most   int
	Hashes []byte
	// Seed is that of the hashes. The node keeps it from senders, who could otherwise choose two IDs with one hash.
	Seed uint64
}

const batchHashBytes = 8

// Add names a batch.
func (d *DatedBatches) Add(id line.BatchID) {
	d.Hashes = binary.LittleEndian.AppendUint64(d.Hashes, xxh3.HashSeed(id[:], d.Seed))
}

// Covers reports whether a reply would name the batch, if the count included it.
func (d *DatedBatches) Covers(ref line.BatchRef) bool {
	return d.Most > 0 && d.First <= ref.MinTime && ref.MinTime <= d.Last
}

// Names reports whether a reply names the batch.
func (d *DatedBatches) Names(id line.BatchID) bool {
	hash := xxh3.HashSeed(id[:], d.Seed)
	for rest := d.Hashes; len(rest) >= batchHashBytes; rest = rest[batchHashBytes:] {
		if binary.LittleEndian.Uint64(rest) == hash {
			return true
		}
	}
	return false
}

// Walk lists the fields.
func (d *DatedBatches) Walk(c *pb.Codec) {
	pb.Int(c, 1, &d.First)
	pb.Int(c, 2, &d.Last)
	pb.Uint(c, 3, &d.Most)
	pb.Bytes(c, 4, &d.Hashes)
	pb.Uint(c, 5, &d.Seed)
}

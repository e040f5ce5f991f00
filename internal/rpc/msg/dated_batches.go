package msg

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() { register(func() Message { return new(Diverting) }) }

// Diverting tells a member of a shard that one of the shard's batches is going to a stand-in. It has no reply,
// and no answer depends on it. It is sent from shardmap.VersionDivertingNotices on.
type Diverting struct {
	Home line.ShardID
	Ref  line.BatchRef
}

func (*Diverting) Kind() Kind { return 32 }

// Walk lists the fields.
func (m *Diverting) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Home)
	pb.Ref(c, 2, &m.Ref)
}

// DatedBatches is a home's answer for diverted batches that the gateway has yet to hear of. It covers
// those with First <= MinTime <= Last, and those in Singled. The zero value covers none.
type DatedBatches struct {
	First, Last int64
	// Hashes has one for every batch that is covered, and that the count includes. Singled has hashes too.
	Hashes, Singled []byte
	// Seed is that of the hashes, and is not 0. The node keeps it from senders, who could otherwise choose two IDs with one hash.
	Seed uint64
}

const batchHashBytes = 8

// Add names a batch.
func (d *DatedBatches) Add(id line.BatchID) { d.Hashes = d.appendHash(d.Hashes, id) }

// Single covers a batch, whatever its date.
func (d *DatedBatches) Single(id line.BatchID) { d.Singled = d.appendHash(d.Singled, id) }

// Covers reports whether a reply would name the batch, if the count included it.
func (d *DatedBatches) Covers(ref line.BatchRef) bool {
	return d.Seed != 0 && (d.First <= ref.MinTime && ref.MinTime <= d.Last || d.hasHash(d.Singled, ref.ID))
}

// Names reports whether a reply names the batch.
func (d *DatedBatches) Names(id line.BatchID) bool { return d.hasHash(d.Hashes, id) }

func (d *DatedBatches) appendHash(hashes []byte, id line.BatchID) []byte {
	return binary.LittleEndian.AppendUint64(hashes, xxh3.HashSeed(id[:], d.Seed))
}

func (d *DatedBatches) hasHash(hashes []byte, id line.BatchID) bool {
	hash := xxh3.HashSeed(id[:], d.Seed)
	for rest := hashes; len(rest) >= batchHashBytes; rest = rest[batchHashBytes:] {
		if binary.LittleEndian.Uint64(rest) == hash {
			return true
		}
	}
	return false
}

// Walk lists the fields. Field 3 is retired.
func (d *DatedBatches) Walk(c *pb.Codec) {
	pb.Int(c, 1, &d.First)
	pb.Int(c, 2, &d.Last)
	pb.Bytes(c, 4, &d.Hashes)
	pb.Uint(c, 5, &d.Seed)
	pb.Bytes(c, 6, &d.Singled)
}

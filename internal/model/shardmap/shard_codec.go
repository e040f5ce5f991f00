package shardmap

import (
	"encoding/binary"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Walk implements pb.Walker. Shards are stored as well as sent.
func (s *Shard) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.ID)
	pb.Uint(c, 2, &s.Epoch)
	pb.Uints(c, 3, &s.Members)
	pb.Uint(c, 4, &s.Leaving)
	pb.NumberMap(c, 5, &s.Since)
	pb.Bool(c, 6, &s.Forming)
	pb.Structs(c, 7, &s.Doubts)
	pb.Uint(c, 8, &s.Learner)
	pb.Uints(c, 9, &s.Retired)
	pb.Uints(c, 10, &s.GivenUp)
	pb.Uint(c, 11, &s.Doubted)
	pb.Uint(c, 12, &s.Acknowledged)
	s.Seen.Field(c, 13)
	pb.Uint(c, 14, &s.Entrant)
	if c.Decoding() || s.Fence != (Fence{}) {
		pb.Struct(c, 15, &s.Fence)
	}
	pb.Uints(c, 16, &s.Recruits)
	pb.Uint(c, 17, &s.Lone)
	pb.Uint(c, 30, &s.Deletions)
	pb.Int(c, 40, &s.Refilled)
	pb.Int(c, 41, &s.Strayed)
	pb.Int(c, 42, &s.RecoverBefore)
	if c.Decoding() || s.Arbitration.Exists() {
		pb.Struct(c, 50, &s.Arbitration)
	}
}

// Walk implements pb.Walker.
func (a *Arbitration) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &a.Arbiter)
	pb.Uint(c, 2, &a.Term)
	pb.Uint(c, 3, &a.Pair[0])
	pb.Uint(c, 4, &a.Pair[1])
	pb.Bool(c, 5, &a.Dismissed)
}

const (
	// markNumbers is how many numbers stand for one mark.
	markNumbers = 5
	// withSaved is set in a mark's last number if savedBytes follow, which name a saved batch.
	withSaved  = 1 << 32
	savedBytes = len(line.BatchID{}) + 16
	// arrivedShift is where that number has Arrived.
	arrivedShift = 33
	// The first number has the datasets above the node, where earlier releases do not look.
	datasetShift, savedDatasetShift = 32, 48
)

// Field walks the marks as a field of a larger message: one packed list of varints.
// Every search carries marks, and nested messages would take twice as long.
func (marks *Marks) Field(c *pb.Codec, num pb.Number) {
	var packed []byte
	if !c.Decoding() {
		var room [256]byte
		packed = room[:0]
		for _, m := range *marks {
			packed = m.appendTo(packed)
		}
	}
	pb.Bytes(c, num, &packed)
	if c.Decoding() && len(packed) > 0 && !marks.unpack(packed) {
		c.Fail()
	}
}

func (m Mark) appendTo(packed []byte) []byte {
	last := uint64(m.Tag) | uint64(m.Arrived)<<arrivedShift
	if m.Saved != (SavedBatch{}) {
		last |= withSaved
	}
	first := uint64(m.Node) | uint64(m.Dataset)<<datasetShift | uint64(m.Saved.Dataset)<<savedDatasetShift
	for _, n := range [markNumbers]uint64{first, m.Incarnation, uint64(m.Epoch), uint64(m.Pos), last} {
		packed = binary.AppendUvarint(packed, n)
	}
	if last&withSaved != 0 {
		packed = append(packed, m.Saved.ID[:]...)
		packed = binary.LittleEndian.AppendUint64(packed, uint64(m.Saved.MinTime))
		packed = binary.LittleEndian.AppendUint64(packed, uint64(m.Saved.Until))
	}
	return packed
}

// MarkLists walks a repeated field, each of whose messages has marks in field 1.
func MarkLists(c *pb.Codec, num pb.Number, lists *[]Marks) {
	pb.List(c, num, lists, func(c *pb.Codec, marks *Marks) { marks.Field(c, 1) })
}

func (marks *Marks) unpack(packed []byte) (ok bool) {
	*marks = make(Marks, 0, Copies)
	for len(packed) > 0 {
		var numbers [markNumbers]uint64
		for i := range numbers {
			n, size := binary.Uvarint(packed)
			if size <= 0 {
				return false
			}
			numbers[i], packed = n, packed[size:]
		}
		m := Mark{Node: NodeID(numbers[0]), Incarnation: numbers[1], Epoch: Epoch(numbers[2]), Pos: line.Pos(numbers[3]), Tag: uint32(numbers[4])}
		m.Arrived = RoughTime(numbers[4] >> arrivedShift)
		m.Dataset = RoughDataset(numbers[0] >> datasetShift)
		if numbers[4]&withSaved != 0 {
			if len(packed) < savedBytes {
				return false
			}
			times := packed[copy(m.Saved.ID[:], packed):]
			m.Saved.MinTime, m.Saved.Until = int64(binary.LittleEndian.Uint64(times)), int64(binary.LittleEndian.Uint64(times[8:]))
			m.Saved.Dataset, packed = RoughDataset(numbers[0]>>savedDatasetShift), packed[savedBytes:]
		}
		*marks = append(*marks, m)
	}
	return true
}

// Walk implements pb.Walker.
func (r *Report) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &r.Shard)
	pb.Uint(c, 2, &r.Epoch)
	pb.Bool(c, 3, &r.Proven)
	pb.Bool(c, 4, &r.Synced)
	pb.Bool(c, 5, &r.Lost)
	pb.Bool(c, 6, &r.Failing)
	pb.Uint(c, 7, &r.Awaiting)
	pb.Uint(c, 12, &r.Incarnation)
	pb.Uint(c, 13, &r.Recovered)
	pb.Bool(c, 15, &r.Unreached)
	pb.Bool(c, 16, &r.Slow)
	pb.Uint(c, 17, &r.Unanswered)
	pb.Bool(c, 18, &r.Unpooled)
	pb.Bool(c, 20, &r.Surveyed)
	r.Ahead.Field(c, 21)
	pb.Bool(c, 30, &r.Recovering)
	pb.Bool(c, 31, &r.Unwitnessed)
	pb.Bool(c, 32, &r.Denied)
	pb.Bool(c, 33, &r.Cleared)
	pb.Bool(c, 34, &r.Alone)
}

// Walk implements pb.Walker.
func (v *Vouch) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &v.Shard)
	pb.Uint(c, 2, &v.Term)
	pb.Uint(c, 3, &v.Member)
}

package explore

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// seenBatches is how many of the batches last shown a connection is sure to
	// recognise. It holds up to twice that many, in about 300 KB.
	seenBatches = 8192
	// Earlier ones go into a Bloom filter of 128 KiB. With 100,000 in it, 3% of new batches look like them.
	filterShift = 20
	filterBits  = 1 << filterShift
)

// seen remembers the batches that one connection of a tail has shown, and those that its first cursor listed.
// A cursor has no room for that, and logs cannot tell after a loss or an expiry, or while their shard is away.
// The zero value is that of a new tail.
type seen struct {
	newer, older map[uint64]struct{}
	oldest       *[filterBits / 64]uint64
	// unknown has each shard's spans of the batches that earlier connections showed and forgot.
	unknown map[line.ShardID][]msg.Forgotten
	// earlier, if set, is what the last of those connections remembered. Nothing changes it.
	earlier *seen
}

// resume takes over what a cursor knows.
func (s *seen) resume(shards []shardProgress) {
	s.unknown = map[line.ShardID][]msg.Forgotten{}
	for i := range shards {
		for _, b := range shards[i].shown {
			s.add(b.tag)
		}
		for _, f := range shards[i].forgotten {
			if wasShown(f) {
				s.unknown[line.ShardID(i)] = append(s.unknown[line.ShardID(i)], f)
			}
		}
	}
}

// add remembers a batch's tag, and reports whether the tag is new.
func (s *seen) add(tag uint64) bool {
	had := s.has(tag)
	if s.newer == nil || len(s.newer) >= seenBatches {
		s.file(s.older)
		s.newer, s.older = map[uint64]struct{}{}, s.newer
	}
	s.newer[tag] = struct{}{}
	return !had
}

func (s *seen) file(tags map[uint64]struct{}) {
	for tag := range tags {
		if s.oldest == nil {
			s.oldest = new([filterBits / 64]uint64)
		}
		for _, bit := range bitsOf(tag) {
			s.oldest[bit/64] |= 1 << (bit % 64)
		}
	}
}

// bitsOf needs no hash, since a tag is one.
func bitsOf(tag uint64) [2]uint64 {
	return [2]uint64{tag % filterBits, tag >> filterShift % filterBits}
}

// has reports whether a batch is sure to have been shown.
func (s *seen) has(tag uint64) bool {
	_, inNewer := s.newer[tag]
	_, inOlder := s.older[tag]
	return inNewer || inOlder
}

// mayHave reports false only if the tail has never shown a batch under that home.
func (s *seen) mayHave(home line.ShardID, b *msg.TailedBatch) bool {
	tag := tagOf(b.ID)
	filed := s.oldest != nil
	for _, bit := range bitsOf(tag) {
		filed = filed && s.oldest[bit/64]&(1<<(bit%64)) != 0
	}
	unknown := slices.ContainsFunc(s.unknown[home], func(f msg.Forgotten) bool { return f.Covers(b) })
	return filed || s.has(tag) || unknown && (s.earlier == nil || s.earlier.mayHave(home, b))
}

package search

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/merge"
)

// metLineBytes is a line's hash, and its share of the key that starts its run.
const metRunLines, metLineBytes = 32, 10

// metLines remembers which lines one scan met, for a second that runs the other way.
// They are kept in short runs, so that looking one up costs the same however many tie in time.
type metLines struct {
	hashes []uint64
	// firsts holds the first key of each run.
	firsts []line.Key
}

func hashOf(key line.Key) uint64 {
	id := key.ID.Bytes()
	return xxh3.HashSeed(id[:], uint64(key.Time))
}

// add takes keys in the order of the first scan.
func (m *metLines) add(key line.Key) {
	if len(m.hashes)%metRunLines == 0 {
		m.firsts = append(m.firsts, key)
	}
	m.hashes = append(m.hashes, hashOf(key))
}

// has takes keys in the order of the second scan, and forgets the runs that it has passed.
func (m *metLines) has(key line.Key, order merge.Order) bool {
	for run := len(m.firsts) - 1; run >= 0; run-- {
		if !order.Before(&m.firsts[run], &key) {
			return slices.Contains(m.hashes[run*metRunLines:], hashOf(key))
		}
		m.firsts, m.hashes = m.firsts[:run], m.hashes[:run*metRunLines]
	}
	return false
}

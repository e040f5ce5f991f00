package intake

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/rules"
)

// lots returns the hashes by which a piece's lines are sampled. They are drawn for the chunk as it came, and only if a rule asks.
// So a line that a sample has dropped has the same one when it meets the rules again, as a part of a smaller piece.
type lots func() []uint64

func lotsOf(records []line.Record) lots {
	return sync.OnceValue(func() []uint64 { return rules.Lots(records) })
}

// only returns the lots at some rising indexes, and without returns the others.
func (l lots) only(indexes []int) lots    { return l.where(indexes, true) }
func (l lots) without(indexes []int) lots { return l.where(indexes, false) }

func (l lots) where(indexes []int, listed bool) lots {
	return sync.OnceValue(func() (kept []uint64) {
		for i, lot := range l() {
			if _, found := slices.BinarySearch(indexes, i); found == listed {
				kept = append(kept, lot)
			}
		}
		return kept
	})
}

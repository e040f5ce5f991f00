package serve

import (
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
)

// secondRoundChance is about how often some shard stops too soon because of its share.
const secondRoundChance = 0.01

// share tells when a shard has given more of a page than chance could plausibly deal it. That needs no rate and no clock.
//
// Each batch falls on a shard at random. So of 500 lines from as many batches, one shard of three has 167, and
// seldom over 200. If they come twenty to a batch, it may have 330. The lines that a shard has given show which is the case.
// journal/searching/page-lines.md has the measurements.
type share struct {
	limit, shards float64
	// byBatch counts the lines that have been given. lines is the sum of those counts, and squares that of their squares.
	byBatch        map[line.BatchID]int
	lines, squares int
}

func (s *share) add(batch line.BatchID) {
	if s.byBatch == nil {
		s.byBatch = make(map[line.BatchID]int, int(s.limit/s.shards))
	}
	earlier := s.byBatch[batch]
	s.byBatch[batch] = earlier + 1
	s.lines, s.squares = s.lines+1, s.squares+2*earlier+1
}

// exceeded applies Chernoff's bound to clumps of the size that the lines so far have come in.
func (s *share) exceeded() bool {
	const slack = 6 // The bound is about so many times the true chance.
	given, mean := float64(s.lines), s.limit/s.shards
	if given <= mean || given >= s.limit {
		return given >= s.limit
	}
	rest, clump := s.limit-given, float64(s.squares)/given
	surprise := (given*math.Log(given/mean) + rest*math.Log(rest/(s.limit-mean))) / clump
	return surprise > math.Log(s.shards/(slack*secondRoundChance))
}

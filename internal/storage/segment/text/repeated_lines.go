package text

import (
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// RepeatedLines says where the lines are that many strings of several lines repeat, such as the frames of stack traces.
//
// Each is a string of the text itself, and has postings of strings that have it. A phrase that is found
// in a repeated line is in all of those, so they need not be read. The postings may leave any string out. Only versions 2 and 3 have them.
type RepeatedLines struct {
	// First is the number of the first repeated line in the text.
	First int
	// Offsets has the offset of each repeated line's postings, and then the end of the last.
	Offsets packed.Array
}

// Walk encodes or decodes the description of the repeated lines.
func (r *RepeatedLines) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &r.First)
	pb.Struct(c, 2, &r.Offsets)
}

// addByRepeatedLines makes sure of some candidates that have a line which the leaf matches, and reports whether it has.
// It tests the repeated lines that are among the candidates, unless that is a good part of what testing all of those costs.
func (c *Cursor) addByRepeatedLines(found Candidates, leaf *query.Node, testing cost) (added bool) {
	r := &c.store.RepeatedLines
	end := min(r.First+r.Offsets.Len-1, c.store.Len)
	if end <= r.First || cost(found.Set[r.First/64:].Count())*costOfBlock >= testing {
		return false
	}
	offsets := r.Offsets.Open(c.file)
	defer offsets.Close()
	for number := found.Set.Next(r.First, end); number < end; number = found.Set.Next(number+1, end) {
		if leaf.MatchMetered(c.Get(number), c.file.Meter) {
			start := offsets.Get(number - r.First)
			c.AddTo(found.Sure, Postings{offset: int64(start), size: int(offsets.Get(number-r.First+1) - start)})
			added = true
		}
	}
	return added
}

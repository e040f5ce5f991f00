package deletion

import (
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Concerning returns the bytes of a record that deletes the same lines of some batches as r, and lists no others.
// It returns nil if r deletes none of them. It needs no key, and r is no volume.
func (r *Record) Concerning(batches []*line.Batch) []byte {
	var keys []line.Key
	inScope := false
	for _, b := range batches {
		inScope = inScope || r.scope.Overlaps(b.MinTime, b.MaxTime)
		for _, index := range (Set{r}).Of(b) {
			keys = append(keys, line.Key{Time: b.MinTime, ID: line.ID{Batch: b.ID, Index: index}})
		}
	}
	if !inScope && len(keys) == 0 {
		return nil
	}
	header := r.data
	if len(r.offsets) > 0 {
		header = r.data[:r.offsets[0]]
	}
	return appendLines(slices.Clone(header), keys)
}

// OfTombstones returns a record that deletes nothing, and says that there may be tombstones up to a time.
// Nodes look for tombstones only once their cluster has some record.
func OfTombstones(latest int64) *Record {
	scope := Scope{From: math.MinInt64, To: min(latest, math.MaxInt64-1) + 1}
	r, _ := Decode(append(scope.header(), 0)) // A header and an empty query are a whole record.
	return r
}

// IsOfTombstones reports whether the record is from OfTombstones.
func (r *Record) IsOfTombstones() bool { return r.volume == nil && r.lines == 0 && r.scope.Before == 0 }

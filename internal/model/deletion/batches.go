package deletion

import (
	"iter"

	"github.com/shardlight/shardlight/internal/model/line"
)

// BatchIDs yields the batches that the record has lines of.
func (r *Record) BatchIDs() iter.Seq[line.BatchID] {
	return func(yield func(line.BatchID) bool) {
		for _, offset := range r.offsets {
			if !yield(line.BatchID(r.data[offset:])) {
				return
			}
		}
	}
}

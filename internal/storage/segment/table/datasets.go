package table

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Share sums up a table's batches of one dataset.
type Share struct {
	Dataset line.Dataset
	Lines   int64
	// TextBytes is about its part of the table's.
	TextBytes              int64
	MinArrival, MaxArrival int64
}

// Shares has one Share for each of a table's datasets, in order of number. Treat it as immutable.
type Shares []Share

func (s Shares) find(d line.Dataset) (at int, found bool) {
	return slices.BinarySearchFunc(s, d, func(share Share, d line.Dataset) int { return cmp.Compare(share.Dataset, d) })
}

// Add adds to a dataset's share, in place.
func (s Shares) Add(more Share) Shares {
	at, found := s.find(more.Dataset)
	if !found {
		return slices.Insert(s, at, more)
	}
	share := &s[at]
	share.Lines, share.TextBytes = share.Lines+more.Lines, share.TextBytes+more.TextBytes
	share.MinArrival, share.MaxArrival = min(share.MinArrival, more.MinArrival), max(share.MaxArrival, more.MaxArrival)
	return s
}

// ForInfo returns a copy for Info.Datasets.
func (s Shares) ForInfo() Shares {
	if len(s) == 0 || s[len(s)-1].Dataset == 0 {
		return nil
	}
	return slices.Clone(s)
}

// Shares yields the share of each dataset. A table of only the default one does not record its MinArrival, and gives its MaxArrival for that.
func (i *Info) Shares(yield func(Share) bool) {
	if i.Datasets == nil && i.Batches() > 0 {
		yield(Share{Lines: i.Lines, TextBytes: i.TextBytes, MinArrival: i.MaxArrival, MaxArrival: i.MaxArrival})
	}
	for _, share := range i.Datasets {
		if !yield(share) {
			return
		}
	}
}

// ReceiptLines returns how many of the Lines are receipts.
func (i *Info) ReceiptLines() int64 {
	if last := len(i.Datasets) - 1; last >= 0 && i.Datasets[last].Dataset == line.Receipts { // No number is higher.
		return i.Datasets[last].Lines
	}
	return 0
}

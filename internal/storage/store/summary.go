package store

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Two weeks of a busy shard are 3,000 segments, which no write, search or heartbeat
// should visit one by one. So a view sums up each groupFiles of its files. A look-up by time
// then visits some 50 summaries, and the files of one or two groups.
const groupFiles = 64

// summary sums up neighbouring files. Like a file's, its times are a few
// separate spans, so a host that is a year ahead does not make it cover that year.
type summary struct {
	// Its Datasets has the default one too, and their TextBytes are their parts of the files' sizes.
	segment.Info
	// firstToExpire is the least MaxArrival of any of the files.
	firstToExpire int64
	// firstKnown is the earliest arrival in the files that record theirs.
	firstKnown int64
	// mixed says that some file has other datasets than the default one, or has been trimmed between its batches.
	mixed bool
	// oldLines are in files of an earlier format.
	oldLines int64
}

func summarize(files []*file) *summary {
	sum := &summary{firstToExpire: math.MaxInt64, firstKnown: math.MaxInt64}
	for _, f := range files {
		sum.Lines += f.info.Lines
		sum.Bytes += f.bytes
		if f.source.Old() {
			sum.oldLines += f.info.Lines
		}
		sum.firstToExpire = min(sum.firstToExpire, f.info.MaxArrival)
		for share := range f.info.Shares {
			share.TextBytes = int64(float64(f.bytes) * weightOf(share, f.info))
			sum.Datasets = sum.Datasets.Add(share)
		}
		for _, share := range f.info.Datasets {
			sum.firstKnown = min(sum.firstKnown, share.MinArrival)
		}
		sum.firstKnown = min(sum.firstKnown, cmp.Or(f.info.MinArrival, math.MaxInt64))
		sum.mixed = sum.mixed || f.info.Datasets != nil || f.info.Gaps > 0
		for _, span := range f.info.Spans.All() {
			sum.Cover(span)
		}
	}
	return sum
}

// group returns the files that v.summaries[i] sums up.
func (v *view) group(i int) []*file {
	return v.files[i*groupFiles : min((i+1)*groupFiles, len(v.files))]
}

// summarizeGroups sets v.summaries. It reuses those of the view before, which may be nil, for groups that are unchanged.
func (v *view) summarizeGroups(before *view) {
	for i := 0; i*groupFiles < len(v.files); i++ {
		if before != nil && i < len(before.summaries) && slices.Equal(before.group(i), v.group(i)) {
			v.summaries = append(v.summaries, before.summaries[i])
		} else {
			v.summaries = append(v.summaries, summarize(v.group(i)))
		}
	}
}

// overlapping yields, from the last, the parts that may have lines with first <= time <= last.
func (x *Index) overlapping(first, last int64) iter.Seq[part] {
	return func(yield func(part) bool) {
		for i := x.parts() - 1; i >= 0; i-- {
			if i < len(x.view.files) && !x.view.summaries[i/groupFiles].Spans.Overlaps(first, last) {
				i -= i % groupFiles
				continue
			}
			p := x.part(i)
			if p.overlaps(first, last) && !yield(p) {
				return
			}
		}
	}
}

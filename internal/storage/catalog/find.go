package catalog

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A busy shard has 70,000 segments after 400 days, so neither a commit nor a narrow search looks at each.

// Find returns the segment of a name, or nil.
func (s *State) Find(name string) *Segment {
	if i := s.place(name); i >= 0 {
		return s.Segments[i]
	}
	return nil
}

// place returns that of a segment in the list, or -1.
func (s *State) place(name string) int {
	edition := editionOf(name)
	i, _ := slices.BinarySearchFunc(s.Segments, edition, func(s *Segment, edition uint64) int { return cmp.Compare(editionOf(s.Name), edition) })
	for ; i < len(s.Segments) && editionOf(s.Segments[i].Name) == edition; i++ {
		if s.Segments[i].Name == name {
			return i
		}
	}
	return -1
}

// group is some neighbours in the list of segments, with spans that cover all of theirs.
type group struct {
	segments []*Segment
	spans    table.Spans
}

// During yields, in their order, the segments that may have a line with first <= time <= last.
func (s *State) During(first, last int64) iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		groups := s.grouped()
		for i := range groups {
			if !groups[i].spans.Overlaps(first, last) {
				continue
			}
			for _, segment := range groups[i].segments {
				if segment.Overlaps(first, last) && !yield(segment) {
					return
				}
			}
		}
	}
}

func (s *State) grouped() (groups []group) {
	const segmentsPerGroup = 256
	if known := s.groups.Load(); known != nil {
		return *known
	}
	for segments := range slices.Chunk(s.Segments, segmentsPerGroup) {
		var all table.Info
		for _, segment := range segments {
			for _, span := range segment.Spans {
				all.Cover(span)
			}
		}
		groups = append(groups, group{segments, all.Spans})
	}
	s.groups.Store(new(groups))
	return groups
}

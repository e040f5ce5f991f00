package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/idindex"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// Index describes an index of the IDs in some segments. It is immutable, and no two list the same segment.
type Index struct {
	// Name is like a segment's. Each of its objects has that name, a dot and a number.
	Name string `json:"name"`
	// Segments are those that its entries number. Some may since have been removed.
	Segments []string `json:"segments"`
	Entries  int64    `json:"entries"`
	Bytes    int64    `json:"bytes"`
}

// Layout returns the index's.
func (x *Index) Layout() idindex.Layout {
	return idindex.Layout{Segments: len(x.Segments), Pages: int((x.Bytes + idindex.PageBytes - 1) / idindex.PageBytes)}
}

// Reservation lets a node take as long as it needs to upload an index. It ends when that index is added, or at the next Reservation.
type Reservation struct {
	Name string `json:"name"`
	Node string `json:"node"`
}

func (s *State) changeIndexes(next *State, c Change) {
	removed := func(x *Index) bool { return slices.Contains(c.RemoveIndexes, x.Name) }
	next.Indexes = append(slices.DeleteFunc(slices.Clone(s.Indexes), removed), c.AddIndexes...)
	link := func(segments []string, to *Index) {
		for _, name := range segments {
			next.edit(name, func(segment *Segment) { segment.index = to })
		}
	}
	for _, x := range s.Indexes {
		if removed(x) {
			link(x.Segments, nil)
		}
	}
	for _, x := range c.AddIndexes {
		link(x.Segments, x)
	}
	next.Reserved = cmp.Or(c.Reserve, s.Reserved)
	if slices.ContainsFunc(c.AddIndexes, func(x *Index) bool { return x.Name == next.Reserved.Name }) || slices.Contains(c.RemoveIndexes, next.Reserved.Name) {
		next.Reserved = Reservation{}
	}
}

// Index returns the one that lists the segment, or nil.
func (s *Segment) Index() *Index { return s.index }

// linkIndexes is for a state that has just been decoded.
func (s *State) linkIndexes() {
	for _, x := range s.Indexes {
		for _, name := range x.Segments {
			if segment := s.Find(name); segment != nil {
				segment.index = x
			}
		}
	}
}

func (f Files) indexes() string { return f.folder + "/indexes" }

func (f Files) partPath(name string, part int) string {
	return fmt.Sprintf("%s/%s.%d", f.indexes(), name, part)
}

// UploadPart stores one of an index's objects.
func (l *Log) UploadPart(ctx context.Context, name string, part int, data []byte) error {
	return l.upload(ctx, name, l.partPath(name, part), data)
}

// ReadPages returns up to so many of an index's pages, from the one numbered first. It stops at the end of an object.
func (f Files) ReadPages(ctx context.Context, x *Index, first, pages int) ([]byte, error) {
	inPart := first % idindex.PartPages
	length := min(int64(min(pages, idindex.PartPages-inPart))*idindex.PageBytes, x.Bytes-int64(first)*idindex.PageBytes)
	return f.store.Read(ctx, f.partPath(x.Name, first/idindex.PartPages), int64(inPart)*idindex.PageBytes, length)
}

// MissingIndexes returns the names of those that lack one of their objects. It may be wrong unless the edition is still the latest.
func (l *Log) MissingIndexes(ctx context.Context) (names []string, err error) {
	objects, err := l.store.List(ctx, l.indexes(), "")
	if err != nil {
		return nil, err
	}
	parts := map[string]int{}
	for _, object := range objects {
		name, _, _ := strings.Cut(object, ".")
		parts[name]++
	}
	for _, x := range l.Indexes {
		if parts[x.Name] < x.Layout().Parts() {
			names = append(names, x.Name)
		}
	}
	return names, nil
}

// SweepIndexes is Sweep, for the indexes alone.
func (l *Log) SweepIndexes(ctx context.Context) (undecided bool, err error) {
	objects, err := objstore.ListWithUnfinished(ctx, l.store, l.indexes())
	if err != nil {
		return false, err
	}
	wanted := map[string]bool{l.Reserved.Name: true}
	for _, x := range l.Indexes {
		wanted[x.Name] = true
	}
	var garbage []string
	for _, object := range objects {
		name, _, _ := strings.Cut(object, ".")
		if edition := editionOf(name); edition > l.Edition {
			undecided = true
		} else if edition != 0 && !wanted[name] {
			garbage = append(garbage, l.indexes()+"/"+object)
		}
	}
	return undecided, l.remove(ctx, garbage)
}

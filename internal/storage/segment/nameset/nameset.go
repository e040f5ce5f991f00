// Package nameset gathers the first few field names, in sorted order, from many sorted lists.
package nameset

import (
	"sort"
	"strings"

	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// MaxBytes bounds the names of a Set: 10,000 of the usual length fit.
const MaxBytes = 256 << 10

// Set keeps the first names in sorted order, in bounded memory.
//
// Names that come in ascending order are a list, which is merged with the set in one
// pass. Each name that is out of order starts another list, and so may cost a pass.
type Set struct {
	limit  int
	prefix string // folded

	// merged has the names of the earlier lists, and the current list has passed the first few of those.
	merged intern.List
	passed int
	// fresh has the current list's other names, and places has how many of merged sort before each.
	fresh  intern.List
	places []int
	spare  intern.List

	// adopted, unless nil, is the Set's names in place of all the above.
	adopted []string

	// Once truncated, the set has no name from end on, since that would follow a hole.
	truncated bool
	end       string
}

// New returns a Set of up to so many names, which start with the prefix in any letter case.
func New(limit int, prefix string) *Set { return &Set{limit: limit, prefix: query.Fold(prefix)} }

// Blank returns an empty Set with the same limit and prefix. It is safe to call while the Set is in use.
func (s *Set) Blank() *Set { return &Set{limit: s.limit, prefix: s.prefix} }

// Limit returns the most names that the Set keeps.
func (s *Set) Limit() int { return s.limit }

// HasPrefix reports whether the Set keeps only names with some prefix.
func (s *Set) HasPrefix() bool { return s.prefix != "" }

// Add copies a name into the set, if it belongs there. It returns false if no name that sorts after this one does.
func (s *Set) Add(name string) (wantsMore bool) {
	if s.adopted != nil {
		s.copyAdopted()
	}
	if s.passed < s.merged.Len() && s.merged.At(s.passed) == name {
		s.passed++
		return true
	}
	if s.truncated && name >= s.end {
		return false
	}
	if pushed.IsHidden(name) || s.prefix != "" && !strings.HasPrefix(query.Fold(name), s.prefix) {
		return true
	}
	if !s.continuesList(name) {
		s.endList()
	}
	if s.passTo(name) {
		return true
	}
	if s.passed+s.fresh.Len() >= s.limit || s.merged.Start(s.passed)+len(s.fresh.Text)+len(name) > MaxBytes {
		s.truncate(strings.Clone(name))
		return false
	}
	s.fresh.Append(name)
	s.places = append(s.places, s.passed)
	return true
}

func (s *Set) continuesList(name string) bool {
	return (s.passed == 0 || s.merged.At(s.passed-1) < name) && (s.fresh.Len() == 0 || s.fresh.At(s.fresh.Len()-1) < name)
}

// passTo passes the merged names up to and including this one, and reports whether it is among them.
func (s *Set) passTo(name string) (known bool) {
	const stepsBeforeBisecting = 8
	for steps := 0; s.passed < s.merged.Len(); steps++ {
		if steps == stepsBeforeBisecting {
			s.passed += sort.Search(s.merged.Len()-s.passed-1, func(i int) bool { return s.merged.At(s.passed+i) >= name })
		}
		order := strings.Compare(s.merged.At(s.passed), name)
		if order > 0 {
			return false
		}
		s.passed++
		if order == 0 {
			return true
		}
	}
	return false
}

// truncate leaves out the names from end on.
func (s *Set) truncate(end string) {
	s.endList()
	if !s.truncated || end < s.end {
		s.keep(sort.Search(s.merged.Len(), func(i int) bool { return s.merged.At(i) >= end }))
		s.truncated, s.end = true, end
	}
}

func (s *Set) keep(count int) {
	s.merged = intern.List{Text: s.merged.Text[:s.merged.Start(count)], Ends: s.merged.Ends[:count]}
}

// endList merges the fresh names with the others, and drops the names that are then past a limit.
func (s *Set) endList() {
	s.passed = 0
	if s.fresh.Len() == 0 {
		return
	}
	both, from := intern.List{Text: s.spare.Text[:0], Ends: s.spare.Ends[:0]}, 0
	for i, place := range s.places {
		appendRange(&both, &s.merged, from, place)
		both.Append(s.fresh.At(i))
		from = place
	}
	appendRange(&both, &s.merged, from, s.merged.Len())
	s.merged, s.spare = both, s.merged
	s.fresh, s.places = intern.List{Text: s.fresh.Text[:0], Ends: s.fresh.Ends[:0]}, s.places[:0]

	fitting := sort.Search(min(both.Len(), s.limit), func(i int) bool { return both.Ends[i] > MaxBytes })
	if fitting < both.Len() {
		s.truncated, s.end = true, strings.Clone(both.At(fitting))
		s.keep(fitting)
	}
}

// appendRange appends the strings with from <= number < to.
func appendRange(dst, src *intern.List, from, to int) {
	shift := uint32(len(dst.Text) - src.Start(from))
	dst.Text = append(dst.Text, src.Text[src.Start(from):src.Start(to)]...)
	for _, end := range src.Ends[from:to] {
		dst.Ends = append(dst.Ends, end+shift)
	}
}

// AddList adds the result of another Set. Nothing is known of what follows a truncated list.
func (s *Set) AddList(names []string, truncated bool) {
	if s.adopted != nil {
		s.copyAdopted()
	}
	for _, name := range names {
		if !s.Add(name) {
			return
		}
	}
	switch {
	case truncated && len(names) == 0:
		s.truncate("")
	case truncated:
		s.truncate(names[len(names)-1] + "\x00")
	}
}

// Adopt is AddList for the result of a Set with the same limit and prefix, which nobody will change. An empty Set copies it only if more is added.
func (s *Set) Adopt(names []string, truncated bool) {
	if len(names) == 0 || s.adopted != nil || s.truncated || s.merged.Len()+s.fresh.Len() > 0 {
		s.AddList(names, truncated)
		return
	}
	s.adopted, s.truncated = names, truncated
}

func (s *Set) copyAdopted() {
	bytes := 0
	for _, name := range s.adopted {
		bytes += len(name)
	}
	room := func() intern.List {
		return intern.List{Text: make([]byte, 0, bytes+bytes/4), Ends: make([]uint32, 0, len(s.adopted)*5/4)}
	}
	s.merged, s.spare = room(), room()
	for _, name := range s.adopted {
		s.merged.Append(name)
	}
	s.end, s.adopted = s.adopted[len(s.adopted)-1]+"\x00", nil
}

// List returns the names, which are never nil, and whether more follow them. The caller must not change them.
func (s *Set) List() (names []string, truncated bool) {
	if s.adopted != nil {
		return s.adopted, s.truncated
	}
	s.endList()
	own := intern.List{Text: append([]byte(nil), s.merged.Text...), Ends: s.merged.Ends}
	names = make([]string, own.Len())
	for i := range names {
		names[i] = own.At(i)
	}
	return names, s.truncated
}

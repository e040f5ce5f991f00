// Package catalog says which segments in an object store hold one shard's lines. docs/formats/archive.md has the objects.
//
// A shard has no leader, so the store settles who goes first. The catalog is a series of commits, numbered from 1,
// each made by creating its object. A replica that loses that race reads the winner's commit, and thinks again.
// In every version, a batch is unmasked in at most one segment that is not Damaged.
package catalog

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Segment describes one segment in the store. It is immutable.
type Segment struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
	// Spans cover the time of every line.
	Spans    []table.Span `json:"spans"`
	Shares   []Share      `json:"shares"`
	Diverted int          `json:"diverted,omitempty"`
	// Names is a hash of the names of its fields, or 0 if they are very many.
	Names uint64 `json:"names,omitempty"`
	// Owner is that of the cluster which first uploaded its batches.
	Owner uint64 `json:"owner,omitempty"`
	// Deletes is how many deletes its builder had applied.
	Deletes int `json:"deletes,omitempty"`
	// Masked lists the batches of which a later segment has a later copy.
	Masked []line.Pos `json:"masked,omitempty"`
	// Votes has, by a node's name, whether the segment equals that node's own copies. Its builder votes first.
	Votes map[string]bool `json:"votes"`
	// Cold means that replicas may lack its batches. It is then never dropped for being damaged.
	Cold bool `json:"cold,omitempty"`
	// Damaged marks a cold one that could once not be read. Any of its batches may be in another segment too.
	Damaged bool `json:"damaged,omitempty"`
	// Rebuilt marks one that took the place of a disputed segment.
	Rebuilt bool `json:"rebuilt,omitempty"`

	index *Index // or nil
}

// Share is one dataset's part of a segment, masked batches included.
type Share struct {
	Dataset    line.Dataset `json:"dataset"`
	Lines      int64        `json:"lines"`
	MinArrival int64        `json:"min_arrival"`
	MaxArrival int64        `json:"max_arrival"`
	// Of the Lines, so many are in Masked batches, and so many of the rest have been Erased.
	Masked int64 `json:"masked,omitempty"`
	Erased int64 `json:"erased,omitempty"`
}

// LinesArriving estimates how many lines, neither masked nor erased, have from <= arrival < to. It takes them to have arrived evenly.
func (s Share) LinesArriving(from, to int64) int64 {
	part := float64(max(0, min(to, s.MaxArrival+1)-max(from, s.MinArrival))) / float64(s.MaxArrival+1-s.MinArrival)
	return int64(math.Ceil(part * float64(s.Lines-s.Masked-s.Erased)))
}

// BatchSize is how many lines a batch has, and how many of those have been erased.
type BatchSize struct {
	Dataset line.Dataset `json:"dataset,omitempty"`
	Lines   int64        `json:"lines"`
	Erased  int64        `json:"erased,omitempty"`
}

// CountMasked is for a segment that is being made. It brings the Shares up to the masking of some batches.
func (s *Segment) CountMasked(batches ...BatchSize) {
	s.Shares = slices.Clone(s.Shares)
	for i := range s.Shares {
		for _, b := range batches {
			if share := &s.Shares[i]; share.Dataset == b.Dataset {
				share.Masked += b.Lines
				share.Erased = max(0, min(share.Erased-b.Erased, share.Lines-share.Masked))
			}
		}
	}
}

// Overlaps reports whether the segment may have a line with first <= time <= last.
func (s *Segment) Overlaps(first, last int64) bool {
	return slices.ContainsFunc(s.Spans, func(span table.Span) bool { return span.First <= last && first <= span.Last })
}

// MaskedLines returns how many of the Lines are in masked batches.
func (s *Segment) MaskedLines() (lines int64) {
	for _, share := range s.Shares {
		lines += share.Masked
	}
	return lines
}

// Lines returns the total of the Shares.
func (s *Segment) Lines() (lines int64) {
	for _, share := range s.Shares {
		lines += share.Lines
	}
	return lines
}

// LiveLines returns how many of the Lines are neither masked, erased nor receipts.
func (s *Segment) LiveLines() (lines int64) {
	for _, share := range s.Shares {
		if share.Dataset != line.Receipts {
			lines += share.Lines - share.Masked - share.Erased
		}
	}
	return lines
}

// ReceiptLines returns how many of the Lines are receipts that are not masked.
func (s *Segment) ReceiptLines() int64 {
	for _, share := range s.Shares {
		if share.Dataset == line.Receipts {
			return share.Lines - share.Masked
		}
	}
	return 0
}

// MaxTime returns the time of the segment's last line.
func (s *Segment) MaxTime() int64 {
	if len(s.Spans) == 0 {
		return math.MinInt64
	}
	return s.Spans[len(s.Spans)-1].Last
}

// IsCoveredBy reports whether every batch of the segment is surely cold.
func (s *Segment) IsCoveredBy(boundary *line.Boundary) bool {
	return !slices.ContainsFunc(s.Shares, func(share Share) bool { return max(share.MaxArrival, s.MaxTime()) >= boundary.Of(share.Dataset) })
}

// CountVotes counts the votes.
func (s *Segment) CountVotes() (equal, different int) {
	for _, vote := range s.Votes {
		if vote {
			equal++
		}
	}
	return equal, len(s.Votes) - equal
}

// Checked reports whether a second replica has found the segment equal to its own copies.
func (s *Segment) Checked() bool {
	equal, _ := s.CountVotes()
	return equal >= 2
}

// State is one version of a catalog. It is immutable, and the zero value is version 0.
type State struct {
	Version uint64 `json:"version"`
	// Nonce is that of the commit which made it. It stands for the whole history.
	Nonce string `json:"nonce,omitempty"`
	// Edition counts the commits that had neither Vote nor Cold. A segment is named after the only edition that can add it.
	Edition uint64 `json:"edition"`
	// Owner numbers the clusters that have had the archive. It never falls.
	Owner uint64 `json:"owner"`
	// Segments are in the order of their editions.
	Segments []*Segment  `json:"segments"`
	Indexes  []*Index    `json:"indexes,omitempty"`
	Reserved Reservation `json:"reserved,omitzero"`
	// groups is nil until During has been called.
	groups atomic.Pointer[[]group]
	// Erased lists the deletes whose lines are in no segment. Whoever adds a segment must have applied them all.
	Erased []deletion.ID `json:"erased,omitempty"`
	// Folded counts the IDs that have left Erased, since a volume there has taken them in.
	Folded int `json:"folded,omitempty"`
	// Losses counts the changes that had Lost. After each, the catalog may lack any batch that it had before.
	Losses uint64 `json:"losses,omitempty"`
	// SavedBefore, unless 0, is a time before which no line was saved that is still to be uploaded.
	SavedBefore int64 `json:"saved_before,omitempty"`
	// Gap is that of the latest recovery.
	Gap Gap `json:"gap,omitzero"`
	// Place is the URL at which the catalog was last used. The segments whose names
	// sort up to Unread were copied there, and have not been read since.
	Place  string `json:"place,omitempty"`
	Unread string `json:"unread,omitempty"`
}

// Gap is when the lines were saved that a recovery may lack, in Unix nanoseconds. From is 0 if it is not known.
type Gap struct {
	From  int64 `json:"from"`
	Until int64 `json:"until"`
}

// Change is what one commit does.
type Change struct {
	Add    []*Segment            `json:"add,omitempty"`
	Remove []string              `json:"remove,omitempty"`
	Mask   map[string][]line.Pos `json:"mask,omitempty"`
	// MaskSizes has, by segment, those of the batches in Mask.
	MaskSizes map[string][]BatchSize `json:"mask_sizes,omitempty"`
	Erased    []deletion.ID          `json:"erased,omitempty"`
	Folded    []deletion.ID          `json:"folded,omitempty"`
	Damaged   []string               `json:"damaged,omitempty"`
	// Lost says that those segments, or the removed ones, were missing or damaged.
	Lost       bool     `json:"lost,omitempty"`
	AddIndexes []*Index `json:"add_indexes,omitempty"`
	// RemoveIndexes may name the reservation too.
	RemoveIndexes []string    `json:"remove_indexes,omitempty"`
	Reserve       Reservation `json:"reserve,omitzero"`
	SavedBefore   int64       `json:"saved_before,omitempty"`
	// Recovered, unless 0, is the time of a recovery that begins.
	Recovered int64 `json:"recovered,omitempty"`
	// Place, unless it is empty, sets the State's, and its Unread.
	Place  string `json:"place,omitempty"`
	Unread string `json:"unread,omitempty"`
	// Cold or Vote, if it is set, is all that the change does.
	Cold []string `json:"cold,omitempty"`
	Vote *Vote    `json:"vote,omitempty"`
}

// Vote is one of a Segment's Votes.
type Vote struct {
	Segment string `json:"segment"`
	Node    string `json:"node"`
	Equal   bool   `json:"equal"`
}

// Erasures counts the IDs that have ever been added to Erased, so it tells two versions of that apart.
func (s *State) Erasures() int { return s.Folded + len(s.Erased) }

func (s *State) after(commit record) *State {
	c := commit.Change
	next := &State{Version: s.Version + 1, Nonce: commit.Nonce, Edition: s.Edition, Owner: commit.Owner, Erased: slices.Concat(s.Erased, c.Erased), Losses: s.Losses}
	next.Erased = slices.DeleteFunc(next.Erased, func(id deletion.ID) bool { return slices.Contains(c.Folded, id) })
	next.Folded = s.Erasures() + len(c.Erased) - len(next.Erased)
	next.SavedBefore, next.Gap = max(s.SavedBefore, c.SavedBefore), s.Gap
	next.Place, next.Unread = s.Place, s.Unread
	if c.Place != "" {
		next.Place, next.Unread = c.Place, c.Unread
	}
	if c.Lost {
		next.Losses++
		next.SavedBefore = 0
	}
	if c.Recovered != 0 {
		next.Gap = Gap{min(s.SavedBefore, c.Recovered), c.Recovered}
	}
	if c.Cold == nil && c.Vote == nil {
		next.Edition++
	}
	next.Segments = slices.Concat(s.Segments, c.Add)
	for _, name := range c.Cold {
		next.edit(name, func(segment *Segment) { segment.Cold = true })
	}
	for _, name := range c.Damaged {
		next.edit(name, func(segment *Segment) { segment.Cold, segment.Damaged = true, true })
	}
	for name, masked := range c.Mask {
		next.edit(name, func(segment *Segment) {
			segment.Masked = slices.Sorted(slices.Values(slices.Concat(segment.Masked, masked)))
			segment.CountMasked(c.MaskSizes[name]...)
		})
	}
	if c.Vote != nil {
		next.edit(c.Vote.Segment, func(segment *Segment) {
			segment.Votes = maps.Collect(maps.All(segment.Votes))
			segment.Votes[c.Vote.Node] = c.Vote.Equal
		})
	}
	if c.Remove != nil {
		removed := map[*Segment]bool{}
		for _, name := range c.Remove {
			removed[next.Find(name)] = true
		}
		next.Segments = slices.DeleteFunc(next.Segments, func(segment *Segment) bool { return removed[segment] })
	}
	s.changeIndexes(next, c)
	return next
}

// edit is for a version that is being made. It replaces a segment by a changed copy, if there is one of that name.
func (s *State) edit(name string, change func(*Segment)) {
	if i := s.place(name); i >= 0 {
		s.Segments[i] = new(*s.Segments[i])
		change(s.Segments[i])
	}
}

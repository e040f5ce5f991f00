// Package settings holds what operators have set: retentions, rates, revoked tokens and the like.
//
// Each setting is a named entry with a revision, and a removed one leaves a tombstone. Merge
// keeps each entry's highest revision, in whatever order sets meet. So a member that
// has seen a change never loses it, and a control that has lost its state gets it back from any such member:
//
//	control, from an old disk   datasets/default 14d at 5   rates/fleet 5MB/s at 3
//	a node                      datasets/default 30d at 7   rates/fleet removed at 6   revoked/a1 at 4
//	merged                      datasets/default 30d at 7   rates/fleet removed at 6   revoked/a1 at 4
//
// Entries merge one by one, so one that names another must allow for its absence.
//
// To add a kind of setting, copy rates.go. Storage, replication, recovery, `admin settings`
// and `admin apply` need nothing more.
package settings

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Revision orders the changes of an entry. It follows the clock, and not a count, since
// two controls that have each lost their state would count to the same number.
type Revision struct {
	// Era rises when a change is made by a clock that is behind the last change's. So a
	// clock that was once far ahead does not leave the later changes without an order.
	// It also rises with a new controller's first change.
	Era uint64
	At  int64 // Unix nanoseconds
}

// Compare returns -1, 0 or 1, as r is before, equal to or after other.
func (r Revision) Compare(other Revision) int {
	return cmp.Or(cmp.Compare(r.Era, other.Era), cmp.Compare(r.At, other.At))
}

// Walk implements pb.Walker.
func (r *Revision) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &r.Era)
	pb.Int(c, 2, &r.At)
}

func (r Revision) next(now int64) Revision {
	if now <= r.At {
		r.Era++
	}
	return Revision{Era: r.Era, At: now}
}

// Entry is one setting. A Kind makes entries.
type Entry struct {
	Kind string
	// Name is empty only in the tombstone of a whole kind, which removes its entries of lower revisions.
	Name     string
	Revision Revision
	// Value is JSON, or empty in a tombstone.
	Value []byte

	// decoded is Value in its kind's type, if this program knows the kind.
	decoded any
}

func (e *Entry) removed() bool { return len(e.Value) == 0 }

// Walk implements pb.Walker.
func (e *Entry) Walk(c *pb.Codec) {
	pb.String(c, 1, &e.Kind)
	pb.String(c, 2, &e.Name)
	pb.Uint(c, 3, &e.Revision.Era)
	pb.Int(c, 4, &e.Revision.At)
	pb.Bytes(c, 5, &e.Value)
	if k := kindNamed(e.Kind); c.Decoding() && k != nil && !e.removed() {
		var err error
		e.Value = bytes.Clone(e.Value) // It outlives the message.
		e.decoded, err = k.decode(e.Value)
		if err != nil {
			c.Fail()
		}
	}
}

func compareNames(a, b Entry) int {
	return cmp.Or(strings.Compare(a.Kind, b.Kind), strings.Compare(a.Name, b.Name))
}

// Set is all the settings, as of some moment. It is immutable, and the zero value is empty.
type Set struct {
	entries []Entry // by kind and name
	sum     uint64
}

// Of returns the set of the entries with the highest revisions.
func Of(entries ...Entry) Set {
	entries = slices.Clone(entries)
	// The values break a tie, so that every member picks the same entry.
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(compareNames(a, b), b.Revision.Compare(a.Revision), bytes.Compare(b.Value, a.Value))
	})
	entries = slices.CompactFunc(entries, func(a, b Entry) bool { return compareNames(a, b) == 0 })

	var s Set
	var cleared Entry
	for _, e := range entries {
		if e.Name == "" {
			cleared = e
		}
		if e.Kind != cleared.Kind || e.Revision.Compare(cleared.Revision) >= 0 {
			s.entries = append(s.entries, e)
		}
	}
	if len(s.entries) > 0 {
		s.sum = xxh3.Hash(pb.Append(nil, &s))
	}
	return s
}

// Merge returns what two sets know between them.
func Merge(a, b Set) Set {
	if a.Equal(b) || b.IsEmpty() {
		return a
	}
	if a.IsEmpty() { // as in most deltas of a map
		return b
	}
	return Of(slices.Concat(a.entries, b.entries)...)
}

// Walk implements pb.Walker.
func (s *Set) Walk(c *pb.Codec) {
	pb.Structs(c, 1, &s.entries)
	if c.Decoding() {
		*s = Of(s.entries...)
	}
}

// Sum is a hash of every entry and revision. That of the empty set is 0.
func (s Set) Sum() uint64 { return s.sum }

// Equal reports whether two sets have the same entries, at the same revisions.
func (s Set) Equal(other Set) bool { return s.sum == other.sum }

// IsEmpty reports whether the set has no entry, and no tombstone.
func (s Set) IsEmpty() bool { return len(s.entries) == 0 }

// Latest returns the highest revision in the set.
func (s Set) Latest() (latest Revision) {
	for _, e := range s.entries {
		if e.Revision.Compare(latest) > 0 {
			latest = e.Revision
		}
	}
	return latest
}

// Since returns the entries whose revisions are above the given one.
func (s Set) Since(revision Revision) Set {
	var later []Entry
	for _, e := range s.entries {
		if e.Revision.Compare(revision) > 0 {
			later = append(later, e)
		}
	}
	return Of(later...)
}

// With returns the set after one change, whose entries all get a revision above any in s.
// That includes those whose values stay, so that they outrank any change that s has missed. now is in Unix nanoseconds.
func (s Set) With(now int64, change ...Entry) Set {
	return s.at(s.Latest().next(now), change)
}

func (s Set) at(revision Revision, change []Entry) Set {
	entries := slices.Concat(change, s.entries)
	for i := range change {
		entries[i].Revision = revision
	}
	return Of(entries...)
}

// find returns a tombstone if there is no such entry.
func (s Set) find(kind, name string) Entry {
	missing := Entry{Kind: kind, Name: name}
	if i, found := slices.BinarySearchFunc(s.entries, missing, compareNames); found {
		return s.entries[i]
	}
	return missing
}

// ofKind includes tombstones.
func (s Set) ofKind(kind string) []Entry {
	first, _ := slices.BinarySearchFunc(s.entries, Entry{Kind: kind}, compareNames)
	end := first
	for end < len(s.entries) && s.entries[end].Kind == kind {
		end++
	}
	return s.entries[first:end]
}

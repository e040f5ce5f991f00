package normal

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// Survey is what a record's fields offer.
type Survey struct {
	Stamp stamp.Stamp
	// Disputed says that a keyed request with no sent_at and no zone would give the record another of its times.
	Disputed bool
	// at holds, for each kind, 1 more than the index of the field that serves.
	at   [kinds]int
	rank [kinds]uint8

	bytes int // of all names and values
	times int // how many fields have a name for the time
	// badTime is set if a field whose name outranks the chosen time's holds something that is no time.
	badTime bool
	repeats bool // a name is repeated, or empty
	// synonyms is set if several fields name the host, or the service.
	synonyms bool
}

// HasTime reports whether a field holds a usable time, which is then in Stamp.
func (s *Survey) HasTime() bool { return s.at[timeKind] > 0 }

// HasMessage reports whether a field can serve as the message.
func (s *Survey) HasMessage() bool { return s.at[messageKind] > 0 }

// hasBase reports whether a field serves under one of baseNames.
func (s *Survey) hasBase(kind uint8) bool { return s.at[kind] > 0 && role{kind, s.rank[kind]}.isBase() }

// serving returns the open record's field of a kind, which it must have.
func (b *Builder) serving(s *Survey, kind int) *line.Field { return &b.fields[b.open+s.at[kind]-1] }

// Message returns the message of the open record, in which s has found one.
func (b *Builder) Message(s *Survey) string { return b.serving(s, messageKind).Value }

// IsCounted reports whether the open record's time, which s has found, is a count that may be a duration.
func (b *Builder) IsCounted(s *Survey) bool { return text.MayBeQuantity(b.serving(s, timeKind).Value) }

// IsPlainDate reports whether the open record's time is a member named "date", which is as often a due date.
func (b *Builder) IsPlainDate(s *Survey) bool { return b.serving(s, timeKind).Name == "date" }

// Survey says what the open record will offer once it is unwrapped, reading
// times in the given context. It changes the listing, so it is for callers that
// Discard the record, and not for decoders.
func (b *Builder) Survey(clock stamp.Context) (s Survey) {
	b.clock = clock
	b.survey(&s)
	if b.reshape(&s) {
		b.survey(&s)
	}
	if s.times > 1 && clock.Written != 0 {
		keyed := s
		b.clock = stamp.Context{}
		b.chooseTime(&keyed, 0)
		b.clock = clock
		b.chooseTime(&s, clock.Written)
		s.Disputed = keyed.at[timeKind] != s.at[timeKind]
	} else {
		b.chooseTime(&s, clock.Near)
	}
	return s
}

// survey finds, for each kind, the open record's field with the best name.
func (b *Builder) survey(s *Survey) {
	*s = Survey{}
	var seen [len(roleSlots) / 64]uint64 // a filter on names, so that most need no search for repeats
	fields, bytes := b.fields[b.open:], 0
	for i := range fields {
		f := &fields[i]
		bytes += len(f.Name) + len(f.Value)
		slot, _, _ := findSlot(f.Name)
		slot %= uint(len(roleSlots))
		if f.Name == "" || seen[slot/64]&(1<<(slot%64)) != 0 {
			s.repeats = s.repeats || f.Name == "" || i > unpack.FewFields || indexOf(fields[:i], f.Name) >= 0
		}
		seen[slot/64] |= 1 << (slot % 64)

		r := roleSlots[slot].role
		if r.kind == timeKind {
			s.times++
		}
		if r.kind == ordinary {
			continue
		}
		if s.at[r.kind] > 0 {
			s.synonyms = s.synonyms || r.kind == hostKind || r.kind == serviceKind
			if s.rank[r.kind] <= r.rank {
				continue
			}
		}
		if r.kind == timeKind && !b.readTime(f.Value, &s.Stamp) {
			s.badTime = true
			continue
		}
		s.at[r.kind], s.rank[r.kind] = i+1, r.rank
	}
	s.bytes = bytes
}

// Has reports whether the open record, which s has surveyed, has the named field.
// For a plain name such as "level" or "host", another name for the same thing counts.
func (b *Builder) Has(s *Survey, name string) bool {
	switch want := roleOf(name); {
	case want.kind == ordinary || want.kind >= shapeKind || want.rank > 0:
		return indexOf(b.fields[b.open:], name) >= 0
	case want.kind == timeKind:
		return s.times > 0
	default:
		return s.at[want.kind] > 0
	}
}

func indexOf(fields []line.Field, name string) int {
	for i := range fields {
		if fields[i].Name == name {
			return i
		}
	}
	return -1
}

// value returns the open record's first field of that name.
func (b *Builder) value(name string) (value string, ok bool) {
	i := indexOf(b.fields[b.open:], name)
	if i < 0 {
		return "", false
	}
	return b.fields[b.open+i].Value, true
}

// hasAny reports whether the open record has a field with one of the names.
func (b *Builder) hasAny(names ...string) bool {
	return slices.ContainsFunc(b.fields[b.open:], func(f line.Field) bool { return slices.Contains(names, f.Name) })
}

// hasUnder reports whether a name of the open record starts with prefix.
func (b *Builder) hasUnder(prefix string) bool {
	return slices.ContainsFunc(b.fields[b.open:], func(f line.Field) bool { return strings.HasPrefix(f.Name, prefix) })
}

// remove takes the fields with the given names out of the open record.
func (b *Builder) remove(names ...string) {
	kept := slices.DeleteFunc(b.fields[b.open:], func(f line.Field) bool { return slices.Contains(names, f.Name) })
	b.fields = b.fields[:b.open+len(kept)]
}

// take removes the open record's first field of that name, and returns its value. Any repeats of the name stay.
func (b *Builder) take(name string) (value string, ok bool) {
	i := indexOf(b.fields[b.open:], name)
	if i < 0 {
		return "", false
	}
	value = b.fields[b.open+i].Value
	b.fields = slices.Delete(b.fields, b.open+i, b.open+i+1)
	return value, true
}

// put adds a field, whatever the limits.
func (b *Builder) put(name, value string) {
	b.fields = append(b.fields, line.Field{Name: name, Value: value})
}

// Listed returns the open record's fields, which are valid until it next changes.
func (b *Builder) Listed() []line.Field { return b.fields[b.open:] }

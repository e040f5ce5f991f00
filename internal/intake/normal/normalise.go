package normal

import (
	"slices"
	"strconv"

	"github.com/shardlight/shardlight/internal/intake/stamp"
	"github.com/shardlight/shardlight/internal/line"
)

// Survey is what a record's fields offer.
type Survey struct {
	Stamp stamp.Stamp
	// at holds, for each kind, 1 more than the index of the field that serves.
	at   [kinds]int
	rank [kinds]uint8
	// doubtful says that a name may be repeated, empty or reserved.
	doubtful bool
}

// HasTime reports whether a field holds a usable time, which is then in Stamp.
func (s *Survey) HasTime() bool { return s.at[timeKind] > 0 }

// HasMessage reports whether a field can serve as the message.
func (s *Survey) HasMessage() bool { return s.at[messageKind] > 0 }

// Level returns the value of the field that serves as the open record's level, or "".
func (b *Builder) Level(s *Survey) string {
	if s.at[levelKind] == 0 {
		return ""
	}
	return b.fields[b.open+s.at[levelKind]-1].Value
}

// Survey looks over the open record's fields, reading times in the given context.
func (b *Builder) Survey(clock stamp.Context) (s Survey) {
	var seen [4]uint64 // a filter on names, so that most records need no search for repeats
	for i, f := range b.fields[b.open:] {
		hash := hashName(f.Name)
		s.doubtful = s.doubtful || f.Name == "" || seen[hash/64]&(1<<(hash%64)) != 0
		seen[hash/64] |= 1 << (hash % 64)

		r := roleWithHash(f.Name, hash)
		if r.kind == ordinary || s.at[r.kind] > 0 && s.rank[r.kind] <= r.rank {
			continue
		}
		if r.kind == timeKind {
			t, ok := clock.Parse(f.Value)
			if !ok {
				s.doubtful = true
				continue
			}
			s.Stamp = t
		}
		s.at[r.kind], s.rank[r.kind] = i+1, r.rank
	}
	return s
}

// Has reports whether the open record has the named field. For "level" and
// "host", another name for the same thing counts.
func (b *Builder) Has(name string) bool {
	want := roleOf(name)
	return slices.ContainsFunc(b.fields[b.open:], func(f line.Field) bool {
		return f.Name == name || want.kind != ordinary && want.rank == 0 && roleOf(f.Name).kind == want.kind
	})
}

// normalise turns the open fields into a record, and says if it has a time.
func (b *Builder) normalise() (line.Record, bool) {
	s := b.Survey(b.clock)
	value := func(kind int) string { return b.fields[b.open+s.at[kind]-1].Value }
	record := line.Record{Time: b.time, Message: b.message}

	// Other names for the level and host stay, so that searches by them work too.
	if s.at[levelKind] > 0 {
		sent := value(levelKind)
		if usual := UsualLevel(sent); s.rank[levelKind] > 0 {
			b.fields = append(b.fields, line.Field{Name: "level", Value: usual})
		} else if usual != sent {
			b.fields[b.open+s.at[levelKind]-1].Value = usual
			b.fields = append(b.fields, line.Field{Name: LevelOriginal, Value: sent})
			s.doubtful = true
		}
	}
	if s.at[hostKind] > 0 && s.rank[hostKind] > 0 {
		b.fields = append(b.fields, line.Field{Name: "host", Value: value(hostKind)})
	}

	// The fields that become the time and the message are used up.
	timeAt, messageAt := s.at[timeKind], s.at[messageKind]
	if timeAt > 0 && b.hasTime && b.time != s.Stamp.Nanos {
		timeAt, s.doubtful = 0, true
	} else if timeAt > 0 {
		record.Time = s.Stamp.Nanos
	}
	if messageAt > 0 && b.hasMessage {
		messageAt, s.doubtful = 0, true
	} else if messageAt > 0 {
		record.Message = value(messageKind)
	}
	kept := b.open
	for i, f := range b.fields[b.open:] {
		if i+1 != timeAt && i+1 != messageAt {
			b.fields[kept] = f
			kept++
		}
	}
	b.fields = b.fields[:kept]

	if s.doubtful {
		b.fields = b.fields[:b.open+len(b.makeUnique(b.fields[b.open:]))]
	}
	record.Fields = slices.Clip(b.fields[b.open:])
	timed := b.hasTime || timeAt > 0
	if !timed || s.Stamp.NoYear {
		b.borrowed = true
	}
	return record, timed
}

// makeUnique renames reserved names, drops a field that repeats the first of
// its name exactly, and numbers the other repeats: a, a_2, a_3.
func (b *Builder) makeUnique(fields []line.Field) []line.Field {
	for i := range fields {
		switch fields[i].Name {
		case "":
			fields[i].Name = "_"
		case "time":
			fields[i].Name = TimeOriginal
		case "message":
			fields[i].Name = MessageOriginal
		}
	}
	kept := fields[:0]
	find := func(name string) int {
		return slices.IndexFunc(kept, func(f line.Field) bool { return f.Name == name })
	}
	many := len(fields) > 32
	if many {
		if b.names == nil {
			b.names = make(map[string]int)
		}
		defer clear(b.names)
		find = func(name string) int { return b.names[name] - 1 }
	}
	number := 1 // shared by all names, which keeps the work linear
	for _, f := range fields {
		first := find(f.Name)
		if first >= 0 && kept[first].Value == f.Value {
			continue
		}
		for name := f.Name; first >= 0; first = find(f.Name) {
			number++
			f.Name = name + "_" + strconv.Itoa(number)
		}
		if kept = append(kept, f); many {
			b.names[f.Name] = len(kept)
		}
	}
	return kept
}

package normal

import (
	"slices"
	"strconv"

	"github.com/shardlight/shardlight/internal/model/line"
)

// This file is the base rules, which decide where a keyed request is cut into
// chunks and batches. A batch's ID comes from the request's bytes and the
// batch's number. If a retry were cut elsewhere, the lines between the two cuts
// would be lost, or stored twice. So nothing here may change, whatever becomes
// of the rules that give the stored record. testdata/cuts.txt in package intake
// holds it to that.

// measure is the open record as the base rules give it.
type measure struct {
	size, fields int
	time         int64
	timed        bool
	// long is the whole record, if it has to be cut into parts.
	long *line.Record
}

// departs reports whether a record must not take the ID that it would have had
// under the base rules: a store finds a batch by its times, and a part must hold
// the same stretch of its line.
func (m *measure) departs(record *line.Record, size int, timed bool) bool {
	switch {
	case timed != m.timed, timed && record.Time != m.time:
		return true
	case m.long == nil:
		return size > line.MaxLineBytes
	}
	return record.Message != m.long.Message || !slices.Equal(record.Fields, m.long.Fields)
}

// measure fills in m for the open record, and leaves the record as it is.
func (b *Builder) measure(s *Survey, m *measure) {
	fields := b.fields[b.open:]
	m.time, m.timed = b.time, b.hasTime
	message, unique := b.message, !s.repeats

	// The fields that become the time and the message are used up.
	timeAt, nanos, messageAt := -1, s.Stamp.Nanos, -1
	switch {
	case s.times == 1 && s.hasBase(timeKind) && isCommonTime(b.serving(s, timeKind).Value):
		timeAt = s.at[timeKind] - 1
	case s.times > 0:
		timeAt, nanos = b.baseTime()
	}
	if timeAt >= 0 && (!b.hasTime || b.time == nanos) {
		m.time, m.timed = nanos, true
		unique = unique && s.times == 1
	} else {
		timeAt, unique = -1, unique && s.times == 0
	}
	if s.hasBase(messageKind) && !b.hasMessage {
		messageAt = s.at[messageKind] - 1
		message = fields[messageAt].Value
	} else {
		unique = unique && !s.hasBase(messageKind)
	}

	var added [2]line.Field
	adds, levelAt, level := added[:0], -1, ""
	if s.hasBase(levelKind) {
		sent := fields[s.at[levelKind]-1].Value
		level, _ = baseLevel(sent)
		if s.rank[levelKind] > 0 {
			adds = append(adds, line.Field{Name: "level", Value: level})
		} else if level != sent {
			adds, levelAt, unique = append(adds, line.Field{Name: LevelOriginal, Value: sent}), s.at[levelKind]-1, false
		}
	}
	if s.hasBase(hostKind) && s.rank[hostKind] > 0 {
		adds = append(adds, line.Field{Name: "host", Value: fields[s.at[hostKind]-1].Value})
	}

	// Nearly every record can be measured without being built.
	if unique {
		m.size, m.fields = len(message)+s.bytes, len(fields)+len(adds)
		for _, f := range adds {
			m.size += fieldSize(f)
		}
		for _, at := range [...]int{timeAt, messageAt} {
			if at >= 0 {
				m.size, m.fields = m.size-fieldSize(fields[at]), m.fields-1
			}
		}
		if m.size <= line.MaxLineBytes {
			return
		}
	}
	b.scratch = b.scratch[:0]
	for i, f := range fields {
		if i == levelAt {
			f.Value = level
		}
		if i != timeAt && i != messageAt {
			b.scratch = append(b.scratch, f)
		}
	}
	b.scratch = append(b.scratch, adds...)
	record := line.Record{Message: message, Fields: b.numberRepeats(b.scratch)}
	m.size, m.fields = record.Size(), len(record.Fields)
	if m.size > line.MaxLineBytes {
		m.long = new(record)
	}
}

// baseTime returns the index and the value of the open record's time, or -1.
func (b *Builder) baseTime() (at int, nanos int64) {
	at, best := -1, uint8(len(baseNames[timeKind]))
	for i, f := range b.fields[b.open:] {
		r := roleOf(f.Name)
		if r.kind != timeKind || r.rank >= best {
			continue
		}
		if t, ok := b.clock.ParseBase(f.Value); ok {
			at, nanos, best = i, t.Nanos, r.rank
		}
	}
	return at, nanos
}

// isCommonTime reports whether a time is spelled as 2027-01-05T10:00:00.123Z,
// which any rules read alike, so that it need not be read twice.
func isCommonTime(text string) bool {
	n := len(text)
	return n >= 20 && text[4] == '-' && text[10] == 'T' && text[13] == ':' && text[16] == ':' && text[n-1] == 'Z' &&
		(n == 20 || text[19] == '.' && text[n-2]-'0' < 10)
}

// baseLevel returns a level's usual word, and whether it is a known spelling.
func baseLevel(level string) (usual string, known bool) {
	if isUsualLevel(level) {
		return level, true
	}
	var lower [len("informational")]byte
	if len(level) > len(lower) {
		return level, false
	}
	for i, c := range []byte(level) {
		if c-'A' < 26 {
			c += 'a' - 'A'
		}
		lower[i] = c
	}
	switch string(lower[:len(level)]) {
	case "trace", "debug", "info", "warn", "error", "fatal":
		return level, true
	case "10", "trc", "finer", "finest", "verbose", "silly":
		return "trace", true
	case "7", "20", "dbg", "dbug", "fine":
		return "debug", true
	case "5", "6", "30", "inf", "information", "informational", "notice":
		return "info", true
	case "4", "40", "wrn", "warning":
		return "warn", true
	case "3", "50", "err", "eror", "erro", "severe":
		return "error", true
	case "0", "1", "2", "60", "ftl", "crit", "critical", "alert", "emerg", "emergency", "panic", "dpanic":
		return "fatal", true
	}
	return level, false
}

// isUsualLevel is a short cut for the commonest levels.
func isUsualLevel(level string) bool {
	switch level {
	case "debug", "info", "warn", "error", "DEBUG", "INFO", "WARN", "ERROR":
		return true
	}
	return false
}

// renameReserved renames the fields whose names no stored field may have.
func renameReserved(fields []line.Field) {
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
}

// numberRepeats renames reserved names, drops a field that repeats the first
// of its name exactly, and numbers the other repeats: a, a_2, a_3.
func (b *Builder) numberRepeats(fields []line.Field) []line.Field {
	renameReserved(fields)
	seen := &b.names
	seen.Reset(fields)
	defer seen.Reset(nil)
	number := 1 // shared by all names, which keeps the work linear
	for _, f := range fields {
		first := seen.Find(f.Name)
		if first >= 0 && seen.Fields[first].Value == f.Value {
			continue
		}
		for name := f.Name; first >= 0; first = seen.Find(f.Name) {
			number++
			f.Name = name + "_" + strconv.Itoa(number)
		}
		seen.Add(f)
	}
	return seen.Fields
}

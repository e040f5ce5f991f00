// Package normal turns what any sender said into records, by one set of rules.
//
// A protocol's decoder only lists names and values. This package picks the
// time, message, level and host among them, makes names unique, gives a time
// to lines that lack one, and cuts long lines into parts. It never drops a
// line or a value.
//
// The records are a pure function of the input and the Options. A keyed retry
// is recognised by its input alone, so a change to these rules must keep the
// number, order and times of the records that any input gives.
package normal

import (
	"errors"
	"sync"

	"github.com/shardlight/shardlight/internal/intake/scan"
	"github.com/shardlight/shardlight/internal/intake/stamp"
	"github.com/shardlight/shardlight/internal/line"
)

// Limits on one line's structure. What lies beyond them is kept as text.
const (
	MaxFields    = 1000
	MaxDepth     = 32
	MaxNameBytes = 1024
)

// The fields that this package adds.
const (
	TimeOriginal    = "time_original"    // a "time" that did not become the timestamp
	MessageOriginal = "message_original" // a "message" that did not become the message
	LevelOriginal   = "level_original"   // a "level" before it was rewritten
	LinePart        = "line_part"        // "2/5" on the second of five parts of a long line
	ExtraFields     = "extra_fields"     // name=value lines, for fields beyond the limits
)

var (
	// ErrNoTime means that no line had a usable time, and Options.Clock.Near was not set.
	ErrNoTime = errors.New("no line has a usable time")
	// ErrExpands means that the records would be out of all proportion to the
	// input, as when a thousand shared labels apply to a million empty lines.
	ErrExpands = errors.New("the request expands to too many fields: send fewer lines at a time")
)

// Options are the settings that affect records.
type Options struct {
	// Clock gives times their missing zone or year. Clock.Near is also the
	// time of every line when none has its own.
	Clock stamp.Context
	// InputBytes is the size of the input, which sets the size of a chunk.
	InputBytes int
}

// Builder collects one record at a time: Add and Set calls, then End. The
// strings given to it must stay valid until Run returns. The zero value can
// take fields and be Surveyed, but only Run's can End a record.
type Builder struct {
	// Arena holds the strings that a decoder has to compose.
	Arena scan.Arena

	fields     []line.Field // of the chunk's records, then of the open one
	open       int          // where the open record's fields start
	extra      []byte       // the open record's ExtraFields
	time       int64
	message    string
	hasTime    bool
	hasMessage bool

	clock stamp.Context
	names map[string]int // scratch for makeUnique
	err   error
	chunks
}

var builders = sync.Pool{New: func() any { return new(Builder) }}

// AddIfSet is Add, unless the value is empty.
func (b *Builder) AddIfSet(name, value string) {
	if value != "" {
		b.Add(name, value)
	}
}

// Add gives the open record a field. When names repeat, the first keeps the name.
func (b *Builder) Add(name, value string) {
	if len(b.fields)-b.open < MaxFields && len(name) <= MaxNameBytes {
		b.fields = append(b.fields, line.Field{Name: name, Value: value})
		return
	}
	b.addExtra(name, value)
}

func (b *Builder) addExtra(name, value string) {
	if roleOf(name).kind != ordinary && len(b.fields)-b.open < MaxFields+kinds {
		b.fields = append(b.fields, line.Field{Name: name, Value: value})
		return
	}
	if len(b.extra) > 2*b.inputBytes+line.MaxLineBytes {
		b.err = ErrExpands
		return
	}
	b.extra = append(append(append(append(b.extra, name...), '='), value...), '\n')
}

// AddAll adds fields that several records share.
func (b *Builder) AddAll(fields []line.Field) {
	for _, f := range fields {
		b.Add(f.Name, f.Value)
	}
}

// Take moves the fields added so far out of the open record, onto dst.
func (b *Builder) Take(dst []line.Field) []line.Field {
	b.closeExtra()
	dst = append(dst, b.fields[b.open:]...)
	b.Discard()
	return dst
}

func (b *Builder) closeExtra() {
	if len(b.extra) > 0 {
		b.fields = append(b.fields, line.Field{Name: ExtraFields, Value: scan.String(b.extra)})
		b.extra = nil
	}
}

// Discard forgets the open record.
func (b *Builder) Discard() {
	b.fields, b.extra = b.fields[:b.open], nil
	b.hasTime, b.hasMessage, b.message = false, false, ""
}

// SetTime gives the open record a time that outranks any among its fields.
func (b *Builder) SetTime(nanos int64) { b.time, b.hasTime = nanos, true }

// SetMessage gives the open record a message that outranks any among its fields.
func (b *Builder) SetMessage(text string) { b.message, b.hasMessage = text, true }

// Clock returns the context in which times are read.
func (b *Builder) Clock() stamp.Context { return b.clock }

// Stopped reports that further records would be thrown away.
func (b *Builder) Stopped() bool { return b.err != nil }

// End closes the open record.
func (b *Builder) End() {
	if b.err != nil {
		b.Discard()
		return
	}
	b.closeExtra()
	record, timed := b.normalise()
	b.open = len(b.fields)
	b.Discard()
	b.lines++
	if size := record.Size(); size <= line.MaxLineBytes {
		b.push(record, size, timed)
		return
	}
	b.pushParts(record, timed)
}

// Package normal turns what any sender said into records, by one set of rules.
//
// A protocol's decoder only lists names and values. This package unwraps the
// record, picks its time, message, level and host, reads its text body, makes
// names unique, gives a time to lines that lack one, and cuts long lines into
// parts. It never drops a line or a value.
//
// A keyed retry may reach a later release, and must be cut into the same
// batches there. So what a decoder lists for an HTTP request never changes, and
// the cut is measured on that listing (see base.go). Every other rule runs
// after the measure, and is free to change.
package normal

import (
	"errors"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// Limits on one line's structure. What lies beyond them is kept as text.
const (
	MaxFields    = 1000
	MaxDepth     = unpack.MaxDepth
	MaxNameBytes = unpack.MaxNameBytes

	// spareFields is room past MaxFields for the time, message, level and host.
	spareFields = 5
	// maxSpilled bounds the fields past MaxFields among which fit may choose.
	maxSpilled = 20 * MaxFields
)

// The fields that this package adds.
const (
	TimeOriginal    = "time_original"      // a "time" that did not become the timestamp
	MessageOriginal = "message_original"   // a "message" that did not become the message
	LevelOriginal   = unpack.LevelOriginal // a "level" before it was rewritten
	LinePart        = line.PartField       // "2/5" on the second of five parts of a long line
	ExtraFields     = unpack.ExtraFields   // name=value lines, for fields beyond the limits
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
	// Keyed, if set, reports whether another release may get a retry of the
	// input. Once it has returned false, it must go on doing so. It decides
	// where chunks and batches are cut, and how long Clock.Rough holds.
	Keyed func() bool
	// Guesses, if set, receives the number of readings of a time, level or host that had a rival and no support.
	Guesses *int
	// DecodeOTLP, if set, reads a JSON line that is a whole OTLP export request.
	DecodeOTLP func(b *Builder, text string) error
	// Arrival, if set, stands in for a missing Clock.Near, only to pass over times that lie far ahead while other lines have sound ones.
	Arrival int64
	// Header, if set, is a field that the caller will add to the lines that lack it. It displaces what their content has under its name.
	Header line.Field
}

// Builder collects one record at a time: Add and Set calls, then End. The
// strings given to it must stay valid until Run returns. The zero value can
// take fields and be Surveyed, but only Run's can End a record.
type Builder struct {
	// Arena holds the strings that a decoder has to compose.
	Arena scan.Arena

	fields []line.Field // of the chunk's records, then of the open one
	open   int          // where the open record's fields start
	draft
	amendments
	late

	clock      stamp.Context
	decodeOTLP func(*Builder, string) error
	lastSecond lastSecond
	reader     text.Reader
	marks      scan.Specials  // of the JSON that is being flattened
	names      unpack.Names   // scratch for finding repeated names
	scratch    []line.Field   // the open record as the base rules give it
	unlisted   *line.Unlisted // nil if the open record has all of its line's fields
	err        error
	neighbours
	chunks
}

// draft is what is known of the open record, beside its fields.
type draft struct {
	time       int64
	message    string
	hasTime    bool
	hasMessage bool

	observed int64 // when a collector first saw the line, or 0
	// timeObserved is set if time only says when a collector saw the line.
	timeObserved bool
	timeName     string   // the field in which the protocol puts the line's time
	arrays       []string // the values that NoteArray has kept
	severity     string   // the level that OpenTelemetry's severity number gives
	// listedText says that the message is JSON whose members are fields already.
	listedText bool
	// exported says that the record has been through these rules before.
	exported bool
	// origin has the fields that say where the line came from. It has no spare room unless it is the draft's own.
	origin []line.Field
	// originUnlisted says that those are not among the record's fields yet.
	originUnlisted bool
	ownLevel       provisionalLevel
	// surroundings is nil unless the message is a piece of a line.
	surroundings *Surroundings
}

var builders = sync.Pool{New: func() any { return new(Builder) }}

// AddIfSet is Add, unless the value is empty.
func (b *Builder) AddIfSet(name, value string) {
	if value != "" {
		b.Add(name, value)
	}
}

// Add gives the open record a field. A name that repeats has several values.
func (b *Builder) Add(name, value string) {
	if len(b.fields)-b.open < MaxFields && len(name) <= MaxNameBytes {
		b.fields = append(b.fields, line.Field{Name: name, Value: value})
		return
	}
	b.addExtra(name, value)
}

func (b *Builder) addExtra(name, value string) {
	if roleOf(name).isBase() && len(b.fields)-b.open < MaxFields+spareFields {
		b.fields = append(b.fields, line.Field{Name: name, Value: value})
		return
	}
	if len(b.extra) > 2*b.inputBytes+line.MaxLineBytes {
		b.err = ErrExpands
		return
	}
	b.extra = appendExtra(b.extra, name, value)
	b.unlist(line.Field{Name: name, Value: value})
	if len(b.spilled) <= maxSpilled {
		b.spilled, b.amended = append(b.spilled, line.Field{Name: name, Value: value}), true
	}
}

func appendExtra(extra []byte, name, value string) []byte {
	return append(append(append(append(extra, name...), '='), value...), '\n')
}

// Shared is fields that several records have, such as a stream's labels.
type Shared struct {
	fields []line.Field
	texts  []decodedField
	// NamesMessage says that one of the fields has a name that a message may have.
	NamesMessage bool
}

// Clear empties s.
func (s *Shared) Clear() { *s = Shared{fields: s.fields[:0], texts: s.texts[:0]} }

// Take moves the fields added so far out of the open record, in place of those of s.
func (b *Builder) Take(s *Shared) {
	b.closeExtra()
	s.fields = append(s.fields[:0], b.fields[b.open:]...)
	s.texts = append(s.texts[:0], b.texts...)
	s.NamesMessage = slices.ContainsFunc(s.fields, func(f line.Field) bool { return roleOf(f.Name).kind == messageKind })
	b.Discard()
}

// SettleMessage gives the open record its message from the fields so far, so that no later one can serve.
func (b *Builder) SettleMessage() {
	if b.hasMessage {
		return
	}
	b.Regroup() // the base rules let a later field serve
	b.amend()
	b.fit()
	var s Survey
	b.survey(&s)
	message := ""
	if s.HasMessage() {
		message, _ = b.take(b.serving(&s, messageKind).Name)
	}
	b.SetMessage(message)
}

// AddAll adds fields that several records share.
func (b *Builder) AddAll(s *Shared) {
	start := len(b.fields) - b.open
	for _, f := range s.fields {
		b.Add(f.Name, f.Value)
	}
	for _, t := range s.texts {
		t.at += start
		if t.at < MaxFields {
			b.texts, b.amended = append(b.texts, t), true
		}
	}
}

func (b *Builder) closeExtra() {
	if len(b.extra) > 0 {
		b.fields = append(b.fields, line.Field{Name: ExtraFields, Value: scan.String(b.extra)})
		b.extra = nil
	}
}

// Discard forgets the open record.
func (b *Builder) Discard() {
	b.fields = b.fields[:b.open]
	b.draft, b.unlisted, b.reader.Clipped = draft{}, nil, ""
	if b.amended {
		b.amendments = amendments{}
	}
}

// SetTime gives the open record a time that outranks any among its fields.
func (b *Builder) SetTime(nanos int64) { b.time, b.hasTime, b.timeObserved = nanos, true, false }

// SetObservedTime says when a collector saw the line. That serves unless
// SetTime, the fields added so far, or the text body give a time.
func (b *Builder) SetObservedTime(nanos int64) {
	b.observed = nanos
	if b.hasTime {
		return
	}
	at, _ := b.baseTime()
	if at < 0 {
		b.time, b.hasTime, b.timeObserved = nanos, true, true
	}
}

// SetTimeName names the field in which the protocol puts a line's time. It
// outranks the other fields that hold one.
func (b *Builder) SetTimeName(name string) { b.timeName = name }

// SetMessage gives the open record a text body, which outranks any message
// among its fields.
func (b *Builder) SetMessage(body string) { b.message, b.hasMessage, b.listedText = body, true, false }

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
	keyed := b.keyed != nil && b.keyed()
	b.clock.Rough = b.clock.Rough && keyed
	var s Survey
	b.survey(&s)
	var base measure
	if keyed {
		b.measure(&s, &base)
	}
	if b.reshape(&s) {
		b.survey(&s)
	}
	if b.claimOrigin(&s) {
		b.survey(&s)
	}
	b.normalise(&s)
	size, late := len(b.message)+sizeOf(b.fields[b.open:]), b.hasLate()
	if late && size > maxLateBytes {
		b.addLate(size)
		size, late = len(b.message)+sizeOf(b.fields[b.open:]), false
	}
	record, timed := line.Record{Time: b.time, Message: b.message, Fields: slices.Clip(b.fields[b.open:])}, b.hasTime
	fields := len(record.Fields)
	if keyed && base.departs(&record, size, timed) {
		b.departed = true
		b.dismissedTime = b.dismissedTime || base.timed && !timed
	}
	if late {
		b.addLate(size)
		record.Fields = slices.Clip(b.fields[b.open:])
	}
	if b.reader.Clipped != "" {
		b.unlistPairs()
	}
	around := b.surroundings
	b.part.Unlisted = b.unlisted
	b.open = len(b.fields)
	b.Discard()
	b.lines++

	if around != nil && size <= line.MaxLineBytes {
		b.part.Of = b.surrounded(inOnePart(record), around)
	}
	switch {
	case size > line.MaxLineBytes:
		b.pushParts(record, timed, around)
	case keyed:
		b.push(&record, base.size, base.fields, timed)
	default:
		b.push(&record, size, fields, timed)
	}
}

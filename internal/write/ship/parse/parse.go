// Package parse turns the text of log files into the ingest API's JSON lines.
//
// It does what needs the whole file: it finds where each event ends, takes off
// a container runtime's wrapping, and gives every line a complete time, so the
// gateway's clock and zone never matter. Each line is recognised by package
// text, with the lines of the same shape, since real files mix formats. The gateway reads the level and
// the fields inside a message, as it does for every sender.
package parse

import (
	"cmp"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

const (
	// MaxLineBytes is the longest line that is read whole. A longer one is sent
	// in numbered pieces. Escaped, one still fits in a request.
	MaxLineBytes = 8 << 20
	// maxJoinedBytes ends an event that seems to have no end.
	maxJoinedBytes = 1 << 20
	// lookAhead is how many lines are searched for a file's first time.
	lookAhead = 200
)

// Flush says how much more to expect after the data.
type Flush int

const (
	// More may follow at once, so a last line that could grow into a trace waits.
	More Flush = iota
	// Quiet means that the writer has paused. Only a line with no end waits.
	Quiet
	// End means that nothing follows.
	End
)

// Carry is what one call leaves for the next on the same file.
type Carry struct {
	// Time is the last time seen, which lines without one take. It may be 0.
	Time int64 `json:"time,omitempty"`
	// TimeRead is when Time was read, or else when this run first had it, in Unix nanoseconds.
	TimeRead int64 `json:"-"`
	// Piece counts the pieces sent of a line beyond MaxLineBytes.
	Piece int `json:"piece,omitempty"`
	// PieceFields is a JSON object of the fields that each of them gets.
	PieceFields string `json:"piece_fields,omitempty"`
	// PieceAround is what the next of them is sent with, from the text before it.
	PieceAround normal.Surroundings `json:"piece_around,omitzero"`
	// Cut, if not 0, counts the unread bytes up to and including one whose line may not be as it was written.
	Cut int `json:"cut,omitempty"`
	// Order is the order of day, month and year that the file's dates have shown.
	Order stamp.Order `json:"date_order,omitempty"`
	// Columns is the file's last "#Fields:" directive, without that word.
	Columns string `json:"columns,omitempty"`
	// AfterRecord says that the last line was a JSON object, so a "]" may close an array of them.
	AfterRecord bool `json:"after_record,omitempty"`
	// InList says that the text so far ends inside an indented document whose records are read one by one.
	InList bool `json:"in_list,omitempty"`
	// InData says that those are a printed value, whose times are not when they were logged.
	InData bool `json:"in_data,omitempty"`
	// afterUnread says that the last line showed a time that could not be read.
	afterUnread bool
	// afterLogger says that the last line with a time was no bare object.
	afterLogger bool
	// layouts holds the votes of the file's lines, among them those in the first voted bytes of the unread text.
	layouts *text.Layouts
	voted   int
	// meaning is what a zone such as CST has meant in the file.
	meaning stamp.Meaning
}

// TimeAge is how long no line has had a time of its own.
func (c *Carry) TimeAge() time.Duration {
	if c.TimeRead == 0 {
		return 0
	}
	return time.Since(time.Unix(0, c.TimeRead))
}

// Input is some unread text of one file.
type Input struct {
	Data  string
	Flush Flush
	// Fields are added to each line, unless their value is empty.
	Fields []line.Field
	// Modified is when the text was last written to, and Now the present.
	Modified, Now time.Time
	// Since, if set and not 0, is when the text was not yet in its file, in Unix nanoseconds. A line that is older shows it to be a copy, and makes this 0.
	Since *int64
	Carry *Carry
	// Piped says that the caller does not use OpenCutsLast, so an unfinished line holds back all that follows it.
	Piped bool
	// Torn says that the text may have been cut off, so that a last line with no end is perhaps only a part.
	Torn bool
}

// Counts are the lines of the last call whose time or bounds may be wrong.
type Counts struct {
	// Untimed counts those that took Input.Now.
	Untimed int
	// Unzoned counts those whose time names a zone that several places use, and so was read in Zone.
	Unzoned int
	// Guessed counts those whose time has two readings, with nothing to decide between them.
	Guessed int
	// Unread counts those that took another line's time, in a run of lines that show times which could not be read.
	Unread int
	// Split counts those that are a frame of a container's stack trace, and yet start an event.
	Split int
	// Lists counts those that are a wrapped list of objects with times, which was not taken for records.
	Lists int
}

// Parser holds settings and scratch space.
type Parser struct {
	// Zone is the zone of times that name none.
	Zone *time.Location
	// Join keeps the lines of an event, such as a stack trace, together as one.
	Join bool
	// TimeField names the field that holds a record's time, and TimeLayout says
	// how times are spelled. Lines that they do not fit are read as usual.
	TimeField  string
	TimeLayout *stamp.Layout
	// HostNamed says that the user chose the host among Input.Fields. Otherwise it serves only lines that name none.
	HostNamed bool
	// Records names the members, besides "Records", whose lists are records.
	Records []string

	Counts
	// LastTime is the time of the last line that had one of its own.
	LastTime int64
	// AwaitsCut says that the last call met a container's line whose rest is still to come.
	AwaitsCut bool

	in          Input
	clock       stamp.Context
	columns     string // Carry.Columns, as of the event being gathered
	reader      text.Reader
	builder     normal.Builder
	records     []string // scratch
	lastNewline int      // in Input.Data, or -1
	regrouping
	added []string // Input.Fields, as JSON members
	// addsMessage says that the gateway would take one of them for a missing message.
	addsMessage bool
	joined      []byte
	// innerEvent is the event behind a prefix, and innerHead and innerNext its lines.
	innerEvent           event
	innerHead, innerNext entry
	// looked is set once this call has searched for a first timestamp.
	looked           bool
	lookedForOrder   bool
	lookedForMeaning bool
	// voted is the end of the last line that has voted, and peeking says that lines are being read ahead.
	voted      int
	peeking    bool
	second     int64 // the last that was written, as secondText
	secondText []byte
	out        []byte
	lines      int
}

// entry is one line, unwrapped and recognised.
type entry struct {
	text       string // a JSON object, or else the message
	written    string // the line as it stands, inside any envelope
	message    string // that of an object, if the object has no time
	json       bool
	bare       bool // it is an object with no message
	stamp      stamp.Stamp
	timed      bool
	overruled  bool // the time is not the one that the gateway would pick
	disputed   bool // the gateway, which does not know when the file was written, would pick another of the record's times
	leveled    bool // it is a record with a level
	inSentence bool // the time may only be mentioned, so no other event takes it
	request    bool // it has no time or level, and is the record of an HTTP request
	guessed    bool // the time has another reading
	wantsVotes bool // as in text.Line
	piece      int
	afterPiece string // as in normal.Surroundings
	cut        bool   // it may be a part of a line, or hold parts of two
	start      text.Start
	level      string // of a plain line
	source     string // the container's name before the line
	prefix
	// prefixed is set if source is surely a container's name.
	prefixed  bool
	row       bool         // a row or a directive of a W3C log, which is always one line
	fields    []line.Field // what the gateway cannot read from the text
	container envelope
	has       uint64 // which of Input.Fields the line has already
}

// Append appends JSON lines to out until it has limit bytes or the input runs
// out. It returns how much of the input it used, and how many lines it made.
func (p *Parser) Append(out []byte, limit int, in Input) (_ []byte, used, lines int) {
	if len(in.Data) >= MaxLineBytes {
		in.Flush = max(in.Flush, Quiet)
	}
	p.begin(out, in)
	done := p.progressAt(0)
	head, next := new(entry), new(entry)
	end, ok := p.read(0, head)
	for start := 0; ok && done.bytes < limit; {
		var after int
		end, after, ok = p.gather(head, start, end, next)
		if after < 0 {
			break
		}
		head.cut = head.cut || p.isCut(head, start, end)
		p.emit(head, end)
		if !p.insideRegrouped(end) {
			done, p.lastStop = p.progressAt(end), end
		}
		start, end, head, next = end, after, next, head
	}
	out, *in.Carry, p.Counts = p.out[:done.bytes], done.carry, done.Counts
	in.Carry.voted, in.Carry.meaning = max(0, p.voted-done.used), p.clock.Meaning
	in.Carry.passCut(in.Data[:min(done.used, len(in.Data))])
	p.in, p.out, p.regrouping = Input{}, nil, regrouping{}
	return out, min(done.used, len(in.Data)), done.lines
}

func (p *Parser) begin(out []byte, in Input) {
	p.in, p.out, p.lines, p.Counts = in, out, 0, Counts{}
	if in.Carry.layouts == nil {
		in.Carry.layouts = new(text.Layouts)
	}
	in.Carry.layouts.Fade(2 * lookAhead)
	p.voted, p.lookedForMeaning = min(in.Carry.voted, len(in.Data)), false
	in.Carry.TimeRead = cmp.Or(in.Carry.TimeRead, in.Now.UnixNano())
	p.looked, p.lookedForOrder, p.AwaitsCut = false, false, false
	p.lastNewline = strings.LastIndexByte(in.Data, '\n')
	p.columns, p.reader.Layout = in.Carry.Columns, p.TimeLayout
	p.reader.SkipLateLevel = p.TimeLayout == nil && !hasField(in.Fields, "level")
	p.clock = stamp.Context{
		Zone: p.Zone, Previous: in.Carry.Time, Order: in.Carry.Order, Written: in.Modified.UnixNano(), Meaning: in.Carry.meaning,
		// A time with no year is in the year before the file was last written.
		Near: in.Modified.Add(-180 * 24 * time.Hour).UnixNano(),
	}
	if in.Since != nil {
		p.clock.Since = *in.Since
	}
	p.builder.Arena.Reset()
	p.added = p.added[:0]
	for _, f := range in.Fields {
		p.added = append(p.added, p.builder.Arena.Keep(appendMember(p.builder.Arena.Room(0), f.Name, f.Value)))
		p.builder.AddIfSet(f.Name, f.Value)
	}
	survey := p.builder.Survey(p.clock)
	p.addsMessage = survey.HasMessage()
	p.builder.Discard()
}

// progress is a point at which a call can stop.
type progress struct {
	used, bytes, lines int
	Counts
	carry Carry
}

func (p *Parser) progressAt(used int) progress {
	return progress{used, len(p.out), p.lines, p.Counts, *p.in.Carry}
}

// read recognises the line at an offset, and returns its end. It returns false
// if there is no whole line there yet.
func (p *Parser) read(at int, e *entry) (end int, ok bool) {
	*e = entry{fields: e.fields[:0]}
	raw, end, ok := p.physical(at)
	if !ok && at == 0 && len(p.in.Data) >= MaxLineBytes || at == 0 && end > MaxLineBytes+1 {
		e.text, e.afterPiece = normal.CutPiece(p.in.Data[:MaxLineBytes])
		e.piece = p.in.Carry.Piece + 1
		p.recognisePlain(e, p.reader.ReadHead(e.text, p.clock, &p.builder.Arena))
		return len(e.text), true
	}
	if !ok || end-at > MaxLineBytes+1 {
		return at, false
	}
	e.text = raw
	if at == 0 && p.in.Carry.Piece > 0 {
		e.piece = p.in.Carry.Piece + 1
		return end, true
	}
	end, ok = p.unwrap(e, at, end)
	if !ok {
		return at, false
	}
	p.recogniseInFile(e, at, end)
	if e.stamp.Ambiguous && p.learnOrder(end) || e.wantsVotes && p.gatherVotes(end) || e.stamp.UnreadZone && e.stamp.Meaning == 0 && p.learnMeaning(end) {
		return p.read(at, e)
	}
	e.inSentence = p.isInSentence(e)
	return end, true
}

// physical returns the text up to the next newline. A writer that keeps its
// place in a truncated file leaves zeros before its text, which are dropped.
func (p *Parser) physical(at int) (text string, end int, ok bool) {
	text = p.in.Data[at:]
	n := -1
	if at <= p.lastNewline {
		n = strings.IndexByte(text, '\n')
	} else if p.in.Flush == End || len(p.in.Data)-p.lastNewline > MaxLineBytes {
		n = strings.IndexAny(text, "\r\n") // No newline is coming, so carriage returns end the lines.
	}
	ok = n >= 0
	if ok {
		text = text[:n]
	}
	end = at + len(text)
	if ok {
		end++
	} else if text == "" || p.in.Flush != End && strings.TrimLeft(text, "\x00") != "" {
		return "", at, false
	}
	return withoutPadding(text), end, true
}

// withoutPadding returns what a line says, given what stands before its newline.
func withoutPadding(text string) string {
	for text != "" && text[0] == 0 {
		text = text[1:]
	}
	return normal.TrimLine(strings.TrimSuffix(text, "\r"))
}

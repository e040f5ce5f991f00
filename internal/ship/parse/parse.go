// Package parse turns the text of log files into the ingest API's JSON lines.
//
// Each line is recognised by itself, since real files mix formats: a container
// runtime's wrapping, then JSON, logfmt or plain text. Every line that comes
// out has a complete time, so the gateway's clock and zone never matter.
package parse

import (
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/intake/normal"
	"github.com/shardlight/shardlight/internal/intake/scan"
	"github.com/shardlight/shardlight/internal/intake/stamp"
	"github.com/shardlight/shardlight/internal/line"
)

const (
	// MaxLineBytes is the longest line that is read whole. A longer one is sent
	// in numbered pieces. Escaped, one still fits in a request.
	MaxLineBytes = 8 << 20
	// maxJoinedBytes ends a stack trace that seems to have no end.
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
	// Piece counts the pieces sent of a line beyond MaxLineBytes.
	Piece int `json:"piece,omitempty"`
}

// Input is some unread text of one file.
type Input struct {
	Data  string
	Flush Flush
	// Fields are added to each line that lacks them, unless their value is empty.
	Fields []line.Field
	// Modified is when the text was last written to, and Now the present.
	Modified, Now time.Time
	Carry         *Carry
}

// Parser holds settings and scratch space.
type Parser struct {
	// Zone is the zone of times that name none.
	Zone *time.Location
	// Join keeps a stack trace together, as one line.
	Join bool

	in      Input
	clock   stamp.Context
	builder normal.Builder
	added   []string // Input.Fields, as JSON members
	joined  []byte
	object  []byte // a logfmt line, as JSON
	looked  bool   // for a first time, in this call
	out     []byte
	lines   int
}

// entry is one line, unwrapped and recognised.
type entry struct {
	text      string // a JSON object, or else the message
	json      bool
	stamp     stamp.Stamp
	timed     bool
	piece     int
	fields    [4]line.Field // what was read from a plain line; empty names are unused
	container envelope
	has       uint64 // which of Input.Fields a JSON line has already
}

// Append appends JSON lines to out until it has limit bytes or the input runs
// out. It returns how much of the input it used, and how many lines it made.
func (p *Parser) Append(out []byte, limit int, in Input) (_ []byte, used, lines int) {
	if len(in.Data) >= MaxLineBytes {
		in.Flush = max(in.Flush, Quiet)
	}
	p.in, p.out, p.lines, p.looked = in, out, 0, false
	// A time with no year is in the year before the file was last written.
	p.clock = stamp.Context{Zone: p.Zone, Near: in.Modified.Add(-180 * 24 * time.Hour).UnixNano()}
	p.builder.Arena.Reset()
	p.added = p.added[:0]
	for _, f := range in.Fields {
		p.added = append(p.added, p.builder.Arena.Keep(appendMember(p.builder.Arena.Room(0), f.Name, f.Value)))
	}

	head, next := new(entry), new(entry)
	end, ok := p.read(0, head)
	for ok && len(p.out) < limit {
		var after int
		if end, after, ok = p.gather(head, used, end, next); after < 0 {
			break
		}
		p.emit(head, end)
		used, end, head, next = end, after, next, head
	}
	p.in, out, p.out = Input{}, p.out, nil
	return out, used, p.lines
}

// gather joins to head, which lies between start and end, the lines that
// continue it. It returns head's new end, and reads the following entry into
// next, which ends at after. If after is negative, head has to wait for more.
func (p *Parser) gather(head *entry, start, end int, next *entry) (_, after int, ok bool) {
	if head.piece > 0 {
		return end, end, false // how to read what follows depends on the Carry that it leaves
	}
	after, ok = p.read(end, next)
	if !p.Join || head.json || normal.Blank(head.text) {
		return end, after, ok
	}
	trace, blanks, grown := newTrace(head), 0, false
	for ; ok && end-start < maxJoinedBytes; after, ok = p.read(after, next) {
		if normal.Blank(next.text) && after-end < maxJoinedBytes {
			blanks++
			continue
		}
		if next.json || next.timed || next.container.stream != head.container.stream || !trace.takes(next.text, blanks) {
			break
		}
		if !grown {
			p.joined, grown = append(p.joined[:0], head.text...), true
		}
		for range blanks + 1 {
			p.joined = append(p.joined, '\n')
		}
		p.joined, end, blanks = append(p.joined, next.text...), after, 0
	}
	if !ok && p.in.Flush == More {
		return end, -1, false
	}
	if grown {
		head.text = scan.String(p.joined)
		if trace.document && p.recogniseJSON(head) {
			head.text = strings.ReplaceAll(head.text, "\n", " ")
		}
	}
	return end, after, ok
}

// read recognises the line at an offset, and returns its end. It returns false
// if there is no whole line there yet.
func (p *Parser) read(at int, e *entry) (end int, ok bool) {
	*e = entry{}
	text, end, ok := p.physical(at)
	if !ok && at == 0 && len(p.in.Data) >= MaxLineBytes || at == 0 && end > MaxLineBytes+1 {
		text, _ = normal.Cut(p.in.Data, MaxLineBytes-1)
		e.text, e.piece = text, p.in.Carry.Piece+1
		p.recogniseText(e)
		return len(text), true
	}
	if !ok || end-at > MaxLineBytes+1 {
		return at, false
	}
	if e.text = text; at == 0 && p.in.Carry.Piece > 0 {
		e.piece = p.in.Carry.Piece + 1
		return end, true
	}
	if end, ok = p.unwrap(e, at, end); !ok {
		return at, false
	}
	if !p.recogniseJSON(e) && !p.recogniseLogfmt(e) && !p.recogniseCompose(e) {
		p.recogniseText(e)
	}
	return end, true
}

// physical returns the text up to the next newline. A writer that keeps its
// place in a truncated file leaves zeros before its text, which are dropped.
func (p *Parser) physical(at int) (text string, end int, ok bool) {
	text, _, ok = strings.Cut(p.in.Data[at:], "\n")
	if end = at + len(text); ok {
		end++
	} else if text == "" || p.in.Flush != End && strings.TrimLeft(text, "\x00") != "" {
		return "", at, false
	}
	for text != "" && text[0] == 0 {
		text = text[1:]
	}
	return normal.TrimLine(text), end, true
}

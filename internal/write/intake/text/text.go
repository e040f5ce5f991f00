// Package text is the one line parser. It finds what a body of text says about
// itself: its time, its level, and the fields inside it. Ship and every
// protocol of the gateway use it, so a line means the same by every route.
//
// A line is a head, then prose, and then perhaps a record:
//
//	web-1 | 2027-01-05 10:00:00 ERROR charge failed order=77 user=ann
//	source  time                level prose         record
//
// Each part may be missing. The record is logfmt, a JSON object, or the request
// of an access log. This package only finds names and values. Package normal
// decides which member of a record is its time, message or level.
package text

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

const (
	// headBytes is how far into a line its time and level may lie.
	headBytes = 200
	// maxPairs bounds the logfmt pairs that are read from one line.
	maxPairs = 500
)

// Line is what was found in a body. Its strings point into the body or the arena.
type Line struct {
	// Level is the level in the head, as it was written, or "".
	Level string
	// Stamp is the time in the head, if Timed.
	Stamp stamp.Stamp
	Timed bool
	// Fields are the source's names, and then the pairs or the request's parts.
	Fields []line.Field
	// Object is the text of a JSON object, which may turn out not to be sound.
	Object string
	// Payload says that the Object follows the line's own time or clock, and a level or some words. See HasRecordTime.
	Payload bool
	// Whole says that Body is only the Object, or only logfmt pairs.
	Whole bool
	// Aside is text beside the record, for ReadAside: what follows leading pairs, or a request before an Object.
	Aside string
	// Request has the parts of a request before an Object, and Status is its status, or "".
	Request []line.Field
	Status  string
	// InProse are those of an Aside's Fields that stand alone in a sentence, as in "opened with severity=critical today".
	InProse []line.Field

	// Source is the name before a " | " or in "[pod/…] ", which may be a container's.
	Source string
	// SourceFields is how many of Fields say where the line came from.
	SourceFields int
	// Body is the text after a container's name, without its colours.
	Body string
	// Start says how plainly the line begins an event.
	Start Start
	// If Timed, Body has the time from TimeAt to TimeEnd, then any program's tag, and from MessageAt the rest.
	TimeAt, TimeEnd, MessageAt uint16

	// Counted says that Stamp was written as a count that MayBeQuantity.
	Counted bool
	// GuessedTime says that the time has another reading, and nothing decides between them.
	GuessedTime bool
	// WantsVotes says that the line is ambiguous, and that few lines of its layout have been read.
	WantsVotes bool
	// GuessedHost says that a reader with other Evidence might not find the same host.
	GuessedHost bool
}

// Start grades the signs that a line begins an event.
type Start uint8

const (
	// Headless lines have neither a time nor a leading level.
	Headless Start = iota
	// Dated lines have a time, but in a later column.
	Dated
	// Headed lines start with a time or a level, or are a record.
	Headed
)

// Reader holds the space that reading needs. The zero value is ready to use.
type Reader struct {
	// Layout, if set, is tried before the usual spellings of a time.
	Layout *stamp.Layout
	// SkipLateLevel leaves out a level that follows the time of a Headed line. It
	// is for a caller that needs levels only to tell where events start.
	SkipLateLevel bool
	// Clipped is the text from the first run of pairs that went on past the limit, until the caller clears it.
	Clipped string
	Evidence

	line   Line
	clock  stamp.Context
	arena  *scan.Arena
	layout *layout // of the line, or nil
	// rest is the first line of the body, after its time.
	rest string
	// message is what follows the time or clock that starts an event, in that line, or "".
	message string
	// lastTime is the text of lastStamp, and the bracket after it.
	lastTime  []byte
	lastStamp stamp.Stamp
}

// inFirstWord holds the bytes of a logfmt key, and the colon of a time.
var inFirstWord = func() (set [256]bool) {
	for c := range set {
		set[c] = scan.IsKeyByte(byte(c)) || c == ':'
	}
	return set
}()

// MayHoldFields reports whether a body looks like JSON, logfmt, or a logger's
// whole line with its head, rather than prose. It is for callers that know the
// level already, and looks only at the first word and the last byte.
func MayHoldFields(body string) bool {
	if body == "" {
		return false
	}
	first := body[0]
	if first == '{' || first == '[' || first == 0x1b || body[len(body)-1] == '}' {
		return true
	}
	n := 0
	for n < len(body) && n < 48 && inFirstWord[body[n]] {
		n++
	}
	dated := n >= len("2027-1-5") && isDigit(body[0])
	return dated || n > 0 && n < len(body) && (body[n] == '=' || strings.HasPrefix(body[n:], " - "))
}

// Read finds everything in a body. Only its first line counts, unless it is a
// JSON object. The result is valid until the next call.
func (r *Reader) Read(body string, clock stamp.Context, arena *scan.Arena) *Line {
	r.ReadHead(body, clock, arena)
	r.ReadRest()
	return &r.line
}

// ReadHead is Read without the search for a record behind the head.
func (r *Reader) ReadHead(body string, clock stamp.Context, arena *scan.Arena) *Line {
	r.clock, r.arena, r.rest, r.layout = clock, arena, "", nil
	l := &r.line
	*l = Line{Fields: l.Fields[:0]}
	l.Body = WithoutEscapes(body, arena)
	if l.Body == "" {
		return l
	}
	whole := l.Body
	certain := r.cutSource()
	r.readBody()
	if l.Source != "" && !certain && !l.Timed && l.Start != Headed {
		*l = Line{Fields: l.Fields[:0], Source: l.Source, Body: whole}
		r.readBody()
	}
	return l
}

// readBody reads the head of Body, or the record that Body starts with.
func (r *Reader) readBody() {
	l := &r.line
	r.rest = ""
	if startsObject(l.Body) {
		l.Object, l.Whole, l.Start = strings.TrimSpace(l.Body), true, Headed
		return
	}
	first, more := l.Body, ""
	newline := strings.IndexByte(first, '\n')
	if newline >= 0 {
		first, more = first[:newline], first[newline+1:]
	}
	first = strings.TrimSuffix(first, "\r")
	run, pairs := r.readPairs(first)
	if pairs >= 2 {
		l.Whole = run.Rest == "" && more == ""
		l.Start = Headed
		if pairs < maxPairs {
			l.Aside = run.Rest
		}
		return
	}
	l.Fields = l.Fields[:l.SourceFields]
	r.readHead(first)
}

// ReadRest adds to ReadHead's result the record that follows the head.
func (r *Reader) ReadRest() {
	rest := r.rest
	r.rest = ""
	if strings.IndexByte(rest, '"') >= 0 && (r.readObject(rest) || r.readRequest(rest)) {
		return
	}
	r.readLastPairs(rest)
	if len(r.line.Fields) == r.line.SourceFields {
		r.readBareRequest(rest)
	}
	if len(r.line.Fields) == r.line.SourceFields {
		r.readRequestColumn(rest)
	}
}

// ReadAside reads a Line's Aside, in which pairs may stand anywhere. Its level and fields serve only where the line has no others.
func (r *Reader) ReadAside(aside string) *Line {
	l := &r.line
	*l = Line{Fields: l.Fields[:0], Body: aside}
	r.layout = nil
	r.readHead(aside)
	if !l.Timed { // A word in capitals may be the rest of a value.
		l.Level = ""
	}
	r.rest, l.Fields = "", l.Fields[:0] // A syslog file's tag does not stand here.
	if !r.readObject(aside) && !r.readRequest(aside) {
		r.readLoosePairs(aside)
	}
	l.Start = Headless
	return l
}

// startsObject reports whether text starts as a JSON object does.
func startsObject(text string) bool {
	text = skipBlank(text)
	if text == "" || text[0] != '{' {
		return false
	}
	text = skipBlank(text[1:])
	return text != "" && (text[0] == '"' || text[0] == '}')
}

// readObject finds the first JSON object that stands by itself in the line.
func (r *Reader) readObject(text string) bool {
	whole := text
	// A brace in the prose may come first. A few tries keep the work linear.
	for range 4 {
		at := strings.IndexByte(text, '{')
		if at < 0 {
			break
		}
		j := scan.NewJSON(text[at:], r.arena)
		object := j.Raw()
		rest, sound := j.Rest()
		isValue := at > 0 && (text[at-1] == '=' || text[at-1] == '[') // of a pair, or in an array
		if len(object) > len("{}") && !isValue && (rest == "" || rest[0] == ' ' || rest[0] == '\t') {
			r.line.Object, r.line.Payload = object, r.isPayload(text[at:])
			if before := whole[:len(whole)-len(text)+at]; strings.Contains(before, " HTTP/") {
				r.line.Aside = before
				r.line.Request, r.line.Status = requestIn(before)
			}
			return true
		}
		text = text[at+1:]
		if sound {
			text = rest
		}
	}
	return false
}

func (r *Reader) add(name, value string) {
	r.line.Fields = append(r.line.Fields, line.Field{Name: name, Value: value})
}

// WithoutEscapes removes terminal colours, which can fall inside a timestamp.
func WithoutEscapes(text string, arena *scan.Arena) string {
	if strings.IndexByte(text, 0x1b) < 0 {
		return text
	}
	plain := arena.Room(len(text))
	for i := 0; i < len(text); {
		n := query.EscapeLen(text[i:])
		if n == 0 {
			plain = append(plain, text[i])
		}
		i += max(n, 1)
	}
	return arena.Keep(plain)
}

func skipBlank(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t' || text[0] == '\n' || text[0] == '\r') {
		text = text[1:]
	}
	return text
}

func isLetter(c byte) bool { return (c|0x20)-'a' < 26 }
func isDigit(c byte) bool  { return c-'0' < 10 }

// byteSet makes a table of the bytes in members.
func byteSet(members string) (set [256]bool) {
	for _, c := range []byte(members) {
		set[c] = true
	}
	return set
}

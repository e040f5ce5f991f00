package parse

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// MaxFields is the most Input.Fields that there may be.
const MaxFields = 64

// maxRepeatedBytes is the longest line whose pairs or columns are sent beside its
// text. Escaped, each byte may become six, and both must fit in a request.
const maxRepeatedBytes = MaxLineBytes / 2

// recognise finds what kind of line an entry is, and its time.
func (p *Parser) recognise(e *entry) {
	e.written = e.text
	short := len(e.text) <= maxRepeatedBytes
	if p.recogniseJSON(e, e.text) || short && p.recogniseRow(e) {
		return
	}
	l := p.reader.ReadHead(e.text, p.clock, &p.builder.Arena)
	e.source, e.prefixed = l.Source, l.Source != "" && l.SourceFields > 0
	switch {
	case l.Whole && l.Object == "" && short:
		p.recogniseLogfmt(e, l)
	case l.Whole && l.Object != "" && p.recogniseJSON(e, l.Object):
		e.fields = append(e.fields, l.Fields...)
	default:
		p.recognisePlain(e, l)
	}
}

// recogniseJSON reads just enough of an object to know what it lacks. Its text
// is sent as it is, so the gateway's rules apply as they do to any sender.
func (p *Parser) recogniseJSON(e *entry, object string) bool {
	if !mayBeObject(object) {
		return false
	}
	// An element of an array may have a comma or one of the brackets on its line.
	object = trimBlankEnd(object)
	if rest, more := strings.CutSuffix(object, ","); more {
		object = strings.TrimPrefix(rest, "[")
	} else {
		object = strings.TrimSuffix(object, "]")
	}
	defer p.builder.Discard()
	e.json = p.builder.AddJSON(object)
	if !e.json && p.isLooseObject(object) {
		p.builder.Discard()
		p.builder.AddDocument(object)
		e.json = true
	}
	if e.json {
		e.text = object
		e.bare = !p.survey(e)
	}
	return e.json
}

func trimBlankEnd(text string) string {
	for text != "" && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}

// mayBeObject dismisses most plain lines by their first byte or two.
func mayBeObject(text string) bool {
	return text != "" && (text[0] == '{' || text[0] <= ' ' || text[0] == '[' && mayBeObject(text[1:min(len(text), 2)]))
}

// isLooseObject recognises an object that holds a NaN or is past the limits, which the gateway also takes.
func (p *Parser) isLooseObject(object string) bool {
	j := scan.NewJSON(object, &p.builder.Arena)
	j.NonFinite = true
	return j.Peek() == '{' && j.Raw() != "" && j.Done()
}

// recogniseLogfmt rewrites a line of pairs as JSON. If no pair is a message, the whole line is.
func (p *Parser) recogniseLogfmt(e *entry, l *text.Line) {
	defer p.builder.Discard()
	e.fields = append(e.fields, l.Fields[:l.SourceFields]...)
	pairs := l.Fields[l.SourceFields:]
	for _, f := range pairs {
		p.builder.Add(f.Name, f.Value)
	}
	hasMessage := p.survey(e)
	e.request = !e.timed && !isIndented(e.text) && hasRequest(pairs)
	if !e.timed {
		p.findTime(e, l.Body)
	}
	const punctuationBytes = len(`"":"",`)
	object := append(p.builder.Arena.Room(2*len(e.text)+punctuationBytes*(len(pairs)+2)), '{')
	for _, f := range pairs {
		object = append(append(append(object, '"'), f.Name...), '"', ':') // A key needs no escaping.
		object = append(scan.AppendQuoted(object, f.Value), ',')
	}
	if !hasMessage {
		object = appendMember(object, "message", e.text)
	}
	object[len(object)-1] = '}'
	e.text, e.json = p.builder.Arena.Keep(object), true
}

// recognisePlain reads a line that is sent whole, as the message.
func (p *Parser) recognisePlain(e *entry, l *text.Line) {
	e.stamp, e.timed, e.start, e.level = l.Stamp, l.Timed, l.Start, l.Level
	e.prefix = prefix{l.Body, l.TimeAt, l.TimeEnd, l.MessageAt}
	if l.GuessedHost && hasField(l.Fields[:l.SourceFields], "host") {
		// The gateway sees fewer of the file's lines.
		e.fields = append(e.fields, l.Fields[l.SourceFields-2:l.SourceFields]...)
	}
	if p.TimeLayout != nil && l.Level != "" {
		// The gateway does not know the layout, so it might not find where the level stands.
		e.fields = append(e.fields, line.Field{Name: "level", Value: l.Level})
	}
	if !l.Timed || l.Start != text.Headed || p.TimeField != "" || len(p.in.Fields) > usualFields {
		p.surveyInner(e, l)
	}
	e.request = !l.Timed && p.isRequest(l)
	e.guessed, e.wantsVotes = l.GuessedTime, l.WantsVotes
	if e.container.time != 0 && l.Timed && (l.Counted && !normal.CouldPrecede(e.stamp, true, e.container.time) || p.TimeLayout == nil && !e.container.yieldsTo(l)) {
		e.stamp, e.timed = stamp.Stamp{}, false
	}
	// A file's time may be far too early, so a line's must lie ahead of the present too.
	if e.timed && p.TimeLayout == nil && !e.overruled && e.stamp.Nanos >= p.in.Now.UnixNano()+int64(maxAhead) && p.isDeadline(e.stamp.Nanos) {
		e.stamp, e.timed = stamp.Stamp{}, false
	}
	for i, f := range p.in.Fields {
		if f.Name == "level" && l.Level != "" || hasField(l.Fields[:l.SourceFields], f.Name) {
			e.has |= 1 << i
		}
	}
}

// isRequest reports whether a line is the record of an HTTP request, such as "GET /cart 200", and no detail of the event before it, such as "request: GET /cart 200".
func (p *Parser) isRequest(l *text.Line) bool {
	if l.Start == text.Headed || isIndented(l.Body) && !strings.HasPrefix(strings.TrimLeft(l.Body, " "), "--> ") { // Koa indents its requests.
		return false
	}
	p.reader.ReadRest()
	if !hasRequest(l.Fields) {
		return false
	}
	first, _, _ := strings.Cut(l.Body, " ")
	isLabel := strings.HasSuffix(first, ":") || strings.Trim(first, "abcdefghijklmnopqrstuvwxyz") == "" && first != "" && !strings.Contains(l.Body, " HTTP/")
	return !isLabel
}

func hasRequest(fields []line.Field) bool {
	return hasField(fields, "method") && hasField(fields, "status")
}

// usualFields counts the host and the file's name, which ship adds unasked.
const usualFields = 2

// surveyInner looks through the record behind a plain line's head, or through
// what comes before the fault in a broken record.
func (p *Parser) surveyInner(e *entry, l *text.Line) {
	p.reader.ReadRest()
	pairs := l.Fields[l.SourceFields:]
	if l.Object == "" && len(pairs) == 0 {
		return
	}
	defer p.builder.Discard()
	for _, f := range pairs {
		p.builder.Add(f.Name, f.Value)
	}
	p.builder.AddBrokenJSON(l.Object)
	var inner entry
	hasMessage := p.survey(&inner)
	// Pairs after prose are its details, unless they have a message or a level of their own.
	details := l.Object == "" && (l.Timed || l.Level != "" || l.Start != text.Headed) && !hasMessage && !inner.leveled
	for i, f := range p.in.Fields {
		if f.Name != "host" || l.Object != "" && mayBeObject(l.Body) { // In prose, host=db-1 is more often the other end.
			e.has |= inner.has & (1 << i)
		}
	}
	switch {
	case inner.timed && (inner.overruled || !details && (!l.Timed || l.Start != text.Headed) && p.reader.HasRecordTime(inner.stamp, hasMessage || inner.leveled)):
		e.stamp, e.timed = inner.stamp, true
		e.start = max(e.start, text.Dated)
	case l.Object == "" && !l.Timed && l.Start == text.Headed && l.Level == "":
		p.findTime(e, l.Body)
	}
}

// survey notes what the builder's open record has.
func (p *Parser) survey(e *entry) (hasMessage bool) {
	survey := p.builder.Survey(p.clock)
	e.stamp, e.timed, e.disputed = survey.Stamp, survey.HasTime(), survey.Disputed
	if e.timed && e.container.time != 0 && (!normal.CouldPrecede(e.stamp, p.builder.IsCounted(&survey), e.container.time) ||
		p.builder.IsPlainDate(&survey) && !e.container.agreesWith(e.stamp.Nanos)) {
		e.stamp = stamp.Stamp{Nanos: e.container.time, NoZone: true}
	}
	for i, f := range p.in.Fields {
		if p.builder.Has(&survey, f.Name) {
			e.has |= 1 << i
		}
	}
	hasMessage, e.leveled = survey.HasMessage(), p.builder.Has(&survey, "level")
	if hasMessage && !e.timed {
		e.message = p.builder.Message(&survey)
	}
	e.start = text.Headless
	if e.timed || hasMessage || e.leveled {
		e.start = text.Headed
	}
	if p.TimeField != "" || p.TimeLayout != nil || !e.timed && !p.lookedForOrder {
		p.chooseTime(e, p.builder.Listed())
	}
	return hasMessage
}

package parse

import (
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/intake/normal"
	"github.com/shardlight/shardlight/internal/intake/otlp"
	"github.com/shardlight/shardlight/internal/intake/scan"
	"github.com/shardlight/shardlight/internal/intake/stamp"
	"github.com/shardlight/shardlight/internal/line"
)

// MaxFields is the most Input.Fields that there may be.
const MaxFields = 64

// recogniseJSON reads just enough of an object to know what it lacks. Its text
// is sent as it is, so the gateway's rules apply as they do to any sender.
func (p *Parser) recogniseJSON(e *entry) bool {
	defer p.builder.Discard()
	object := strings.TrimSuffix(e.text, ",") // an element of an array
	if e.json = p.builder.AddJSON(object); e.json {
		e.text = object
		p.survey(e)
	}
	return e.json
}

func (p *Parser) survey(e *entry) (hasMessage bool) {
	survey := p.builder.Survey(p.clock)
	e.stamp, e.timed = survey.Stamp, survey.HasTime()
	for i, f := range p.in.Fields {
		if p.builder.Has(f.Name) {
			e.has |= 1 << i
		}
	}
	return survey.HasMessage()
}

// recogniseLogfmt rewrites a line of two or more key=value pairs, and nothing
// else, as JSON. If no pair is a message, the whole line is.
func (p *Parser) recogniseLogfmt(e *entry) bool {
	if logfmtKey(e.text) == "" {
		return false
	}
	defer p.builder.Discard()
	object, pairs := append(p.object[:0], '{'), 0
	whole := p.eachPair(e.text, func(key, value string) {
		p.builder.Add(key, value)
		object = append(append(append(object, '"'), key...), `":`...) // a key needs no escaping
		object = append(scan.AppendQuoted(object, value), ',')
		pairs++
	})
	if !whole || pairs < 2 || pairs > normal.MaxFields/2 {
		return false
	}
	if !p.survey(e) {
		object = append(scan.AppendQuoted(append(object, `"message":`...), e.text), ',')
	}
	object[len(object)-1] = '}'
	e.text, e.json, p.object = p.builder.Arena.Keep(append(p.builder.Arena.Room(len(object)), object...)), true, object
	return true
}

// eachPair visits the leading key=value pairs, and reports whether there is nothing else.
func (p *Parser) eachPair(text string, visit func(key, value string)) bool {
	for ; text != ""; text = skipSpace(text) {
		key := logfmtKey(text)
		if key == "" {
			return false
		}
		value, rest, ok := p.cutLogfmtValue(text[len(key)+1:])
		if text = rest; !ok {
			return false
		}
		visit(key, value)
	}
	return true
}

// salvage takes the time and level from a line that starts as JSON or logfmt
// and then goes wrong: it was cut short, coloured, or holds Python's NaN.
func (p *Parser) salvage(e *entry, header string) {
	defer p.builder.Discard()
	switch {
	case header[0] == '{':
		p.builder.AddBrokenJSON(p.withoutEscapes(e.text))
	case logfmtKey(header) != "":
		p.eachPair(p.withoutEscapes(e.text), p.builder.Add)
	default:
		return
	}
	survey := p.builder.Survey(p.clock)
	e.stamp, e.timed = survey.Stamp, survey.HasTime()
	if level := p.builder.Level(&survey); level != "" {
		e.fields[0] = line.Field{Name: "level", Value: level}
	}
}

func skipSpace(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	return text
}

// logfmtKey returns the key in a leading "key=", if there is one.
func logfmtKey(text string) string {
	for i, c := range []byte(text[:min(len(text), 128)]) {
		switch {
		case c == '=':
			return text[:i]
		case !isLetter(c) && c != '_' && c != '@' && (i == 0 || !isDigit(c) && c != '.' && c != '-' && c != '/'):
			return ""
		}
	}
	return ""
}

func (p *Parser) cutLogfmtValue(text string) (value, rest string, ok bool) {
	if !strings.HasPrefix(text, `"`) {
		value, rest, _ = strings.Cut(text, " ")
		return value, rest, true
	}
	j := scan.NewJSON(text, &p.builder.Arena)
	value = j.String()
	if rest, ok = j.Rest(); !ok {
		value, rest, ok = cutGoString(text)
	}
	return value, rest, ok && (rest == "" || rest[0] == ' ' || rest[0] == '\t')
}

// cutGoString reads what JSON has no place for, such as \x1b or a bare tab.
func cutGoString(text string) (value, rest string, ok bool) {
	if value, rest, ok = strings.Cut(text[1:], `"`); !ok || !strings.Contains(value, `\`) {
		return value, rest, ok
	}
	quoted, err := strconv.QuotedPrefix(text)
	if err == nil {
		value, err = strconv.Unquote(quoted)
	}
	return value, text[len(quoted):], err == nil
}

// maxOTLPBytes bounds what one line's records may grow to, within a request's limit.
const maxOTLPBytes = 32 << 20

// emitOTLP writes the records of an OTLP export, as the Collector's file
// exporter saves them. It reports whether the entry was one.
func (p *Parser) emitOTLP(e *entry, end int) bool {
	if !strings.HasPrefix(strings.TrimLeft(e.text, "{ \t"), `"resourceLogs"`) {
		return false
	}
	start, lines := len(p.out), p.lines
	fallback, _ := p.timeOf(e, end)
	options := normal.Options{Clock: stamp.Context{Zone: p.Zone, Near: fallback}, InputBytes: len(e.text)}
	decode := func(b *normal.Builder) error { return otlp.DecodeJSON(b, e.text) }
	n, err := normal.Run(options, decode, func(chunk normal.Chunk) error {
		for i := range chunk.Records {
			if p.emitRecord(&chunk.Records[i]); len(p.out)-start > maxOTLPBytes {
				return normal.ErrExpands
			}
		}
		return nil
	})
	if err != nil || n == 0 {
		p.out, p.lines = p.out[:start], lines
		return false
	}
	return true
}

func (p *Parser) emitRecord(r *line.Record) {
	p.out = append(appendTime(append(p.out, `{"time":`...), r.Time), ',')
	p.member("message", r.Message)
	for _, f := range r.Fields {
		p.member(f.Name, f.Value)
	}
	for _, f := range p.in.Fields {
		if _, has := r.Field(f.Name); !has && f.Value != "" {
			p.member(f.Name, f.Value)
		}
	}
	p.closeObject()
}

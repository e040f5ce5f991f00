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
	if e.json = p.builder.AddJSON(e.text); e.json {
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
	object := append(p.builder.Arena.Room(2*len(e.text)), '{')
	pairs := 0
	for rest := e.text; rest != ""; rest = strings.TrimLeft(rest, " \t") {
		key := logfmtKey(rest)
		if key == "" {
			return false
		}
		var value string
		var ok bool
		if value, rest, ok = cutLogfmtValue(rest[len(key)+1:]); !ok {
			return false
		}
		p.builder.Add(key, value)
		object = append(scan.AppendQuoted(append(scan.AppendQuoted(object, key), ':'), value), ',')
		pairs++
	}
	if pairs < 2 || pairs > normal.MaxFields/2 {
		return false
	}
	if !p.survey(e) {
		object = append(scan.AppendQuoted(append(object, `"message":`...), e.text), ',')
	}
	object[len(object)-1] = '}'
	e.text, e.json = p.builder.Arena.Keep(object), true
	return true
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

func cutLogfmtValue(text string) (value, rest string, ok bool) {
	if !strings.HasPrefix(text, `"`) {
		value, rest, _ = strings.Cut(text, " ")
		return value, rest, true
	}
	if value, rest, ok = strings.Cut(text[1:], `"`); ok && strings.Contains(value, `\`) {
		quoted, err := strconv.QuotedPrefix(text)
		if err == nil {
			value, err = strconv.Unquote(quoted)
		}
		rest, ok = text[len(quoted):], err == nil
	}
	return value, rest, ok && (rest == "" || rest[0] == ' ' || rest[0] == '\t')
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

package parse

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// emit writes an entry that ends at end.
func (p *Parser) emit(e *entry, end int) {
	p.in.Carry.Piece = 0
	if e.piece > 0 && p.in.Data[end-1] != '\n' {
		p.in.Carry.Piece = e.piece
	}
	p.in.Carry.Order, p.in.Carry.Columns = p.clock.Order, p.columns
	trimmed, afterRecord := strings.TrimSpace(e.text), p.in.Carry.AfterRecord
	p.in.Carry.AfterRecord = e.json || afterRecord && trimmed == ""
	switch {
	case normal.Blank(e.text):
	case e.piece > 0:
		p.shareFields(e)
		p.emitLine(e, end)
	case trimmed == "[" && p.recordFollows(end), trimmed == "]" && afterRecord: // These enclose an array that has a record on each line.
	case e.json && p.emitOTLP(e, end):
	case (e.json && !e.timed || strings.HasPrefix(trimmed, "[")) && p.emitArray(e, end):
	default:
		p.emitLine(e, end)
	}
	if e.piece > 0 {
		p.passPiece(e)
	}
}

// recordFollows reports whether the first line from an offset that is not blank starts an object.
func (p *Parser) recordFollows(at int) bool {
	var next entry
	for ok := true; ok && normal.Blank(next.written); {
		at, ok = p.read(at, &next)
	}
	return strings.HasPrefix(strings.TrimSpace(next.written), "{")
}

func (p *Parser) emitLine(e *entry, end int) {
	nanos, own := p.timeOf(e, end)
	if e.prefixed && p.Join && isFrame(e.behind()) {
		p.Split++
	}
	p.out = append(p.out, '{')
	if e.piece > 0 {
		p.out = p.surroundingsOf(e).AppendMember(p.out)
	}
	p.appendOrigin(e)
	if !e.json {
		p.out = append(p.appendTime(append(p.out, `"time":`...), nanos), ',')
	} else if !own {
		// Spelled as a date, it outranks the record's other times.
		p.out = append(appendDate(append(p.out, `"time":`...), nanos), ',')
	}
	if e.piece > 0 {
		p.member("line_piece", strconv.Itoa(e.piece))
	}
	if e.cut {
		p.member(CutField, "true")
	}
	for _, f := range e.fields {
		p.member(f.Name, f.Value)
	}
	if e.container.stream != "" {
		p.out = append(append(append(p.out, `"`+streamField+`":"`...), e.container.stream...), `",`...)
		p.out = append(p.out, e.container.members...)
	}
	for i, f := range p.in.Fields {
		if f.Value != "" && !p.has(e, i) {
			p.out = append(p.out, p.added[i]...)
		}
	}
	if e.bare && p.addsMessage {
		p.member("message", "")
	}
	if e.json {
		p.out = append(p.out, membersOf(e.text)...)
	} else {
		p.out = scan.AppendQuoted(append(p.out, `"message":`...), e.text)
	}
	p.closeObject()
}

// membersOf returns what stands between an object's braces.
func membersOf(object string) string {
	if !strings.HasPrefix(object, `{"`) || !strings.HasSuffix(object, "}") {
		members := strings.TrimSpace(object[strings.IndexByte(object, '{')+1:])
		return members[:len(members)-1]
	}
	return object[1 : len(object)-1]
}

func hasField(fields []line.Field, name string) bool {
	return slices.ContainsFunc(fields, func(f line.Field) bool { return f.Name == name })
}

func (p *Parser) member(name, value string) {
	p.out = appendMember(p.out, name, value)
}

func appendMember(out []byte, name, value string) []byte {
	return append(scan.AppendQuoted(append(scan.AppendQuoted(out, name), ':'), value), ',')
}

func (p *Parser) closeObject() {
	if p.out[len(p.out)-1] == ',' {
		p.out = p.out[:len(p.out)-1]
	}
	p.out = append(p.out, '}', '\n')
	p.lines++
}

// appendTime writes a number of nanoseconds, unless it is too small to be read as one.
func (p *Parser) appendTime(out []byte, nanos int64) []byte {
	if nanos < 1e17 {
		return appendDate(out, nanos)
	}
	// Most lines share their second with the line before.
	if nanos/1e9 != p.second {
		p.second, p.secondText = nanos/1e9, strconv.AppendInt(p.secondText[:0], nanos/1e9, 10)
	}
	fraction := uint32(nanos % 1e9)
	out = append(out, p.secondText...)
	for _, n := range [...]uint32{fraction / 1e6, fraction / 1e3 % 1e3, fraction % 1e3} {
		out = append(out, '0'+byte(n/100), '0'+byte(n/10%10), '0'+byte(n%10))
	}
	return out
}

func appendDate(out []byte, nanos int64) []byte {
	return append(time.Unix(0, nanos).UTC().AppendFormat(append(out, '"'), time.RFC3339Nano), '"')
}

package parse

import (
	"bytes"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/intake/normal"
	"github.com/shardlight/shardlight/internal/intake/scan"
)

// emit writes an entry that ends at end.
func (p *Parser) emit(e *entry, end int) {
	p.in.Carry.Piece = 0
	if e.piece > 0 && p.in.Data[end-1] != '\n' {
		p.in.Carry.Piece = e.piece
	}
	if normal.Blank(e.text) || e.json && p.emitOTLP(e, end) {
		return
	}
	nanos, own := p.timeOf(e, end)
	p.out = append(p.out, '{')
	if !own || !e.json {
		p.out = append(appendTime(append(p.out, `"time":`...), nanos), ',')
	}
	if e.piece > 0 {
		p.member("line_piece", strconv.Itoa(e.piece))
	}
	for _, f := range e.fields {
		if f.Name != "" {
			p.member(f.Name, f.Value)
		}
	}
	if e.container.stream != "" {
		p.member("stream", e.container.stream)
		p.out = append(p.out, e.container.members...)
	}
	for i, f := range p.in.Fields {
		if f.Value != "" && e.has&(1<<i) == 0 && !e.hasField(f.Name) {
			p.out = append(p.out, p.added[i]...)
		}
	}
	if !e.json {
		p.member("message", e.text)
	} else if members := strings.TrimSpace(e.text[strings.IndexByte(e.text, '{')+1:]); members != "}" {
		p.out = append(append(p.out, members[:len(members)-1]...), ',')
	}
	p.closeObject()
}

func (e *entry) hasField(name string) bool {
	for i := range e.fields {
		if e.fields[i].Name == name {
			return true
		}
	}
	return false
}

func (p *Parser) member(name, value string) {
	p.out = appendMember(p.out, name, value)
}

func appendMember(out []byte, name, value string) []byte {
	return append(scan.AppendQuoted(append(scan.AppendQuoted(out, name), ':'), value), ',')
}

func (p *Parser) closeObject() {
	p.out = append(bytes.TrimSuffix(p.out, []byte{','}), '}', '\n')
	p.lines++
}

// appendTime writes a number of nanoseconds, unless it is too small to be read as one.
func appendTime(out []byte, nanos int64) []byte {
	if nanos >= 1e17 {
		return strconv.AppendInt(out, nanos, 10)
	}
	return append(time.Unix(0, nanos).UTC().AppendFormat(append(out, '"'), time.RFC3339Nano), '"')
}

// timeOf picks an entry's time, and says whether its text gives all of it.
func (p *Parser) timeOf(e *entry, end int) (nanos int64, own bool) {
	carry := p.in.Carry
	own = e.timed && !e.stamp.NoZone && !e.stamp.NoYear
	switch {
	case e.container.time != 0 && !own:
		carry.Time = e.container.time
	case e.timed:
		carry.Time = e.stamp.Nanos
		return carry.Time, own
	case carry.Time == 0 && !p.looked:
		p.looked = true
		var next entry
		for n, ok := 0, true; n < lookAhead && ok && !next.timed; n++ {
			end, ok = p.read(end, &next)
		}
		carry.Time = next.stamp.Nanos
	}
	if carry.Time == 0 {
		return p.in.Now.UnixNano(), false
	}
	return carry.Time, false
}

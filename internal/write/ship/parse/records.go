package parse

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/otlp"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// emitArray writes the records of a JSON array. It reports whether the entry was one.
func (p *Parser) emitArray(e *entry, end int) bool {
	records := text.RecordsOf(e.text, &p.builder.Arena)
	if records == nil {
		return false
	}
	isNamed, isExport := p.judgeWrapper(e.text)
	p.records = slices.AppendSeq(p.records[:0], records)
	defer clear(p.records)
	before := p.progressAt(end)
	for i, object := range p.records {
		object = strings.ReplaceAll(object, "\n", " ")
		record := entry{text: object, container: e.container, fields: e.fields, prefixed: e.prefixed}
		p.recogniseJSON(&record, object)
		switch {
		case i > 0, !e.json, isNamed:
		case !record.timed:
			return false // In {"Records":[…]}, a time is what tells records from one line's details.
		case !isExport:
			p.Lists++
			return false
		}
		p.emitLine(&record, end)
		if len(p.out)-before.bytes > maxRecordsBytes {
			p.out, p.lines, p.Counts = p.out[:before.bytes], before.lines, before.Counts
			return false
		}
	}
	return len(p.records) > 0
}

// judgeWrapper looks at the first member of an object. A program may print any list, so only a name shows that one has records.
func (p *Parser) judgeWrapper(object string) (isNamed, isExport bool) {
	j := scan.NewJSON(object, &p.builder.Arena)
	if j.Peek() != '{' || !j.Enter('{') {
		return false, false
	}
	name := j.Key()
	return slices.Contains(p.Records, name), name == text.ExportMember
}

// maxRecordsBytes bounds what one line's records may grow to, within a request's limit.
const maxRecordsBytes = 32 << 20

// emitOTLP writes the records of an OTLP export, as the Collector's file
// exporter saves them. It reports whether the entry was one.
func (p *Parser) emitOTLP(e *entry, end int) bool {
	quote := strings.IndexByte(e.text, '"')
	if quote < 0 || !strings.HasPrefix(e.text[quote:], `"resourceLogs"`) && !strings.HasPrefix(e.text[quote:], `"resource_logs"`) || strings.Trim(e.text[:quote], "{ \t") != "" {
		return false
	}
	var others []byte // the export's other members, which each record gets
	j := scan.NewJSON(e.text, &p.builder.Arena)
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		if key := j.Key(); key != "resourceLogs" && key != "resource_logs" {
			others = append(append(append(scan.AppendQuoted(others, key), ':'), strings.ReplaceAll(j.Raw(), "\n", " ")...), ',')
		} else {
			j.Raw()
		}
	}
	start, lines := len(p.out), p.lines
	fallback, _ := p.timeOf(e, end)
	options := normal.Options{Clock: stamp.Context{Zone: p.Zone, Near: fallback}, InputBytes: len(e.text)}
	decode := func(b *normal.Builder) error { return otlp.DecodeJSON(b, e.text) }
	n, err := normal.Run(options, decode, func(chunk normal.Chunk) error {
		for i := range chunk.Records {
			p.emitRecord(&chunk.Records[i], others)
			if len(p.out)-start > maxRecordsBytes {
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

func (p *Parser) emitRecord(r *line.Record, others []byte) {
	p.out = append(p.out, '{')
	for _, f := range p.in.Fields {
		if _, has := r.Field(f.Name); has && p.isOrigin(f) {
			p.out = normal.AppendOriginMember(p.out, f)
		}
	}
	p.out = append(p.appendTime(append(p.out, `"time":`...), r.Time), ',')
	p.member("message", r.Message)
	for _, f := range r.Fields {
		p.member(f.Name, f.Value)
	}
	for _, f := range p.in.Fields {
		if _, has := r.Field(f.Name); !has && f.Value != "" {
			p.member(f.Name, f.Value)
		}
	}
	if len(others) > 0 { // Under a name of their own, none passes for the record's time or message.
		p.out = append(append(append(p.out, `"export":{`...), others[:len(others)-1]...), '}')
	}
	p.closeObject()
}

package normal

import (
	"iter"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// JSONLines decodes a body of one JSON object a line. An array of objects is
// those objects, and an array or an object may be indented over several lines.
func (b *Builder) JSONLines(body string) {
	whole := strings.TrimSpace(strings.TrimPrefix(body, ByteOrderMark))
	if b.isIndented(whole) {
		b.Regroup()
		b.addRecords(whole)
		return
	}
	// Each indented document is read whole, until a line is not JSON.
	for rest, join := body, true; !b.Stopped(); {
		next, after, _ := NextLine(rest)
		if next == "" {
			return
		}
		if join && next[len(next)-1] != '}' {
			document, beyond := b.cutDocument(rest)
			join = document != ""
			if strings.Contains(document, "\n") {
				b.Regroup()
				next, after = document, beyond
			}
		}
		b.addRecords(next)
		rest = after
	}
}

// cutDocument returns the object, or the array of objects, that body starts with, or "". Only another may share its last line.
func (b *Builder) cutDocument(body string) (document, rest string) {
	j := scan.NewJSON(strings.TrimLeft(body, ByteOrderMark+" \t\r\n"), &b.Arena)
	first := j.Peek()
	if first != '{' && first != '[' {
		return "", ""
	}
	j.NonFinite, j.LooseStrings = first == '[', first == '['
	document = j.Raw()
	rest, sound := j.Rest()
	if !sound || strings.IndexAny(strings.TrimLeft(rest, " \t\r"), "\n{[") != 0 && !Blank(rest) || first == '[' && text.RecordsOf(document, &b.Arena) == nil {
		return "", ""
	}
	return document, rest
}

// isIndented reports whether body is one object, or one array of objects, on
// several lines. For JSON lines it reads no further than the first.
func (b *Builder) isIndented(body string) bool {
	first, _, several := strings.Cut(body, "\n")
	switch {
	case !several:
		return false
	case body[0] == '[':
		return text.RecordsOf(body, &b.Arena) != nil
	case body[0] != '{' || strings.HasSuffix(strings.TrimSpace(first), "}"):
		return false
	}
	j := scan.NewJSON(body, &b.Arena)
	j.Raw()
	return j.Done()
}

// addRecords adds the one record that a JSON text is, or all those that it lists.
func (b *Builder) addRecords(document string) {
	b.readSurroundings(document)
	b.readOriginMembers(document)
	b.AddDocument(document)
	var records iter.Seq[string]
	switch fields := b.fields[b.open:]; {
	case b.hasMessage:
		records = text.RecordsOf(document, &b.Arena)
	case len(fields) != 1:
	case b.decodeOTLP != nil && (fields[0].Name == "resourceLogs" || fields[0].Name == "resource_logs"):
		b.addExport(document)
		return
	case fields[0].Name == text.ExportMember:
		// In {"Records":[…]}, a time is what tells records from one line's details.
		records = text.RecordsOf(document, &b.Arena)
		if records != nil && !b.startsWithTime(records) {
			records = nil
		}
	}
	if records == nil {
		b.End()
		return
	}
	b.Discard()
	b.Regroup()
	for record := range records {
		b.AddDocument(record)
		b.End()
		if b.Stopped() {
			return
		}
	}
}

// startsWithTime reports whether the first of the records has a time.
func (b *Builder) startsWithTime(records iter.Seq[string]) bool {
	for record := range records {
		var other Builder
		other.AddDocument(record)
		s := other.Survey(b.clock)
		return s.HasTime()
	}
	return false
}

// addExport replaces the open record with the records of an OTLP export request.
// If that is not read to its end, its text is kept too.
func (b *Builder) addExport(document string) {
	b.Discard()
	b.Regroup()
	before := b.lines
	err := b.decodeOTLP(b, document)
	if err != nil || b.lines == before {
		b.Discard()
		b.AddDocument(document)
		b.End()
	}
}

package term

import (
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// These end with every field of the line, as one JSON object.
var (
	defaultColumns  = []string{"time", "level", "message", "fields"}
	spanningColumns = []string{"time", ClusterColumn, "level", "message", "fields"}
)

func (p *Printer) csvColumns() []string {
	if len(p.Fields) > 0 {
		return p.Fields
	}
	if p.Spanning {
		return spanningColumns
	}
	return defaultColumns
}

// column returns a line's value in the named column. A name means the same for
// every line: a line without the field "id" has an empty cell there.
func column(line *logLine, name string) string {
	switch name {
	case "time":
		return line.time.UTC().Format(time.RFC3339Nano)
	case "message":
		return line.message
	case "_line_id":
		return line.id
	case "_shard":
		return line.shard
	}
	if name == ClusterColumn && line.cluster != "" {
		return line.cluster
	}
	value, has := line.field(name)
	if !has && name == DatasetColumn {
		return line.dataset
	}
	if !has && strings.Contains(name, ".") {
		return line.elements(name)
	}
	return value
}

func (p *Printer) csvHeader(columns []string) {
	if !p.started {
		p.started = true
		_ = p.csvRow(columns) // the next write reports the same error
	}
}

func (p *Printer) csvLine(line *logLine) error {
	columns := p.csvColumns()
	p.csvHeader(columns)
	cells := make([]string, 0, 8)
	for _, name := range columns {
		cells = append(cells, column(line, name))
	}
	if len(p.Fields) == 0 {
		cells[len(cells)-1] = p.fieldsJSON(line)
	}
	return p.csvRow(cells)
}

// fieldsJSON is good until its next call.
func (p *Printer) fieldsJSON(line *logLine) string {
	object := append(p.object[:0], '{')
	for i, at := range line.byName() {
		if i > 0 {
			object = append(object, ',')
		}
		object = scan.AppendQuoted(append(scan.AppendQuoted(object, line.fields[at].name), ':'), line.fields[at].value)
	}
	p.object = append(object, '}')
	return scan.String(safeJSON(p.object))
}

// csvRow quotes every cell, since some spreadsheets also split at semicolons
// and tabs, which would let a formula start in the middle of a bare one.
func (p *Printer) csvRow(cells []string) error {
	for i, cell := range cells {
		if i > 0 {
			p.put(",")
		}
		p.row = appendCell(p.row, defuse(SafeLines(cell)))
	}
	return p.write("\n")
}

// appendCell puts text in quotes, and doubles those within it.
func appendCell(row []byte, text string) []byte {
	for {
		row = append(row, '"')
		quote := strings.IndexByte(text, '"')
		if quote < 0 {
			return append(append(row, text...), '"')
		}
		row, text = append(row, text[:quote+1]...), text[quote+1:]
	}
}

var signedNumber = regexp.MustCompile(`^[-+]\d+(\.\d+)?$`)

// defuse puts an apostrophe before text that a spreadsheet would run as a formula.
func defuse(cell string) string {
	first, _ := utf8.DecodeRuneInString(strings.TrimSpace(cell))
	if strings.ContainsRune("=+-@＝＋－＠", first) && !signedNumber.MatchString(cell) {
		return "'" + cell
	}
	return cell
}

package term

import (
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/scan"
)

// defaultColumns ends with every field of the line, as one JSON object.
var defaultColumns = []string{"time", "level", "message", "fields"}

func (p *Printer) csvColumns() []string {
	if len(p.Fields) > 0 {
		return p.Fields
	}
	return defaultColumns
}

// column returns a line's value in the named column. A name means the same for
// every line: a line without the field "id" has an empty cell there.
func column(line *api.Line, name string) string {
	switch name {
	case "time":
		return line.Time.UTC().Format(time.RFC3339Nano)
	case "message":
		return line.Message
	case "_line_id":
		return line.ID
	case "_shard":
		return strconv.Itoa(line.Shard)
	}
	return line.Fields[name]
}

func (p *Printer) csvHeader(columns []string) {
	if !p.started {
		p.started = true
		_ = p.csvRow(columns) // the next write reports the same error
	}
}

func (p *Printer) csvLine(line *api.Line) error {
	columns := p.csvColumns()
	p.csvHeader(columns)
	cells := make([]string, len(columns))
	for i, name := range columns {
		cells[i] = column(line, name)
	}
	if len(p.Fields) == 0 {
		cells[len(cells)-1] = p.fieldsJSON(line)
	}
	return p.csvRow(cells)
}

func (p *Printer) fieldsJSON(line *api.Line) string {
	object := append(make([]byte, 0, 256), '{')
	for i, name := range p.sortedNames(line) {
		if i > 0 {
			object = append(object, ',')
		}
		object = scan.AppendQuoted(append(scan.AppendQuoted(object, name), ':'), line.Fields[name])
	}
	return string(safeJSON(append(object, '}')))
}

// csvRow quotes every cell, since some spreadsheets also split at semicolons
// and tabs, which would let a formula start in the middle of a bare one.
func (p *Printer) csvRow(cells []string) error {
	for i, cell := range cells {
		if i > 0 {
			p.put(",")
		}
		p.put(`"`, strings.ReplaceAll(defuse(SafeLines(cell)), `"`, `""`), `"`)
	}
	return p.write("\n")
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

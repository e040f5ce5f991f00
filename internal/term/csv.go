package term

import (
	"encoding/json"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/api"
)

// defaultColumns ends with every field of the line, as one JSON object.
var defaultColumns = []string{"time", "level", "message", "fields"}

func (p *Printer) csvColumns() []string {
	if len(p.Fields) > 0 {
		return p.Fields
	}
	return defaultColumns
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
		var fields strings.Builder
		encoder := json.NewEncoder(&fields)
		encoder.SetEscapeHTML(false)
		if err := encoder.Encode(line.Fields); err != nil {
			return err
		}
		cells[len(cells)-1] = string(appendSafeJSON(nil, []byte(strings.TrimSpace(fields.String()))))
	}
	return p.csvRow(cells)
}

// csvRow quotes every cell, since some spreadsheets also split at semicolons
// and tabs, which would let a formula start in the middle of a bare one.
func (p *Printer) csvRow(cells []string) error {
	var b strings.Builder
	for i, cell := range cells {
		if i > 0 {
			b.WriteByte(',')
		}
		b.WriteString(`"` + strings.ReplaceAll(defuse(SafeLines(cell)), `"`, `""`) + `"`)
	}
	b.WriteByte('\n')
	return p.write(b.String())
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

package parse

import (
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// The W3C's extended log format names its columns in a directive, and its
// times are always UTC. IIS, CloudFront and many proxies write it.
const columnsDirective = "#Fields:"

// usualNames gives a column the name that it has in other access logs.
var usualNames = map[string]string{
	"c-ip": "client_ip", "cs-username": "user", "cs-method": "method", "cs-uri-stem": "path", "cs-uri": "path",
	"cs-version": "protocol", "cs-protocol-version": "protocol", "sc-status": "status", "sc-bytes": "bytes",
	"cs(Referer)": "referer", "cs(User-Agent)": "user_agent",
}

// recogniseRow reads a directive of a W3C log, or a row that has the columns
// of the last "#Fields:".
func (p *Parser) recogniseRow(e *entry) bool {
	if p.columns == "" && !strings.HasPrefix(e.text, "#") {
		return false
	}
	clock := p.clock
	clock.Zone = time.UTC
	if hasAnyPrefix(e.text, columnsDirective, "#Version: ", "#Software: ", "#Date: ") {
		e.stamp, e.timed = p.reader.FindTime(e.text, clock)
		e.row = true
		return true
	}
	if p.columns == "" {
		return false
	}
	separator := " "
	if strings.Contains(e.text, "\t") {
		separator = "\t"
	}
	rest := strings.TrimRight(e.text, " ")
	for name := range strings.FieldsSeq(p.columns) {
		if rest == "" {
			e.fields = e.fields[:0]
			return false
		}
		var value string
		value, rest = cutColumn(rest, separator)
		if usual, known := usualNames[name]; known {
			name = usual
		}
		if value != "-" && value != "" && name != "date" && name != "time" {
			e.fields = append(e.fields, line.Field{Name: name, Value: value})
		}
	}
	e.stamp, e.timed = p.reader.FindTime(e.text, clock)
	e.row, e.start = true, text.Headed
	if p.TimeField != "" {
		p.chooseTime(e, e.fields)
	}
	return true
}

// cutColumn takes the first column off a row. It may be quoted.
func cutColumn(row, separator string) (value, rest string) {
	if quoted, ok := strings.CutPrefix(row, `"`); ok {
		value, rest, _ = strings.Cut(quoted, `"`+separator)
		return strings.TrimSuffix(value, `"`), rest
	}
	value, rest, _ = strings.Cut(row, separator)
	return value, rest
}

package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// ClickHouseStore is a peer that the benchmark compares with, behind tools/bench/clickhouse.js.
// It answers a job's lines and histogram, and lists no fields.
type ClickHouseStore struct{ *HTTPStore }

// ClickHouse returns the peer at an address.
func ClickHouse(access Access) (ClickHouseStore, error) {
	store, err := newHTTPStore(access, clickHouse{})
	return ClickHouseStore{store}, err
}

// askJob asks for the histogram first, and then reads only the newest buckets that hold enough lines.
func (s ClickHouseStore) askJob(ctx context.Context, j *Job) {
	histogram := s.Ask(ctx, j.Answers[histogramAnswer].Question, 0)
	whole := j.Answers[linesAnswer].Question
	narrowed, found := whole, int64(0)
	for _, b := range slices.Backward(histogram.Buckets) {
		found += b.Count
		if step := int64(histogram.Step); found >= int64(whole.Newest) {
			narrowed.From = max(whole.From, (whole.From/step+int64(b.Step))*step)
			break
		}
	}
	lines := s.Ask(ctx, narrowed, 0)
	lines.Question = whole
	j.Answers = []oracle.Answer{linesAnswer: lines, histogramAnswer: histogram}
}

type clickHouse struct{}

// clickHouseColumns are the fields with a column of their own. The others are in the map attrs.
var clickHouseColumns = []string{"level", "service", "host", "trace_id"}

func (clickHouse) rules() oracle.Rules             { return oracle.ClickHouse }
func (clickHouse) ingestPath() string              { return "/insert" }
func (clickHouse) checkAccepted([]byte, int) error { return nil }

// reshape fits JSON lines to the table, as a collector would.
func (clickHouse) reshape(body []byte) []byte {
	rows := make([]byte, 0, len(body)+len(body)/8)
	var attrs []byte
	for text := range strings.Lines(string(body)) {
		rows, attrs = append(rows, '{'), attrs[:0]
		for d := (decoder{text: text[1:]}); strings.HasPrefix(d.text, `"`); d.take(',') {
			member := d.text
			name := d.string()
			d.expect(':')
			value := d.string()
			member = member[:len(member)-len(d.text)]
			switch {
			case name == "time":
				rows = append(rows, `"time":"`+value[:10]+" "+value[11:len(value)-1]+`",`...)
			case name == "message" || slices.Contains(clickHouseColumns, name):
				rows = append(append(rows, member...), ',')
			default:
				attrs = append(append(attrs, ','), member...)
			}
		}
		rows = append(append(append(rows, `"attrs":{`...), attrs[min(1, len(attrs)):]...), "}}\n"...)
	}
	return rows
}

var (
	sqlEscaper  = strings.NewReplacer(`\`, `\\`, `'`, `\'`)
	likeEscaper = strings.NewReplacer(`\`, `\\`, `%`, `\%`, `_`, `\_`)
)

func sqlString(s string) string { return "'" + sqlEscaper.Replace(s) + "'" }

func sqlColumn(field string) string {
	if slices.Contains(clickHouseColumns, field) {
		return field
	}
	return "attrs[" + sqlString(field) + "]"
}

func sqlCondition(c gen.Clause) string {
	value := sqlString(c.Value)
	switch {
	case c.Op == gen.AtLeast:
		return fmt.Sprintf("toFloat64OrNull(%s) >= %s", sqlColumn(c.Field), c.Value)
	case c.Field != "":
		return sqlColumn(c.Field) + " = " + value
	case c.Op == gen.Substring:
		return "message ILIKE " + sqlString("%"+likeEscaper.Replace(c.Value)+"%")
	case c.Op == gen.Pattern && expressionHints[c.Value].words != "":
		return fmt.Sprintf("hasAllTokens(message, %s) AND match(message, %s)", sqlString(expressionHints[c.Value].words), value)
	case c.Op == gen.Pattern:
		return "match(message, " + value + ")"
	case len(strings.FieldsFunc(c.Value, separatesTokens)) == 1:
		return "hasAllTokens(message, " + value + ")"
	}
	return fmt.Sprintf("hasAllTokens(message, %s) AND hasPhrase(message, %[1]s)", value)
}

func separatesTokens(r rune) bool {
	return r < 0x80 && (r < '0' || r > '9') && (r|0x20 < 'a' || r|0x20 > 'z')
}

func (clickHouse) request(q *oracle.Question) (string, url.Values) {
	where := fmt.Sprintf("time >= fromUnixTimestamp64Nano(%d, 'UTC') AND time < fromUnixTimestamp64Nano(%d, 'UTC')", q.From, q.To)
	if q.Count && q.From%1e9 == 0 && q.To%1e9 == 0 { // the projection of counts by second can answer this form
		where = fmt.Sprintf("ts >= toDateTime(%d, 'UTC') AND ts < toDateTime(%d, 'UTC')", q.From/1e9, q.To/1e9)
	}
	for _, c := range q.Filter {
		where += " AND " + sqlCondition(c)
	}
	sql := fmt.Sprintf("SELECT * FROM d.logs WHERE %s ORDER BY time DESC LIMIT %d", where, q.Newest)
	if q.Count {
		start, value := "0", "''"
		if q.Step > 0 {
			start = fmt.Sprintf("toUnixTimestamp(toStartOfInterval(ts, INTERVAL %d SECOND))", q.Step/time.Second)
		}
		if q.By != "" {
			value = sqlColumn(q.By)
		}
		sql = fmt.Sprintf("SELECT %s AS start, %s AS value, count() AS n FROM d.logs WHERE %s GROUP BY start, value ORDER BY start", start, value, where)
	}
	return "/query", url.Values{"sql": {sql}}
}

func clickHouseMember(l *parsed, object, name, value string) {
	switch {
	case object == "" && name == "time":
		l.time = strings.Replace(value, " ", "T", 1) + "Z"
	case object == "" && name == "message":
		l.Message = value
	case value != "":
		l.Fields = append(l.Fields, line.Field{Name: name, Value: value})
	}
}

func (clickHouse) read(a *oracle.Answer, body io.Reader) error {
	a.Status = oracle.Complete
	if !a.Count {
		_, err := readLines(a, body, format{clickHouseMember, func(x, y key) bool { return x.time >= y.time }})
		return err
	}
	for rows := json.NewDecoder(body); ; {
		var row struct {
			Start, N int64
			Value    string
		}
		if err := rows.Decode(&row); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		a.Lines += row.N
		addBucket(a, time.Unix(row.Start, 0), row.Value, row.N)
	}
}

package drive

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// VictoriaLogs returns the peer that the benchmark compares with.
func VictoriaLogs(access Access) (*HTTPStore, error) { return newHTTPStore(access, victoriaLogs{}) }

// victoriaLogs asks each question in the cheapest way that gives the right
// lines: stream filters for service and level, and text in the message alone,
// with its letter case. Shardlight is asked to look in every field, in any case.
type victoriaLogs struct{}

func (victoriaLogs) ingestPath() string {
	return "/insert/jsonline?_msg_field=message&_time_field=time&_stream_fields=service,level"
}

func (victoriaLogs) checkAccepted([]byte, int) error { return nil }

func (victoriaLogs) rules() oracle.Rules { return oracle.VictoriaLogs }

func (victoriaLogs) reshape(body []byte) []byte { return body }

// expressionHints are word filters that a skilled user would put before the usual
// expressions. A peer's index can use them, which saves it most of the work.
var expressionHints = map[string]struct{ logsQL, words string }{
	`after \d{4} ms`:   {"after ms", "after ms"},
	`took 5\d\d ms`:    {`"took 5"*`, "took ms"},
	`vehicle TB2\d+7 `: {`"vehicle TB2"*`, "vehicle"},
	`(refund|declaration) for order \d+-41\d\d`: {"(refund or declaration)", "for order"},
	`peer 10\.3\.\d+\.\d+:5432`:                 {`"peer 10.3"`, "peer 5432"},
}

func logsQL(filter []oracle.Clause) string {
	var stream, terms []string
	for _, c := range filter {
		switch quoted := strconv.Quote(c.Value); {
		case c.Field == "service" || c.Field == "level":
			stream = append(stream, c.Field+"="+quoted)
		case c.Op == gen.AtLeast:
			terms = append(terms, c.Field+":>="+c.Value)
		case c.Field != "":
			terms = append(terms, c.Field+":="+quoted)
		case c.Op == gen.Substring:
			terms = append(terms, "*"+quoted+"*")
		case c.Op == gen.Pattern:
			terms = append(terms, expressionHints[c.Value].logsQL, "~"+quoted)
		default:
			terms = append(terms, quoted)
		}
	}
	if len(stream) > 0 {
		terms = append(terms, "{"+strings.Join(stream, ",")+"}")
	}
	return strings.Join(terms, " ")
}

func (victoriaLogs) request(q *oracle.Question) (string, url.Values) {
	text := fmt.Sprintf("_time:[%s, %s) %s", timeText(q.From), timeText(q.To), logsQL(q.Filter))
	form := url.Values{"timeout": {q.Timeout.String()}}
	switch {
	case q.Count:
		var by []string
		if q.Step > 0 {
			by = append(by, fmt.Sprintf("_time:%dms", q.Step.Milliseconds()))
		}
		if q.By != "" {
			by = append(by, q.By)
		}
		text += " | stats by (" + strings.Join(by, ",") + ") count() n"
	case q.Newest > 0:
		form.Set("limit", strconv.Itoa(q.Newest)) // which means the newest
	default:
		text += " | sort by (_time)"
	}
	form.Set("query", text)
	return "/select/logsql/query", form
}

func victoriaLogsMember(l *parsed, _, name, value string) {
	switch name {
	case "_time":
		l.time = value
	case "_msg":
		l.Message = value
	case "_stream", "_stream_id":
	default:
		l.Fields = append(l.Fields, line.Field{Name: name, Value: value})
	}
}

func (victoriaLogs) read(a *oracle.Answer, body io.Reader) error {
	a.Status = oracle.Complete
	if !a.Count {
		// The newest lines may come in any order.
		_, err := readLines(a, body, format{victoriaLogsMember, func(x, y key) bool { return a.Newest > 0 || x.time <= y.time }})
		return err
	}
	for rows := json.NewDecoder(body); ; {
		var row map[string]string
		if err := rows.Decode(&row); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		start, timeErr := time.Parse(time.RFC3339Nano, cmp.Or(row["_time"], timeText(0)))
		count, err := strconv.ParseInt(row["n"], 10, 64)
		if err := errors.Join(timeErr, err); err != nil {
			return err
		}
		a.Lines += count
		addBucket(a, start, row[a.By], count)
	}
}

package loki

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/query/logql"
)

// latest leaves room in an int64 for a query's durations.
var latest = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// instant reads a parameter that is RFC 3339, or nanoseconds since 1970, or seconds if it has a fraction or up to ten digits.
func (r *request) instant(name string, fallback int64) (int64, error) {
	text := r.Form.Get(name)
	if text == "" {
		return fallback, nil
	}
	t, err := time.Parse(time.RFC3339, text)
	if strings.Trim(text, "0123456789.") == "" {
		unit := "ns"
		if len(text) <= 10 || strings.Contains(text, ".") {
			unit = "s"
		}
		var since time.Duration
		since, err = time.ParseDuration(text + unit)
		t = time.Unix(0, int64(since))
	}
	if err != nil || t.Unix() < 0 || t.After(latest) {
		return 0, fmt.Errorf("%s must be a time from 1970 to 2199, in Unix nanoseconds, Unix seconds or RFC 3339, and is %.60q", name, text)
	}
	return t.UnixNano(), nil
}

// duration reads a parameter that has units, or is in seconds.
func (r *request) duration(name string, fallback time.Duration) (time.Duration, error) {
	text := r.Form.Get(name)
	if text == "" {
		return fallback, nil
	}
	d, ok := logql.ParseDuration(text)
	if !ok {
		d, ok = logql.ParseDuration(text + "s")
	}
	if !ok || d <= 0 {
		return 0, fmt.Errorf("%s must be a duration above zero, such as 15s, and is %.60q", name, text)
	}
	return d, nil
}

// number reads a parameter for which 0 also means the fallback.
func (r *request) number(name string, fallback, most int) (int, error) {
	n, err := strconv.Atoi(cmp.Or(r.Form.Get(name), "0"))
	if err != nil || n < 0 || n > most {
		return 0, fmt.Errorf("%s must be a whole number up to %d, and is %.60q", name, most, r.Form.Get(name))
	}
	return cmp.Or(n, fallback), nil
}

// span reads start, end and since.
func (r *request) span(usual time.Duration) (s span, err error) {
	now := r.searches.Now()
	since, sinceErr := r.duration("since", usual)
	s.to, err = r.instant("end", now)
	if err := cmp.Or(sinceErr, err); err != nil {
		return s, err
	}
	s.from, err = r.instant("start", min(s.to, now)-int64(since))
	if err == nil && s.from > s.to {
		err = errors.New("end is before start")
	}
	return s, err
}

// The usual spans of a query, and of a question about labels.
const querySpan, labelsSpan = time.Hour, 6 * time.Hour

// parseLogs reads a query for lines. With no text, it is for all of them.
func parseLogs(text string) (*logql.Logs, error) {
	e, err := logql.Parse(cmp.Or(text, "{}"))
	logs, ok := e.(*logql.Logs)
	if err == nil && !ok {
		err = errors.New("this endpoint takes a query for lines, and no metric")
	}
	return logs, err
}

// selection reads the query for lines, and the span.
func (r *request) selection(usual time.Duration) (*logql.Logs, span, error) {
	logs, err := parseLogs(r.Form.Get("query"))
	during, spanErr := r.span(usual)
	return logs, during, cmp.Or(err, spanErr)
}

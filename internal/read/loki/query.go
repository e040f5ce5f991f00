package loki

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/internal/model/query/logql"
)

func serveQuery(r *request) (any, error) {
	e, err := logql.Parse(r.Form.Get("query"))
	at, timeErr := r.instant("time", r.searches.Now())
	if err := cmp.Or(err, timeErr); err != nil {
		return nil, err
	}
	switch e := e.(type) {
	case *logql.Logs:
		return nil, errors.New("a query for lines needs a range: send it to query_range")
	case logql.Scalar:
		return closeResult(appendPoint(openResult("scalar", ""), logql.Point{Time: at, Value: float64(e)})), nil
	}
	all, err := r.evaluate(e, span{at, at}, time.Second)
	if err != nil {
		return nil, err
	}
	return r.seriesResult("vector", all, func(text []byte, points []logql.Point) []byte {
		return appendPoint(append(text, `"value":`...), points[0])
	})
}

func serveQueryRange(r *request) (any, error) {
	e, err := logql.Parse(r.Form.Get("query"))
	during, spanErr := r.span(querySpan)
	if err := cmp.Or(err, spanErr); err != nil {
		return nil, err
	}
	if logs, ok := e.(*logql.Logs); ok {
		return serveLines(r, logs, during)
	}
	step, err := r.step(during)
	if err != nil {
		return nil, err
	}
	all, err := r.evaluate(e, during, step)
	if err != nil {
		return nil, err
	}
	return r.seriesResult("matrix", all, func(text []byte, points []logql.Point) []byte {
		return appendList(append(text, `"values":`...), points, appendPoint)
	})
}

func (r *request) step(during span) (time.Duration, error) {
	const usualSteps = 250
	return r.duration("step", max(time.Duration((during.to-during.from)/usualSteps).Truncate(time.Second), time.Second))
}

// openResult starts a reply. Grafana reads one as a stream, so the type and any other members come before the result.
func openResult(resultType, members string) []byte {
	return []byte(`{"status":"success","data":{"resultType":"` + resultType + `",` + members + `"result":`)
}

func closeResult(text []byte) encoded { return append(text, "}}"...) }

func (r *request) seriesResult(resultType string, all []logql.Series, appendPoints func([]byte, []logql.Point) []byte) (_ any, err error) {
	const usualLabelsBytes, usualPointBytes = 128, 20
	size := 0
	for _, s := range all {
		size += usualLabelsBytes + len(s.Points)*usualPointBytes
	}
	text := closeResult(appendList(slices.Grow(openResult(resultType, ""), size), all, func(text []byte, s logql.Series) []byte {
		if err != nil {
			return text
		}
		labels, _ := json.Marshal(s.Labels)
		escapes := len(labels)
		for name, value := range s.Labels {
			escapes -= len(name) + len(value) + len(`{"":""}`)
		}
		err = r.hold(max(escapes, 0))
		text = append(append(append(text, `{"metric":`...), labels...), ',')
		return append(appendPoints(text, s.Points), '}')
	}))
	return text, err
}

func appendList[T any](text []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	text = append(text, '[')
	for i, item := range items {
		if i > 0 {
			text = append(text, ',')
		}
		text = appendItem(text, item)
	}
	return append(text, ']')
}

func appendPoint(text []byte, p logql.Point) []byte {
	text = appendNumber(append(text, '['), float64(p.Time/int64(time.Millisecond))/1000)
	return append(appendNumber(append(text, `,"`...), p.Value), `"]`...)
}

// appendNumber is quicker for whole numbers, which most times and counts are.
func appendNumber(text []byte, number float64) []byte {
	if number >= 1 && number < 1<<53 && number == math.Trunc(number) {
		return strconv.AppendInt(text, int64(number), 10)
	}
	return strconv.AppendFloat(text, number, 'f', -1, 64)
}

package loki

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
	"github.com/shardlight/shardlight/internal/read/search"
)

const defaultLines, maxLines = 100, 10_000

// ends has the parameter of a search for each direction.
var ends = map[string]string{"": "newest", "backward": "newest", "forward": "oldest"}

func serveLines(r *request, logs *logql.Logs, during span) (any, error) {
	limit, err := r.number("limit", defaultLines, maxLines)
	direction := strings.ToLower(r.Form.Get("direction"))
	switch {
	case err != nil:
		return nil, err
	case ends[direction] == "":
		return nil, fmt.Errorf("direction must be forward or backward, and is %.60q", direction)
	case r.Form.Get("interval") != "":
		return nil, errors.New("the parameter interval is not supported")
	}
	plan, err := logs.Plan(r.schemaOf(during))
	if err != nil {
		return nil, err
	}
	records, err := r.lines(plan, during, ends[direction], limit)
	if err != nil {
		return nil, err
	}
	streams := r.newStreams(plan)
	if err := newLineReader(plan).each(records, streams.add); err != nil {
		return nil, err
	}
	return closeResult(streams.appendTo(slices.Grow(openResult("streams", streams.flags()), len(records)))), nil
}

// lines returns a search's records of the newest or the oldest lines, from that end on.
func (r *request) lines(plan *query.Plan, during span, end string, limit int) ([]byte, error) {
	form := url.Values{end: {strconv.Itoa(limit)}}
	if end == "newest" {
		form.Set("order", "desc")
	}
	return r.ask("search", during, form, nil, search.WithPlan(plan, search.Search))
}

// lineReader reads the lines that a plan gave.
type lineReader struct {
	// asLabels is nil if the nodes have turned the fields into labels.
	asLabels *query.Pipeline
	record   line.Record
	arena    scan.Arena
}

func newLineReader(plan *query.Plan) *lineReader {
	if len(plan.Stages) > 0 {
		return new(lineReader)
	}
	return &lineReader{asLabels: (&query.Plan{Stages: []query.LineStage{new(query.AsLabels)}}).NewPipeline(nil)}
}

// each visits the lines, with their labels as their fields, in order of name. A record is valid only during the call.
func (l *lineReader) each(records []byte, visit func(*line.Record)) error {
	for text := range bytes.Lines(records) {
		if err := l.decode(scan.String(text)); err != nil {
			return err
		}
		if l.asLabels != nil {
			l.asLabels.Run(&l.record)
		}
		labels := l.record.Fields[:0]
		for _, f := range l.record.Fields {
			if label, ok := query.LabelOfField(f.Name); ok {
				labels = append(labels, line.Field{Name: label, Value: f.Value})
			}
		}
		slices.SortFunc(labels, func(a, b line.Field) int { return strings.Compare(a.Name, b.Name) })
		l.record.Fields = labels
		visit(&l.record)
	}
	return nil
}

// decode reads an api.Line, several times faster than package json does.
func (l *lineReader) decode(text string) error {
	l.arena.Reset()
	l.record = line.Record{Fields: l.record.Fields[:0]}
	j := scan.NewJSON(text, &l.arena)
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		switch j.Key() {
		case "time":
			t, err := time.Parse(time.RFC3339, j.String())
			if err != nil {
				return err
			}
			l.record.Time = t.UnixNano()
		case "message":
			l.record.Message = j.String()
		case "fields":
			for ok := j.Enter('{'); ok; ok = j.More('}') {
				l.record.Fields = append(l.record.Fields, line.Field{Name: j.Key(), Value: j.String()})
			}
		default:
			j.Raw()
		}
	}
	return j.Err()
}

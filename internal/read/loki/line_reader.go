package loki

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
)

// lineReader reads the lines that a plan gave.
type lineReader struct {
	// asLabels is nil if the nodes have turned the fields into labels.
	asLabels *query.Pipeline
	// leading are the labels to put first, and led is how many of them the present line has.
	leading []string
	led     int
	// plain says that the present line came with no escapes.
	plain bool
	// layouts are by the names of a line's fields. Most lines share theirs with many others.
	layouts map[string][]slot

	record line.Record // scratch space, as are the rest
	labels []line.Field
	names  []byte
	arena  scan.Arena
}

// slot says where a label's value is: in the field with this index, or else fixed.
type slot struct {
	label, fixed string
	field        int
	lower, leads bool
}

const maxLayouts = 128

func newLineReader(plan *query.Plan) *lineReader {
	l := &lineReader{layouts: map[string][]slot{}}
	if !logql.HasLabels(plan) {
		l.asLabels = (&query.Plan{Stages: []query.LineStage{new(query.AsLabels)}}).NewPipeline(nil)
	}
	return l
}

// each visits the lines, with their labels as their fields, in order of name. A record is valid only during the call.
func (l *lineReader) each(records []byte, visit func(*line.Record)) error {
	var labelled line.Record
	for text := range bytes.Lines(records) {
		if err := l.decode(scan.String(text)); err != nil {
			return err
		}
		l.labels, l.led = l.labels[:0], 0
		for _, s := range l.layout() {
			value := s.fixed
			if value == "" {
				value = l.record.Fields[s.field].Value
			}
			if s.lower {
				value = strings.ToLower(value)
			}
			l.labels = append(l.labels, line.Field{Name: s.label, Value: value})
			if s.leads {
				l.led = len(l.labels)
			}
		}
		labelled = line.Record{Time: l.record.Time, Message: l.record.Message, Fields: l.labels}
		visit(&labelled)
	}
	return nil
}

func (l *lineReader) layout() []slot {
	l.names = l.names[:0]
	for _, f := range l.record.Fields {
		l.names = append(append(l.names, byte(len(f.Name)), byte(len(f.Name)>>8)), f.Name...)
	}
	slots, known := l.layouts[string(l.names)]
	if !known {
		if len(l.layouts) == maxLayouts {
			clear(l.layouts)
		}
		slots = l.newLayout()
		l.layouts[string(l.names)] = slots
	}
	return slots
}

// newLayout sees what becomes of the present line's fields if each has its index as its value.
func (l *lineReader) newLayout() []slot {
	var probe line.Record
	for i, f := range l.record.Fields {
		probe.Fields = append(probe.Fields, line.Field{Name: strings.Clone(f.Name), Value: strconv.Itoa(i)})
	}
	if l.asLabels != nil {
		l.asLabels.Run(&probe)
	}
	slices.SortFunc(probe.Fields, func(a, b line.Field) int { return strings.Compare(a.Name, b.Name) })
	var first, rest []slot
	for _, f := range probe.Fields {
		label, isLabel := query.LabelOfField(f.Name)
		field, err := strconv.Atoi(f.Value)
		s := slot{label: label, field: field, lower: l.asLabels != nil && label == query.DetectedLevelLabel, leads: slices.Contains(l.leading, label)}
		if err != nil {
			s.fixed = f.Value
		}
		if s.leads {
			first = append(first, s)
		} else if isLabel {
			rest = append(rest, s)
		}
	}
	return append(first, rest...)
}

// decode reads an api.Line, several times faster than package json does.
func (l *lineReader) decode(text string) error {
	l.arena.Reset()
	l.plain = !strings.Contains(text, `\`)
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
				name, value, plain := j.PlainMember()
				if !plain {
					name, value = j.Key(), j.String()
				}
				if value != "" {
					l.record.Fields = append(l.record.Fields, line.Field{Name: name, Value: value})
				}
			}
		default:
			j.Raw()
		}
	}
	return j.Err()
}

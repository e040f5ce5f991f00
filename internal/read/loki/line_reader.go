package loki

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
)

// lineReader reads the lines that a plan gave. It leaves their text spelled as in JSON, so that a reply only has to copy it.
type lineReader struct {
	// asLabels is nil if the nodes have turned the fields into labels.
	asLabels *query.Pipeline
	// isOfStream says which labels to put first.
	isOfStream func(label string) bool
	// layouts are by a hash of the names of a line's fields. Most lines share theirs with many others.
	layouts map[uint64]*layout

	// spelled is the present line. Its message and values still have their escapes.
	spelled line.Record
	marks   scan.Specials // scratch space, as is the arena
	arena   scan.Arena
}

// layout says what labels the lines have whose fields have some names. Both lists are in order of label.
type layout struct {
	names            []string
	ofStream, others []slot
}

// slot says where a label's value is: in the field with this index, or else fixed.
type slot struct {
	label, fixed string
	// opening is the JSON from the end of the value before, or from the object's start, up to this value.
	opening string
	field   int
	lower   bool
}

const maxLayouts = 256

func newLineReader(plan *query.Plan) *lineReader {
	l := &lineReader{layouts: map[uint64]*layout{}, isOfStream: func(string) bool { return true }}
	if !logql.HasLabels(plan) {
		l.asLabels = (&query.Plan{Stages: []query.LineStage{new(query.AsLabels)}}).NewPipeline(nil)
	}
	return l
}

// valueIn returns the label's value as it is spelled. A node's escapes are in lower case already.
func (s *slot) valueIn(fields []line.Field) string {
	switch {
	case s.fixed != "":
		return s.fixed
	case s.lower:
		return strings.ToLower(fields[s.field].Value)
	}
	return fields[s.field].Value
}

// each visits the lines, with their labels as their fields, in order of name. A record is valid only during the call.
func (l *lineReader) each(records []byte, visit func(*line.Record)) error {
	var r line.Record
	for text := range bytes.Lines(records) {
		layout, err := l.read(scan.String(text))
		if err != nil {
			return err
		}
		r = line.Record{Time: l.spelled.Time, Message: l.unescaped(l.spelled.Message), Fields: r.Fields[:0]}
		for _, s := range layout.ofStream {
			r.Fields = append(r.Fields, line.Field{Name: s.label, Value: l.unescaped(s.valueIn(l.spelled.Fields))})
		}
		visit(&r)
	}
	return nil
}

func (l *lineReader) unescaped(spelled string) string {
	if !strings.Contains(spelled, `\`) {
		return spelled
	}
	j := scan.NewJSON(`"`+spelled+`"`, &l.arena)
	return j.String()
}

// read makes an api.Line the present line.
func (l *lineReader) read(text string) (*layout, error) {
	l.arena.Reset()
	l.marks.Find(text)
	l.spelled = line.Record{Fields: l.spelled.Fields[:0]}
	j := scan.NewJSON(text, &l.arena)
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		switch j.Key() {
		case "time":
			t, err := time.Parse(time.RFC3339, j.String())
			if err != nil {
				return nil, err
			}
			l.spelled.Time = t.UnixNano()
		case "message":
			l.spelled.Message = spelledString(&j)
		case "fields":
			l.spelled.Fields = l.appendFields(l.spelled.Fields, &j)
		default:
			j.Raw()
		}
	}
	return l.layout(), j.Err()
}

func (l *lineReader) appendFields(fields []line.Field, j *scan.JSON) []line.Field {
	for ok := j.Enter('{'); ok; ok = j.More('}') {
		var afterValue bool
		fields, afterValue = scan.AppendPlainMembers(fields, math.MaxInt, j, &l.marks)
		if !afterValue {
			fields = append(fields, line.Field{Name: j.Key(), Value: spelledString(j)})
		}
	}
	for i := len(fields) - 1; i >= 0; i-- {
		if fields[i].Value == "" { // An empty label is absent.
			fields = slices.Delete(fields, i, i+1)
		}
	}
	return fields
}

// spelledString reads a string, and returns what is between its quotes.
func spelledString(j *scan.JSON) string {
	return strings.TrimSuffix(strings.TrimPrefix(j.Raw(), `"`), `"`)
}

func (l *lineReader) layout() *layout {
	var hash uint64
	for _, f := range l.spelled.Fields {
		if last := len(f.Name) - 1; last >= 0 {
			hash = (hash + uint64(last)<<16 + uint64(f.Name[0])<<8 + uint64(f.Name[last])) * 0x9e3779b97f4a7c15
		}
	}
	known := l.layouts[hash]
	if known == nil || !slices.EqualFunc(known.names, l.spelled.Fields, func(name string, f line.Field) bool { return name == f.Name }) {
		if len(l.layouts) == maxLayouts {
			clear(l.layouts)
		}
		known = l.newLayout()
		l.layouts[hash] = known
	}
	return known
}

// newLayout sees what becomes of the present line's fields if each has its index as its value.
func (l *lineReader) newLayout() *layout {
	count := len(l.spelled.Fields)
	probe := line.Record{Fields: make([]line.Field, count, count+len(query.DerivedLabels))}
	made := &layout{names: make([]string, count)}
	for i, f := range l.spelled.Fields {
		made.names[i] = strings.Clone(f.Name)
		probe.Fields[i] = line.Field{Name: made.names[i], Value: strconv.Itoa(i)}
	}
	if l.asLabels != nil {
		l.asLabels.Run(&probe)
	}
	slices.SortFunc(probe.Fields, func(a, b line.Field) int { return strings.Compare(a.Name, b.Name) })
	for _, f := range probe.Fields {
		label, isLabel := query.LabelOfField(f.Name)
		field, err := strconv.Atoi(f.Value)
		s := slot{label: label, field: field, lower: l.asLabels != nil && label == query.DetectedLevelLabel}
		if err != nil {
			s.fixed = f.Value
		}
		if isLabel && l.isOfStream(label) {
			made.ofStream = appendSlot(made.ofStream, s)
		} else if isLabel {
			made.others = appendSlot(made.others, s)
		}
	}
	return made
}

func appendSlot(slots []slot, s slot) []slot {
	before := `","`
	if len(slots) == 0 {
		before = `{"`
	}
	s.opening = before + s.label + `":"` // A label's name needs no escapes.
	return append(slots, s)
}

package loki

import (
	"bytes"
	"errors"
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
	// isOfStream says which labels are a stream's.
	isOfStream func(label string) bool
	// start is the root of a tree of names. Each line is a path in it, which it mostly shares with many others.
	start fieldName
	// names counts those in the tree and in its layouts.
	names int

	line spelledLine
}

// spelledLine has a line's message, and those of its values that are not empty, still with their escapes.
type spelledLine struct {
	time    int64
	message string
	values  []string
}

// fieldName is a name that has followed some others.
type fieldName struct {
	// opening is the JSON from the name's start up to its value's.
	name, opening string
	before        *fieldName
	next          []*fieldName
	// layout is that of the lines whose last name this is, once there has been one.
	layout *layout
}

// These bound the tree, and the search for one name in it.
const maxNames, maxNextNames = 8192, 16

var errBadLine = errors.New("a node's line cannot be read")

func newLineReader(plan *query.Plan) *lineReader {
	l := &lineReader{isOfStream: func(string) bool { return true }}
	if !logql.HasLabels(plan) {
		l.asLabels = (&query.Plan{Stages: []query.LineStage{new(query.AsLabels)}}).NewPipeline(nil)
	}
	return l
}

// each visits the lines, with their labels as their fields, in order of name. A record is valid only during the call.
func (l *lineReader) each(records []byte, visit func(*line.Record)) error {
	var r line.Record
	for text := range bytes.Lines(records) {
		layout, err := l.read(scan.String(text))
		if err != nil {
			return err
		}
		r = line.Record{Time: l.line.time, Message: unescaped(l.line.message), Fields: r.Fields[:0]}
		for _, s := range layout.ofStream {
			r.Fields = append(r.Fields, line.Field{Name: s.label, Value: unescaped(s.valueIn(l.line.values))})
		}
		visit(&r)
	}
	return nil
}

func unescaped(spelled string) string {
	if !strings.Contains(spelled, `\`) {
		return spelled
	}
	j := scan.NewJSON(`"`+spelled+`"`, new(scan.Arena))
	return j.String()
}

// read takes an api.Line as a node writes it: with no spaces, and with the time, the message and the fields in a row.
func (l *lineReader) read(text string) (*layout, error) {
	_, rest, _ := strings.Cut(text, `"time":"`)
	stamp, rest := cutString(rest)
	t, err := time.Parse(time.RFC3339, stamp)
	rest, hasMessage := strings.CutPrefix(rest, `,"message":"`)
	message, rest := cutString(rest)
	rest, hasFields := strings.CutPrefix(rest, `,"fields":{`)
	if err != nil || !hasMessage || !hasFields {
		return nil, errBadLine
	}
	if l.names > maxNames {
		l.start, l.names = fieldName{}, 0
	}
	last, values := &l.start, l.line.values[:0]
	for !strings.HasPrefix(rest, "}") {
		name := l.nameAfter(last, rest)
		if name == nil {
			return nil, errBadLine
		}
		var value string
		value, rest = cutString(rest[len(name.opening):])
		if value != "" {
			last, values = name, append(values, value)
		}
		rest = strings.TrimPrefix(rest, ",")
	}
	l.line = spelledLine{t.UnixNano(), message, values}
	if last.layout == nil {
		last.layout = newLayout(last.path(len(values)), l.asLabels, l.isOfStream)
		l.names += len(values)
	}
	return last.layout, nil
}

// cutString returns a JSON string up to its closing quote, and what follows that. Both are empty if it has none.
func cutString(text string) (spelled, rest string) {
	end := strings.IndexByte(text, '"')
	if end > 0 && text[end-1] == '\\' {
		for end = strings.IndexByte(text, '\\'); end < len(text) && text[end] != '"'; end++ {
			if text[end] == '\\' {
				end++
			}
		}
	}
	if end < 0 || end >= len(text) {
		return "", ""
	}
	return text[:end], text[end+1:]
}

// nameAfter returns the name that a text starts with, or nil if no string follows that.
func (l *lineReader) nameAfter(before *fieldName, text string) *fieldName {
	for _, known := range before.next {
		if strings.HasPrefix(text, known.opening) {
			return known
		}
	}
	spelled, _ := cutString(strings.TrimPrefix(text, `"`))
	name := &fieldName{opening: `"` + spelled + `":"`, before: before}
	if !strings.HasPrefix(text, name.opening) {
		return nil
	}
	name.name = unescaped(name.opening[1 : 1+len(spelled)])
	before.next = append(before.next[:min(len(before.next), maxNextNames-1)], name)
	l.names++
	return name
}

// path returns the names from the root up to n, which are so many.
func (n *fieldName) path(length int) []string {
	names := make([]string, length)
	for i := length - 1; i >= 0; i, n = i-1, n.before {
		names[i] = n.name
	}
	return names
}

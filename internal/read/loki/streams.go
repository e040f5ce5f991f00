package loki

import (
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
)

const categorizeLabels = "categorize-labels"

// streams divides lines by their labels, and encodes them.
type streams struct {
	// category is empty if every label goes in the stream. Otherwise only the reader's leading ones do, and each entry has the others under this name.
	category string
	reader   *lineReader

	all        []*stream
	byLabels   map[string]*stream
	text       []byte
	labelBytes int
	key        []byte // scratch space
}

// stream has its labels as a JSON object, and where each of its entries starts and ends in the text.
type stream struct {
	labels  string
	entries [][2]int
}

func (r *request) newStreams(plan *query.Plan) *streams {
	s := &streams{byLabels: map[string]*stream{}, reader: newLineReader(plan)}
	switch {
	case !strings.Contains(r.Header.Get("X-Loki-Response-Encoding-Flags"), categorizeLabels):
	case logql.HasLabels(plan): // Grafana then puts a filter on such a label after the stages, where any label can be tested.
		s.category, s.reader.leading = "parsed", r.stream
	default:
		s.category, s.reader.leading = "structuredMetadata", r.stream
	}
	return s
}

// flags returns the member of a reply that says how it is encoded, if it needs one.
func (s *streams) flags() string {
	if s.category == "" {
		return ""
	}
	return `"encodingFlags":["` + categorizeLabels + `"],`
}

// addAll takes the records of a search.
func (s *streams) addAll(records []byte) error {
	return s.reader.each(records, func(r *line.Record) { s.add(r, s.reader.led, s.reader.plain) })
}

// add takes a line, of whose labels so many are those of its stream. plain says that none of its text needs escapes.
func (s *streams) add(r *line.Record, ofStream int, plain bool) {
	if s.category == "" {
		ofStream = len(r.Fields)
	}
	s.key = appendLabels(s.key[:0], r.Fields[:ofStream], plain)
	own := s.byLabels[string(s.key)]
	if own == nil {
		own = &stream{labels: string(s.key)}
		s.byLabels[own.labels], s.all = own, append(s.all, own)
		s.labelBytes += len(own.labels)
	}
	text := strconv.AppendInt(append(s.text, `["`...), r.Time, 10)
	text = appendQuoted(append(text, `",`...), r.Message, plain)
	if s.category != "" {
		text = append(append(append(text, `,{"`...), s.category...), `":`...)
		text = append(appendLabels(text, r.Fields[ofStream:], plain), '}')
	}
	text = append(text, ']')
	own.entries = append(own.entries, [2]int{len(s.text), len(text)})
	s.text = text
}

func appendLabels(text []byte, labels []line.Field, plain bool) []byte {
	text = append(text, '{')
	for i, l := range labels {
		if i > 0 {
			text = append(text, ',')
		}
		text = append(append(append(text, '"'), l.Name...), `":`...) // A label's name needs no escapes.
		text = appendQuoted(text, l.Value, plain)
	}
	return append(text, '}')
}

func appendQuoted(text []byte, value string, plain bool) []byte {
	if plain {
		return append(append(append(text, '"'), value...), '"')
	}
	return scan.AppendQuoted(text, value)
}

// size is about what appendTo would add.
func (s *streams) size() int { return len(s.text) + s.labelBytes }

// appendTo encodes the streams, and forgets them.
func (s *streams) appendTo(text []byte) []byte {
	appendEntry := func(text []byte, at [2]int) []byte { return append(text, s.text[at[0]:at[1]]...) }
	text = appendList(text, s.all, func(text []byte, own *stream) []byte {
		text = append(append(append(text, `{"stream":`...), own.labels...), `,"values":`...)
		return append(appendList(text, own.entries, appendEntry), '}')
	})
	s.all, s.text, s.labelBytes = nil, nil, 0
	clear(s.byLabels)
	return text
}

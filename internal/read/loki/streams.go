package loki

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
)

const categorizeLabels = "categorize-labels"

// streams divides lines by their labels, and encodes them.
type streams struct {
	// category is empty if every label goes in the stream. Otherwise only the stream labels do, and each entry has the others under this name.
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
	if !strings.Contains(r.Header.Get("X-Loki-Response-Encoding-Flags"), categorizeLabels) {
		return s
	}
	s.category, s.reader.isOfStream = "structuredMetadata", func(label string) bool { return slices.Contains(r.stream, label) }
	if logql.HasLabels(plan) { // Grafana then puts a filter on such a label after the stages, where any label can be tested.
		s.category = "parsed"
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
	for text := range bytes.Lines(records) {
		layout, err := s.reader.read(scan.String(text))
		if err != nil {
			return err
		}
		s.add(&s.reader.line, layout)
	}
	return nil
}

func (s *streams) add(l *spelledLine, labels *layout) {
	s.key = appendLabels(s.key[:0], labels.ofStream, l.values)
	own := s.byLabels[string(s.key)]
	if own == nil {
		own = &stream{labels: string(s.key)}
		s.byLabels[own.labels], s.all = own, append(s.all, own)
		s.labelBytes += len(own.labels)
	}
	text := strconv.AppendInt(append(s.text, `["`...), l.time, 10)
	text = append(append(append(text, `","`...), l.message...), '"')
	if s.category != "" {
		text = append(append(append(text, `,{"`...), s.category...), `":`...)
		text = append(appendLabels(text, labels.others, l.values), '}')
	}
	text = append(text, ']')
	own.entries = append(own.entries, [2]int{len(s.text), len(text)})
	s.text = text
}

func appendLabels(text []byte, slots []slot, values []string) []byte {
	if len(slots) == 0 {
		return append(text, "{}"...)
	}
	for i := range slots {
		text = append(append(text, slots[i].opening...), slots[i].valueIn(values)...)
	}
	return append(text, `"}`...)
}

// size is about what appendTo would add.
func (s *streams) size() int {
	const streamBytes, replyBytes = 32, 128
	return len(s.text) + len(s.text)/16 + s.labelBytes + len(s.all)*streamBytes + replyBytes
}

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

package loki

import (
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

const categorizeLabels = "categorize-labels"

// streams divides lines by their labels, and encodes them.
type streams struct {
	// category is empty if every label goes in the stream. Otherwise only those of isStream do, and each entry has the others under this name.
	category string
	isStream map[string]bool

	all      []*stream
	byLabels map[string]*stream
	key      []byte // scratch space
}

// stream has its labels as a JSON object, and its entries as JSON arrays, each after a comma.
type stream struct {
	labels  string
	entries []byte
}

func (r *request) newStreams(plan *query.Plan) *streams {
	s := &streams{byLabels: map[string]*stream{}, isStream: map[string]bool{}}
	for _, label := range r.stream {
		s.isStream[label] = true
	}
	switch {
	case !strings.Contains(r.Header.Get("X-Loki-Response-Encoding-Flags"), categorizeLabels):
	case len(plan.Stages) > 0: // Grafana then puts a filter on such a label after the stages, where any label can be tested.
		s.category = "parsed"
	default:
		s.category = "structuredMetadata"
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

func (s *streams) add(r *line.Record) {
	s.key = s.appendLabels(s.key[:0], r.Fields, true)
	own := s.byLabels[string(s.key)]
	if own == nil {
		own = &stream{labels: string(s.key)}
		s.byLabels[own.labels], s.all = own, append(s.all, own)
	}
	entry := strconv.AppendInt(append(s.key[:0], `,["`...), r.Time, 10)
	entry = scan.AppendQuoted(append(entry, `",`...), r.Message)
	if s.category != "" {
		entry = append(append(append(entry, `,{"`...), s.category...), `":`...)
		entry = append(s.appendLabels(entry, r.Fields, false), '}')
	}
	s.key = append(entry, ']')
	own.entries = append(own.entries, s.key...)
}

func (s *streams) appendLabels(text []byte, labels []line.Field, ofStream bool) []byte {
	text = append(text, '{')
	start := len(text)
	for _, l := range labels {
		if (s.category == "" || s.isStream[l.Name]) != ofStream {
			continue
		}
		if len(text) > start {
			text = append(text, ',')
		}
		text = append(append(append(text, '"'), l.Name...), `":`...) // A label's name needs no escapes.
		text = scan.AppendQuoted(text, l.Value)
	}
	return append(text, '}')
}

// appendTo encodes the streams, and forgets them.
func (s *streams) appendTo(text []byte) []byte {
	text = appendList(text, s.all, func(text []byte, own *stream) []byte {
		text = append(append(append(text, `{"stream":`...), own.labels...), `,"values":[`...)
		return append(append(text, own.entries[1:]...), "]}"...)
	})
	s.all = nil
	clear(s.byLabels)
	return text
}

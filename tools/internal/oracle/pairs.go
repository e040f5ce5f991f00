package oracle

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// DropPairs removes the fields that a store has rightly made of the name=value pairs that end the message's first line, as docs/parsing.md allows.
// A field with any other name or value stays, so the line then differs from the one that was sent.
func DropPairs(r *line.Record) {
	firstLine, _, _ := strings.Cut(r.Message, "\n")
	pairs := lastPairs(firstLine)
	r.Fields = slices.DeleteFunc(r.Fields, func(f line.Field) bool {
		name := f.Name
		switch name {
		case "level", "service", "host", "region": // Every line is sent with these.
			return false
		case "message_original", "time_original":
			name = strings.TrimSuffix(name, "_original")
		}
		want, got := pairs[name], []string{f.Value}
		if len(want) > 1 && json.Unmarshal([]byte(f.Value), &got) != nil {
			return false
		}
		return slices.Equal(got, want)
	})
}

// pairValues returns the values that a line gains for a field which it was sent without.
func (s *subject) pairValues(name string) []string {
	if !s.pairs || !strings.Contains(s.Message, name+"=") {
		return nil
	}
	firstLine, _, _ := strings.Cut(s.Message, "\n")
	return lastPairs(firstLine)[name]
}

// Field is the record's, with the pairs that the store adds.
func (s *subject) Field(name string) (string, bool) {
	value, sent := s.Record.Field(name)
	if sent || name == "" {
		return value, sent
	}
	switch values := s.pairValues(name); len(values) {
	case 0:
		return "", false
	case 1:
		return values[0], true
	default:
		list, _ := json.Marshal(values) // Strings always encode.
		return string(list), true
	}
}

// lastPairs returns each name's distinct values, in order, if two or more pairs end the text. It knows no escapes. A URL is no pair.
func lastPairs(text string) map[string][]string {
	var pairs []line.Field
	for rest, pair, ok := cutLastPair(text); ok; rest, pair, ok = cutLastPair(rest) {
		pairs = append(pairs, pair)
	}
	if len(pairs) < 2 {
		return nil
	}
	values := map[string][]string{}
	for _, pair := range slices.Backward(pairs) {
		if !slices.Contains(values[pair.Name], pair.Value) {
			values[pair.Name] = append(values[pair.Name], pair.Value)
		}
	}
	return values
}

func cutLastPair(text string) (rest string, pair line.Field, ok bool) {
	quoted := ""
	if strings.HasSuffix(text, `"`) || strings.HasSuffix(text, "'") {
		text, quoted = cutLast(text[:len(text)-1], text[len(text)-1])
	}
	rest, word := cutLast(text, ' ')
	name, bare, ok := strings.Cut(word, "=")
	return rest, line.Field{Name: name, Value: bare + quoted}, ok && name != "" && !strings.Contains(name, "://")
}

// cutLast cuts around the last separator. With none, all of the text is after it.
func cutLast(text string, separator byte) (before, after string) {
	at := strings.LastIndexByte(text, separator)
	return text[:max(at, 0)], text[at+1:]
}

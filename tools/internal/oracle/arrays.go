package oracle

import (
	"encoding/json"
	"fmt"
	"strings"
)

// A term with no field tests an array's own text, and that holds every element which has no escape. So only
// escaped elements, and filters that name a member, need the array to be read. The generator asks nothing else of arrays.

func (r Rules) readsArray(value string) bool {
	return r == Current && strings.HasPrefix(value, "[") && strings.HasSuffix(value, "]")
}

// addEscapedElements adds each string of the line's arrays that has an escape, decoded, as a further value.
func (s *subject) addEscapedElements() {
	s.escaped = s.escaped[:0]
	for _, f := range s.Fields {
		if !s.rules.readsArray(f.Value) || !strings.Contains(f.Value, `\`) || !json.Valid([]byte(f.Value)) {
			continue
		}
		for rest := f.Value; strings.Contains(rest, `\`); {
			var quoted, element string
			quoted, rest = cutString(rest)
			isName := strings.HasPrefix(strings.TrimSpace(rest), ":")
			if !isName && strings.Contains(quoted, `\`) && json.Unmarshal([]byte(quoted), &element) == nil {
				s.escaped = append(s.escaped, element)
				s.add(element)
			}
		}
	}
}

// cutString returns the next string of valid JSON, with its quotes.
func cutString(text string) (quoted, rest string) {
	text = text[strings.IndexByte(text, '"'):]
	end := 1
	for ; text[end] != '"'; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	return text[:end+1], text[end+1:]
}

// memberValues returns the elements that have a name such as "items.sku", in which "items" is an array.
func (s *subject) memberValues(name string) (values []string) {
	for _, f := range s.Fields {
		if !strings.HasPrefix(name, f.Name) || !s.rules.readsArray(f.Value) {
			continue
		}
		var array any
		decoder := json.NewDecoder(strings.NewReader(f.Value))
		decoder.UseNumber()
		if decoder.Decode(&array) == nil {
			values = appendElements(values, array, f.Name, name)
		}
	}
	return values
}

func appendElements(values []string, node any, name, wanted string) []string {
	switch node := node.(type) {
	case []any:
		for _, element := range node {
			values = appendElements(values, element, name, wanted)
		}
	case map[string]any:
		for member, element := range node {
			values = appendElements(values, element, name+"."+member, wanted)
		}
	case nil:
		return appendElements(values, "null", name, wanted)
	default:
		if name == wanted {
			return append(values, fmt.Sprint(node))
		}
	}
	return values
}

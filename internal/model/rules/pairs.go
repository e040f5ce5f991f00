package rules

import (
	"sort"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Fields are read out of a message before the rules run. So `password=\S+` matches in the
// message, and not in the field password, whose value is the very text that it is meant to hide.

// spansOfPairs returns, by a field's index, the parts of its value that some spans cover where the message has it after its name.
func spansOfPairs(r *line.Record, spans []span) map[int][]span {
	if len(spans) == 0 {
		return nil
	}
	named, covered := map[string][]int{}, map[int][]span{}
	for i, f := range r.Fields {
		named[lastWord(f.Name)] = append(named[lastWord(f.Name)], i)
	}
	delete(named, "")
	for sign, c := range []byte(r.Message) {
		if c != '=' && c != ':' {
			continue
		}
		rest := afterQuote(strings.TrimLeft(r.Message[sign+1:], " "))
		start := len(r.Message) - len(rest)
		later := spans[sort.Search(len(spans), func(i int) bool { return spans[i].end > start }):]
		if len(later) == 0 {
			break
		}
		for _, i := range named[lastWord(strings.TrimRight(r.Message[:sign], ` "'\`))] {
			value := r.Fields[i].Value
			if len(covered[i]) > len(value) { // A message may repeat a pair without end.
				covered[i] = []span{{0, len(value)}}
			}
			if parts := coveredParts(value, rest, start, later); parts != nil {
				covered[i] = append(covered[i], parts...)
			}
		}
	}
	return covered
}

// coveredParts returns what some spans cover of a value, if text begins with it. The text lies at start, and no span ends before that.
func coveredParts(value, text string, start int, spans []span) (parts []span) {
	if spans[0].start >= start+len(value) {
		return nil
	}
	if !strings.HasPrefix(text, value) {
		if isRespelled(value, text) {
			return []span{{0, len(value)}}
		}
		return nil
	}
	for ; len(spans) > 0 && spans[0].start < start+len(value); spans = spans[1:] {
		parts = append(parts, span{max(spans[0].start-start, 0), min(spans[0].end-start, len(value))})
	}
	return parts
}

// isRespelled reports whether a value and a text agree up to an escape, or up to the end of the first value of a repeated name.
func isRespelled(value, text string) bool {
	value, repeated := strings.CutPrefix(value, `["`)
	same := 0
	for same < min(len(value), len(text)) && value[same] == text[same] {
		same++
	}
	return strings.Contains(text[:min(same+1, len(text))], `\`) || repeated && strings.HasPrefix(value[same:], `"`)
}

func afterQuote(text string) string {
	if rest := strings.TrimLeft(text, `\`); strings.HasPrefix(rest, `"`) || strings.HasPrefix(rest, `'`) {
		return rest[1:]
	}
	return text
}

func lastWord(text string) string {
	return text[len(strings.TrimRightFunc(text, func(r rune) bool { return r == '_' || unicode.IsLetter(r) || unicode.IsDigit(r) })):]
}

package mcp

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// A result is sent twice, as structured content and as text, because a client may show its model either one.
// Both are the same JSON, so no logged text can end its own string, and pass for a verdict or for the end of the data.

// item is a value of decoded JSON, such as a line or a row, with its spelling.
type item struct {
	value any
	json  []byte
	// cost is what it adds to a result.
	cost      int
	shortened bool
}

// excerpt stands for a string of whole bytes, of which text is the start. If orMore is set, that string may itself have been cut.
type excerpt struct {
	text   string
	whole  int
	orMore bool
}

func membersOf(it item) map[string]any {
	members, _ := it.value.(map[string]any)
	return members
}

func totalCost(items []item) (sum int) {
	for _, it := range items {
		sum += it.cost
	}
	return sum
}

// limits bound each string's bytes, and the entries of each list and inner object.
type limits struct{ bytes, entries int }

var (
	unlimited = limits{math.MaxInt, math.MaxInt}
	// tightest still has room for an ID or a time.
	tightest = limits{64, 1}
)

// newItem spells a value, and shortens it as far as need be to cost at most allowance. If it cannot, it comes as near as it can.
func newItem(value any, allowance int) item {
	allowance = max(allowance, tightest.bytes)
	best := spell(value, limits{allowance, allowance})
	if best.cost <= allowance {
		return best
	}
	// Long strings give way first, since a line's other fields say where it is from.
	const roomyBytes = 128
	best = spell(value, tightest)
	search := func(low, high int, at func(int) limits) bool {
		found := false
		for low <= high {
			middle := int(math.Sqrt(float64(low) * float64(high)))
			if it := spell(value, at(middle)); it.cost <= allowance {
				best, found, low = it, true, middle+1+middle/16
			} else {
				high = middle - 1 - middle/16
			}
		}
		return found
	}
	_ = search(roomyBytes, allowance/2, func(n int) limits { return limits{n, allowance} }) ||
		search(1, allowance/4, func(n int) limits { return limits{roomyBytes, n} })
	return best
}

func spell(value any, l limits) item {
	s := speller{limits: l}
	s.value(value, true)
	if _, isObject := value.(map[string]any); isObject && s.shortened {
		s.json = append([]byte(`{"shortened":true,`), s.json[1:]...)
	}
	const separator = len(`,\n,`)
	return item{value: value, json: s.json, cost: costOf(s.json) + separator, shortened: s.shortened}
}

// costOf returns the bytes that some JSON takes in a result: once as it is, and once inside a string. The SDK escapes HTML in both.
func costOf(spelled []byte) int {
	cost := 2 * len(spelled)
	for _, b := range spelled {
		switch b {
		case '"', '\\', '\n':
			cost++
		case '<', '>', '&':
			cost += 2 * (len(`\u003c`) - 1)
		}
	}
	return cost
}

// speller writes JSON within its limits, and marks each place where it leaves something out.
type speller struct {
	limits
	json      []byte
	shortened bool
}

func (s *speller) value(value any, outermost bool) {
	switch value := value.(type) {
	case string:
		s.string(value)
	case excerpt:
		s.excerpt(value)
	case item: // It keeps its spelling, unless the limits are tighter.
		if value.value != nil && s.bytes < len(value.json) {
			s.value(value.value, false)
		} else {
			s.json, s.shortened = append(s.json, value.json...), s.shortened || value.shortened
		}
	case []any:
		s.json = append(s.json, '[')
		for i, element := range value {
			s.comma(i)
			if i == s.entries {
				s.leftOut(len(value) - i)
				break
			}
			s.value(element, false)
		}
		s.json = append(s.json, ']')
	case map[string]any:
		s.object(value, outermost)
	default:
		plain, _ := json.Marshal(value) // It is a number, a boolean or null.
		s.json = append(s.json, plain...)
	}
}

// leading are the members that come first in an object, in this order.
var leading = []string{"pattern", "change", "time", "cluster", "level", "service", "host", "message", "by", "value", "values", "count", "before", "fields", "id"}

func (s *speller) object(members map[string]any, outermost bool) {
	rank := func(name string) uint { return uint(slices.Index(leading, name)) }
	names := slices.SortedFunc(maps.Keys(members), func(a, b string) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), strings.Compare(a, b)) })
	s.json = append(s.json, '{')
	for i, name := range names {
		s.comma(i)
		if i == s.entries && !outermost {
			s.json = append(s.json, `"…":`...)
			s.leftOut(len(names) - i)
			break
		}
		s.string(name)
		if len(name) > s.bytes { // Two names may now be alike.
			s.json = fmt.Appendf(s.json[:len(s.json)-1], `#%d"`, i)
		}
		s.json = append(s.json, ':')
		s.value(members[name], false)
	}
	s.json = append(s.json, '}')
}

func (s *speller) comma(i int) {
	if i > 0 {
		s.json = append(s.json, ',')
	}
}

func (s *speller) leftOut(entries int) {
	s.json, s.shortened = fmt.Appendf(s.json, `"…[+%d more]"`, entries), true
}

func (s *speller) string(text string) { s.excerpt(excerpt{text: text, whole: len(text)}) }

// runeStart returns the last place up to most at which text can be cut.
func runeStart(text string, most int) int {
	end := min(len(text), most)
	for end > 0 && end < len(text) && !utf8.RuneStart(text[end]) {
		end--
	}
	return end
}

// excerpt escapes whatever could end a line or hide from a person, such as a change of direction or a tag character.
func (s *speller) excerpt(e excerpt) {
	end := runeStart(e.text, s.bytes)
	s.json = append(s.json, '"')
	for _, r := range e.text[:end] {
		switch {
		case r == '"', r == '\\':
			s.json = append(s.json, '\\', byte(r))
		case r >= ' ' && r <= '~':
			s.json = append(s.json, byte(r))
		case r == '\n':
			s.json = append(s.json, `\n`...)
		case r == '\t':
			s.json = append(s.json, `\t`...)
		case unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp):
			for _, unit := range utf16.AppendRune(nil, r) {
				s.json = fmt.Appendf(s.json, `\u%04x`, unit)
			}
		default:
			s.json = utf8.AppendRune(s.json, r)
		}
	}
	if end < e.whole {
		mark := "…[+%d bytes]"
		if e.orMore {
			mark = "…[+%d bytes or more]"
		}
		s.json, s.shortened = fmt.Appendf(s.json, mark, e.whole-end), true
	}
	s.json = append(s.json, '"')
}

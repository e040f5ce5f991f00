package rules

import (
	resyntax "regexp/syntax"
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A line may be taken apart before the rules run, by its shipper or by the gateway. Then no text says password=x,
// and a field named password has the x. So a mask that names a field also meets that field spelled as a pair.

// pairSpellings are logfmt's and JSON's: what comes before a name, between it and its value, and after that.
var pairSpellings = [][3]string{{"", "=", ""}, {"", `="`, `"`}, {`"`, `":"`, `"`}, {`"`, `": "`, `"`}, {`"`, `":`, ","}, {`"`, `": `, ","}}

// spellingsOf returns each way in which a line may have had a field, as the text before its sign, the sign, and the text after its value.
// A pair stands alone or beside its neighbours' delimiters, and a dotted name may have been objects inside one another.
func spellingsOf(name string) (all [][3]string) {
	for _, s := range pairSpellings {
		head, sign, tail := s[0]+name, s[1], s[2]
		all = append(all, [3]string{head, sign, tail})
		if s[0] == "" {
			all = append(all, [3]string{" " + head, sign, tail + " "}, [3]string{" " + head, sign, tail})
			continue
		}
		tail = strings.TrimSuffix(tail, ",")
		colon := strings.TrimSuffix(sign, `"`)
		all = append(all,
			[3]string{"," + colon[len(`":`):] + head, sign, tail + ","},
			[3]string{"{" + strings.ReplaceAll(head, ".", colon+`{"`), sign, tail + strings.Repeat("}", 1+strings.Count(name, "."))})
	}
	return all
}

func disguised(name string) string {
	return strings.Map(func(r rune) rune {
		if r == '.' {
			return r
		}
		return 'q'
	}, name)
}

// inQuotes stands in for the bytes that a quoted value would escape, and keeps its length.
var inQuotes = strings.NewReplacer(`"`, "_", `\`, "_", "\n", "_", "\r", "_", "\t", "_")

// wordsOf returns the runs of letters that a sound expression spells out, in lower case. It returns none if no match can have a pair's sign.
func wordsOf(expression string) (words []string) {
	tree, _ := resyntax.Parse(expression, resyntax.Perl)
	program, _ := resyntax.Compile(tree.Simplify()) // It never fails.
	if !slices.ContainsFunc(program.Inst, func(i resyntax.Inst) bool { return i.MatchRune('=') || i.MatchRune(':') }) {
		return nil
	}
	for left := []*resyntax.Regexp{tree}; len(left) > 0; left = append(left[1:], left[0].Sub...) {
		if left[0].Op == resyntax.OpLiteral {
			words = append(words, strings.FieldsFunc(strings.ToLower(string(left[0].Rune)), func(r rune) bool { return !unicode.IsLetter(r) })...)
		}
	}
	return words
}

// mayName reports whether a text has any of the mask's words.
func (m *mask) mayName(text string) bool {
	if len(m.words) == 0 {
		return false
	}
	text = strings.ToLower(text)
	return slices.ContainsFunc(m.words, func(word string) bool { return strings.Contains(text, word) })
}

// spansAsPair returns the parts of a value that the mask covers because of its name, joined.
func (m *mask) spansAsPair(v *value) (covered []span) {
	if !m.mayName(v.name) {
		return nil
	}
	sent := strings.TrimSuffix(v.name, line.SecondSuffix) // Ingest numbers a member whose name a label has.
	last := strings.LastIndexByte(sent, '.') + 1
	names := []string{v.name, sent, v.name[last:], sent[last:]}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		others := spellingsOf(disguised(name))
		for i, spelling := range spellingsOf(name) {
			text := v.text
			if strings.HasPrefix(spelling[2], `"`) {
				text = inQuotes.Replace(text)
			}
			// What matches after any name, as `\S+:\S+@` may, does not name this one.
			if spans := m.acrossSign(spelling, text); spans != nil && m.acrossSign(others[i], text) == nil {
				covered = append(covered, spans...)
			}
		}
	}
	return joined(covered)
}

// acrossSign returns what a match that begins by a pair's name covers of its value.
func (m *mask) acrossSign(spelling [3]string, text string) []span {
	head := spelling[0] + spelling[1]
	matches := slices.DeleteFunc(m.matches(head+text+spelling[2]), func(s span) bool { return s.Start >= len(spelling[0]) })
	return within(matches, span{Start: len(head), End: len(head) + len(text)})
}

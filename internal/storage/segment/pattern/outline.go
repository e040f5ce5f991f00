package pattern

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

// outlinesOf returns texts of which the pattern of a value with the phrase has at least one, or nil.
// A word that the phrase cuts may stand in the pattern, or be the end or the start of a slot's word:
//
//	phrase     age=5      as in /age=5\d/
//	outlines   age=_  _=_
func outlinesOf(p query.Term) []string {
	text := p.Word
	first, firstEnd, _ := NextWord(text, 0)
	if next, end, _ := NextWord(text, firstEnd); next == end || !query.IsASCII(text) {
		return nil
	}
	from, to := 0, len(text)
	heads, tails := []string{""}, []string{""}
	if first == 0 && !p.Starts {
		from, heads = firstEnd, formsOfPiece(text[:firstEnd])
	}
	for !p.Ends && classes[text[to-1]] != 0 {
		to--
	}
	if to < len(text) {
		tails = formsOfPiece(text[to:])
	}
	middle := string(Append(nil, text[from:to]))
	var outlines []string
	for _, head := range heads {
		for _, tail := range tails {
			outlines = append(outlines, head+middle+tail)
		}
	}
	return outlines
}

// formsOfPiece returns what a pattern may have in place of a piece of a word.
func formsOfPiece(piece string) []string {
	slot := string([]byte{slotMark})
	if ClassOf(piece).HasDigit() {
		return []string{slot}
	}
	return []string{piece, slot}
}

// hasOutlines reports whether the current pattern has an outline of each of the leaf's phrases.
func (m *Matcher) hasOutlines() bool {
	has := func(outline string) bool { return m.patternHas(outline, false, false) }
	return !slices.ContainsFunc(m.leaf.outlines, func(outlines []string) bool { return !slices.ContainsFunc(outlines, has) })
}

package pattern

import (
	"bytes"
	"slices"

	"github.com/shardlight/shardlight/internal/base/find"
	"github.com/shardlight/shardlight/internal/model/query"
)

// outline is what a pattern may have in place of a phrase.
type outline struct {
	text string
	// head may be set if the text starts with a slot for a word that the phrase cuts. That word must end with it.
	head *piece
}

// outlinesOf returns outlines of which the pattern of a value with the phrase has at least one, or nil.
// A word that the phrase cuts may stand in the pattern, or be the end or the start of a slot's word:
//
//	phrase     age=5      as in /age=5\d/
//	outlines   age=_  _=_
func outlinesOf(p query.Term) []outline {
	text := p.Word
	first, firstEnd, _ := NextWord(text, 0)
	if next, end, _ := NextWord(text, firstEnd); next == end || !query.IsASCII(text) {
		return nil
	}
	from, to := 0, len(text)
	heads, tails := []string{""}, []string{""}
	var cut *piece
	if first == 0 && !p.Starts {
		from, heads = firstEnd, formsOfPiece(text[:firstEnd])
	}
	if from >= tellingBytes {
		cut = new(newPiece(query.Term{Word: text[:from], Ends: true}))
	}
	for !p.Ends && classes[text[to-1]] != 0 {
		to--
	}
	if to < len(text) {
		tails = formsOfPiece(text[to:])
	}
	middle := string(Append(nil, text[from:to]))
	var outlines []outline
	for _, head := range heads {
		for _, tail := range tails {
			o := outline{text: head + middle + tail}
			if head == oneSlot {
				o.head = cut
			}
			outlines = append(outlines, o)
		}
	}
	return outlines
}

// formsOfPiece returns what a pattern may have in place of a piece of a word.
func formsOfPiece(piece string) []string {
	if ClassOf(piece).HasDigit() {
		return []string{oneSlot}
	}
	return []string{piece, oneSlot}
}

// hasOutlines reports whether the current group has an outline of each of the leaf's phrases.
func (m *Matcher) hasOutlines() bool {
	return !slices.ContainsFunc(m.leaf.outlines, func(outlines []outline) bool { return !slices.ContainsFunc(outlines, m.hasOutline) })
}

func (m *Matcher) hasOutline(o outline) (has bool) {
	if o.head == nil {
		return m.patternHas(o.text, false, false)
	}
	// The text, such as "_ _", may stand at most slots, but few of them can end with the head.
	// So that is asked first, unless it may take a search of very many words.
	at, passed := -1, 0
	for i := 0; i < len(m.slots) && !has; i++ {
		s := &m.slots[i]
		dear := s.kind == kindWord && m.wordsOf(s) > m.store.earlyWords()
		if !dear && !m.mayHold(s, o.head) {
			continue
		}
		for ; passed <= i; passed++ {
			at += 1 + bytes.IndexByte(m.pattern[at+1:], slotMark)
		}
		m.file.Meter.Spend(len(o.text))
		has = find.HasPrefix(m.pattern[at:], o.text) && m.mayHold(s, o.head)
	}
	return has
}

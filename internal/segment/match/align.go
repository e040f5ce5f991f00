package match

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// This file serves Text and Exact leaves. Their matches begin and end at word
// boundaries, so a match covers each slot wholly or not at all, and the text
// that lies over a slot says which cell it needs.

// equality asks that a column's number, with the bits of ignore set, be cell.
type equality struct {
	column       int
	cell, ignore uint64
}

// possible reports whether the bytes that never vary in c allow the equality.
func (e *equality) possible(c *block.Column) bool {
	return (c.Fixed|e.ignore^e.cell)&^(c.Ceiling()^c.Fixed) == 0
}

func (r *rule) possible(columns []block.Column) bool {
options:
	for _, option := range r.options {
		for _, e := range option {
			if !e.possible(&columns[e.column]) {
				continue options
			}
		}
		return true
	}
	return r.walk != nil
}

func (r *rule) holds(cells *block.Cells, i int) bool {
	return slices.ContainsFunc(r.options, func(option []equality) bool { return allHold(option, cells, i) })
}

func allHold(equalities []equality, cells *block.Cells, i int) bool {
	for _, e := range equalities {
		if cells.Get(e.column, i)|e.ignore != e.cell {
			return false
		}
	}
	return true
}

// matchesWith tests one value that stands for many: the pattern with these
// cells, and the filler in its other slots. The filler can be no part of a
// match, and makes the same word boundaries as any cell. So if this value
// matches, then so does every value of the pattern that has these cells.
func (l *leaf) matchesWith(p pattern.Pattern, equalities []equality) bool {
	if len(equalities) == 0 && l.filler == pattern.Filler {
		return l.matches(p.Text())
	}
	w, text, from := l.witness[:0], p.Text(), 0
	for slot := range p.Slots() {
		offset, kind := p.Slot(slot)
		w, from = append(w, text[from:offset]...), offset+1
		if len(equalities) > 0 && equalities[0].column == 1+slot {
			w, equalities = kind.Append(w, equalities[0].cell), equalities[1:]
		} else {
			w = append(w, l.filler)
		}
	}
	l.witness = append(w, text[from:]...)
	return l.matches(block.AsString(l.witness))
}

// judgeText tries each way to lay the leaf's text over the pattern's slots.
func (l *leaf) judgeText(p pattern.Pattern) verdict {
	var room [4][]equality
	options := room[:0]
	l.options = l.options[:0]
	for slot := range p.Slots() {
		before := p.Literal(slot)
		// at is where in the leaf's text this slot, the first that it covers, begins.
		for at := 0; at < len(l.folded) && at <= len(before); at++ {
			if at > 0 && !mayEndWith(before, l.folded[at-1]) {
				continue
			}
			l.spend(len(l.folded) - at)
			start := len(l.options)
			if l.align(p, slot, l.folded[at:]) && l.matchesWith(p, l.options[start:]) {
				options = append(options, l.options[start:])
			} else {
				l.options = l.options[:start]
			}
		}
	}
	return l.ruleOf(options)
}

// mayEndWith reports whether literal, once folded, could end with c.
func mayEndWith(literal string, c byte) bool {
	last := literal[len(literal)-1]
	return last >= utf8.RuneSelf || last|0x20 == c|0x20
}

// align adds the equalities that hold if folded text begins at a slot, and
// reports whether it can.
func (l *leaf) align(p pattern.Pattern, slot int, text string) bool {
	for ; text != ""; slot++ {
		if slot == p.Slots() {
			return false
		}
		_, kind := p.Slot(slot)
		cell, n := kind.Take(text)
		if n == 0 {
			return false
		}
		e := equality{column: 1 + slot, cell: cell}
		if kind == pattern.Word {
			e.ignore = caseBits(cell)
		}
		l.options = append(l.options, e)
		var ok bool
		if text, ok = skipFolded(text[n:], p.Literal(slot+1)); !ok {
			return false
		}
	}
	return true
}

// caseBits returns the bit that tells each letter of a Word cell from its other case.
func caseBits(word uint64) uint64 { return word & (0x40 * lowBits) >> 1 }

// skipFolded returns what is left of text after literal, if they agree once
// literal is folded, for as long as both last.
func skipFolded(text, literal string) (rest string, ok bool) {
	for text != "" && literal != "" {
		if text[0] == literal[0] && text[0] < utf8.RuneSelf {
			text, literal = text[1:], literal[1:]
			continue
		}
		var buf [utf8.UTFMax]byte
		_, size := utf8.DecodeRuneInString(literal)
		folded := query.AppendFold(buf[:0], literal[:size])
		if len(text) < len(folded) || text[:len(folded)] != string(folded) {
			return "", false
		}
		text, literal = text[len(folded):], literal[size:]
	}
	return text, true
}

func (l *leaf) judgeExact(p pattern.Pattern) verdict {
	l.options = l.options[:0]
	rest, ok := strings.CutPrefix(l.Value, p.Literal(0))
	for slot := 0; ok && slot < p.Slots(); slot++ {
		_, kind := p.Slot(slot)
		cell, n := kind.Take(rest)
		l.options = append(l.options, equality{column: 1 + slot, cell: cell})
		rest, ok = strings.CutPrefix(rest[n:], p.Literal(slot+1))
		ok = ok && n > 0
	}
	if !ok || rest != "" || !l.matchesWith(p, l.options) {
		return never
	}
	return l.ruleOf([][]equality{l.options})
}

func (l *leaf) ruleOf(options [][]equality) verdict {
	if len(options) == 0 {
		return never
	}
	return l.addRule(nil, options)
}

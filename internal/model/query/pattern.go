package query

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/find"
)

// Piece is a part of a term: literal text, or one wildcard.
type Piece struct {
	Text     string
	Wildcard byte // '*' for any characters, '?' for one letter or digit, or 0
}

func joinPieces(pieces []Piece, spell func(string) string) string {
	var b strings.Builder
	for _, p := range pieces {
		if p.Wildcard != 0 {
			b.WriteByte(p.Wildcard)
		} else {
			b.WriteString(spell(p.Text))
		}
	}
	return b.String()
}

// Unquoted spells pieces with their text as it is.
func Unquoted(pieces []Piece) string {
	return joinPieces(pieces, func(text string) string { return text })
}

// pattern is the operand of a Pattern leaf.
type pattern struct {
	pieces []Piece // as typed
	// runs are the folded pieces between the stars. Each is a fixed number of characters.
	runs [][]Piece
	// whole says that the pattern must match a whole value, and not just whole words.
	whole bool
	// counts says that it has a wildcard for one character.
	counts bool
}

// NewPattern returns a Pattern leaf. No two pieces of text may be neighbours.
func NewPattern(field string, pieces []Piece, whole bool) *Node {
	n := &Node{Op: Pattern, Field: field, Value: Unquoted(pieces), Starts: true, Ends: true}
	n.pattern = &pattern{pieces: pieces, runs: [][]Piece{nil}, whole: whole}
	if len(pieces) == 1 {
		n.setOperand(parseTerm(pieces[0].Text))
	} else if strings.HasSuffix(n.Value, ".*") && pieces[len(pieces)-1].Wildcard != 0 && allIn(n.Value[len(pieces[0].Text):], ".*") {
		n.setOperand(parseOctets(pieces[0].Text))
	}
	n.ascii = true
	for i, p := range pieces {
		if p.Wildcard == '*' {
			n.pattern.runs = append(n.pattern.runs, nil)
			continue
		}
		p.Text = Fold(p.Text)
		n.ascii, n.pattern.counts = n.ascii && IsASCII(p.Text), n.pattern.counts || p.Wildcard != 0
		run := &n.pattern.runs[len(n.pattern.runs)-1]
		*run = append(*run, p)
		n.require(p.Text, i == 0, i == len(pieces)-1)
	}
	return n
}

func (n *Node) matchPattern(v string, meter *Meter) bool {
	test := func(s string) bool {
		_, _, ok := n.findPattern(s, 0, meter)
		return ok
	}
	if isBareASCII(v) || n.ascii && !n.pattern.counts && showsItsASCII(v) {
		return test(v)
	}
	return withFolded(v, meter, test)
}

// findPattern returns the bounds of the first match in s[from:], which is folded or need not be.
// The first place where a run fits is the best, as it leaves most for the rest.
func (n *Node) findPattern(s string, from int, meter *Meter) (start, end int, ok bool) {
	runs, whole := n.pattern.runs, n.pattern.whole
	at := from
	for i, run := range runs {
		first, last := i == 0, i == len(runs)-1
		for ; ; at++ {
			if last && whole && !n.pattern.counts { // It can stand only at the end.
				at = max(at, len(s)-textBytes(run))
			}
			at = skipToRun(s, at, run)
			if at > len(s) || first && whole && at > 0 {
				return 0, 0, false
			}
			end = matchRun(s, at, run, meter)
			if end >= 0 && (!first || n.mayStart(s, at)) && (!last || end == len(s) || !whole && n.mayEnd(s, end)) {
				break
			}
		}
		if first {
			start = at
		}
		at = end
	}
	return start, end, true
}

func textBytes(run []Piece) (bytes int) {
	for _, p := range run {
		bytes += len(p.Text)
	}
	return bytes
}

// skipToRun returns the first offset from at where run could start, or one past the end of s.
func skipToRun(s string, at int, run []Piece) int {
	if len(run) == 0 || run[0].Text == "" || at > len(s) {
		return at
	}
	probe := find.NewProbe(run[0].Text)
	skipped := probe.Next(asBytes(s[at:]))
	if skipped < 0 {
		return len(s) + 1
	}
	return at + skipped
}

// matchRun returns where run ends if it starts at s[at], or -1.
func matchRun(s string, at int, run []Piece, meter *Meter) int {
	meter.Spend(1)
	if !isCharacterEdge(s, at) {
		return -1
	}
	for _, p := range run {
		meter.Spend(1 + len(p.Text))
		if p.Wildcard == 0 {
			if !find.HasPrefix(asBytes(s[at:]), p.Text) || !isCharacterEdge(s, at+len(p.Text)) {
				return -1
			}
			at += len(p.Text)
			continue
		}
		c, end := nextCharacter(s, at)
		if c != joining && c != single && s[at:end] != "?" {
			return -1
		}
		at = end
	}
	return at
}

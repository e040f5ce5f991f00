package query

import (
	"math"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This file works out what every match of an expression contains, for an index to look up.

// maxChoices bounds the look-ups that one expression asks of an index.
const maxChoices = 64

// sequenceOf appends the parts of re that every match passes through, in order.
// A nil part stands for unknown text.
func sequenceOf(dst []*syntax.Regexp, re *syntax.Regexp) []*syntax.Regexp {
	switch {
	case re.Op == syntax.OpConcat || re.Op == syntax.OpCapture:
		for _, sub := range re.Sub {
			dst = sequenceOf(dst, sub)
		}
		return dst
	case re.Op == syntax.OpPlus || re.Op == syntax.OpRepeat && re.Min > 0:
		if separates(re.Sub[0]) {
			return append(dst, re.Sub[0])
		}
		if isDigit(re.Sub[0]) {
			dst = append(dst, slices.Repeat(re.Sub[:1], max(re.Min, 1))...)
			if re.Op == syntax.OpRepeat && re.Min == re.Max {
				return dst
			}
			return append(dst, nil)
		}
		return append(sequenceOf(append(dst, nil), re.Sub[0]), nil)
	}
	return append(dst, re)
}

// separates reports whether no word can go on across a part, as with ^, $ and \s.
// \b is not such a part, as it takes é for a separator.
func separates(re *syntax.Regexp) bool {
	if re == nil {
		return false
	}
	switch re.Op {
	case syntax.OpBeginLine, syntax.OpEndLine, syntax.OpBeginText, syntax.OpEndText:
		return true
	case syntax.OpCharClass:
		for i := 0; i < len(re.Rune); i += 2 {
			if re.Rune[i+1] >= utf8.RuneSelf || slices.Contains(asciiWord[re.Rune[i]:re.Rune[i+1]+1], true) {
				return false
			}
		}
		return true
	}
	return false
}

// requireLiterals notes the literal text in a sequence.
func (n *Node) requireLiterals(parts []*syntax.Regexp) {
	if n.coloured {
		parts = outsideEscapes(parts)
	}
	for i, part := range parts {
		if !isLiteral(part) {
			continue
		}
		starts := i > 0 && separates(parts[i-1])
		ends := i+1 < len(parts) && separates(parts[i+1])
		folded := Fold(string(part.Rune))
		for {
			cut := strings.IndexFunc(folded, isUncertain)
			if cut < 0 {
				break
			}
			n.require(folded[:cut], starts, false)
			_, size := utf8.DecodeRuneInString(folded[cut:])
			folded, starts = folded[cut+size:], false
		}
		n.require(folded, starts, ends)
		if folded != "" && asciiWord[folded[len(folded)-1]] {
			n.requireDigits(parts[i+1:])
		} else if folded != "" && i+1 < len(parts) && isDigit(parts[i+1]) {
			noteDigits(&n.Phrases[len(n.Phrases)-1], parts[i+1:])
		}
	}
}

// requireDigits notes the digits that follow the latest term, if that is only the start of a word.
func (n *Node) requireDigits(parts []*syntax.Regexp) {
	t := n.Terms[len(n.Terms)-1]
	if !t.Starts || t.Ends {
		return
	}
	noteDigits(&t, parts)
	n.Terms[len(n.Terms)-1], n.TextTerms[len(n.TextTerms)-1] = t, t
	noteDigits(&n.Phrases[len(n.Phrases)-1], parts)
}

// noteDigits sets what a term or a phrase knows of the digits in the parts that follow it.
func noteDigits(t *Term, parts []*syntax.Regexp) {
	for t.Digits < len(parts) && isDigit(parts[t.Digits]) {
		t.Digits++
	}
	if t.Digits > 0 {
		t.notNext = math.MaxUint16
		for r := range slices.Chunk(parts[0].Rune, 2) {
			t.notNext &^= 2<<(r[1]-'0') - 1<<(r[0]-'0')
		}
	}
	// After a letter, folding may remove more than selectors: the dot above an i.
	endsWithDigit := t.Digits > 0 || t.Word[len(t.Word)-1]-'0' <= 9
	t.NoMoreDigits = endsWithDigit && t.Digits < len(parts) && rulesOutDigit(parts[t.Digits])
	t.GoesOn = t.NoMoreDigits && (parts[t.Digits].Op == syntax.OpLiteral || parts[t.Digits].Op == syntax.OpCharClass)
}

// isDigit reports whether a part is one ASCII digit.
func isDigit(re *syntax.Regexp) bool {
	return re != nil && re.Op == syntax.OpCharClass && len(re.Rune) > 0 && re.Rune[0] >= '0' && re.Rune[len(re.Rune)-1] <= '9'
}

// rulesOutDigit reports whether no ASCII digit can come where a part does, after a digit.
func rulesOutDigit(re *syntax.Regexp) bool {
	switch {
	case re == nil:
		return false
	case re.Op == syntax.OpLiteral:
		return re.Rune[0] < '0' || re.Rune[0] > '9'
	case re.Op != syntax.OpCharClass:
		return separates(re) || re.Op == syntax.OpWordBoundary
	}
	for i := 0; i < len(re.Rune); i += 2 {
		if re.Rune[i] <= '9' && re.Rune[i+1] >= '0' {
			return false
		}
	}
	return true
}

// requireChoice notes the terms of an alternation in a sequence, if each of its
// branches has a longer word than the expression is otherwise known to need.
func (n *Node) requireChoice(parts []*syntax.Regexp) {
	best := longestWord(n.Terms)
	for i, part := range parts {
		if !isChoice(part) {
			continue
		}
		first := i
		if i > 0 && isLiteral(parts[i-1]) && !slices.ContainsFunc(parts[i-1].Rune, unicode.IsSpace) {
			first--
		}
		var choices [][]Term
		worst := math.MaxInt
		for _, sequence := range branchesOf(parts[first : i+1]) {
			branch := Node{coloured: n.coloured}
			branch.requireLiterals(joinLiterals(sequence))
			choices = append(choices, branch.Terms)
			worst = min(worst, longestWord(branch.Terms))
		}
		if worst > best {
			n.Choices, best = choices, worst
		}
	}
}

func isLiteral(re *syntax.Regexp) bool { return re != nil && re.Op == syntax.OpLiteral }

func isChoice(re *syntax.Regexp) bool {
	return re != nil && re.Op == syntax.OpAlternate && len(re.Sub) <= maxChoices
}

// branchesOf writes out a sequence's alternations, as far as maxChoices sequences allow.
// That undoes the work of the parser, which turns refused|reset into re(?:fused|set).
func branchesOf(parts []*syntax.Regexp) (branches [][]*syntax.Regexp) {
	for pending := [][]*syntax.Regexp{parts}; len(pending) > 0; {
		parts, pending = pending[0], pending[1:]
		at := slices.IndexFunc(parts, isChoice)
		if at < 0 || len(branches)+len(pending)+len(parts[at].Sub) > maxChoices {
			branches = append(branches, parts)
			continue
		}
		for _, sub := range parts[at].Sub {
			pending = append(pending, slices.Concat(parts[:at], sequenceOf(nil, sub), parts[at+1:]))
		}
	}
	return branches
}

// joinLiterals returns a sequence with each run of literals as one.
func joinLiterals(parts []*syntax.Regexp) (joined []*syntax.Regexp) {
	for _, part := range parts {
		if last := len(joined) - 1; last >= 0 && isLiteral(joined[last]) && isLiteral(part) {
			joined[last] = &syntax.Regexp{Op: syntax.OpLiteral, Rune: slices.Concat(joined[last].Rune, part.Rune)}
		} else {
			joined = append(joined, part)
		}
	}
	return joined
}

func longestWord(terms []Term) (bytes int) {
	for _, t := range terms {
		bytes = max(bytes, len(t.Word))
	}
	return bytes
}

// isUncertain reports whether a folded value might lack r where an expression
// matched it. U+FFFD also matches invalid UTF-8, marks are sorted among the
// value's other marks, and ι has a mark among its letter cases.
func isUncertain(r rune) bool { return r == utf8.RuneError || r == 'ι' || unicode.IsMark(r) }

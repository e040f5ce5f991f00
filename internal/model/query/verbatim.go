package query

import (
	"regexp/syntax"
	"slices"
	"strings"
)

// Verbatim returns an Exact or Regexp leaf that takes a value as its bytes, colour codes included. It does not
// look at an array's elements, or at other spellings of a character. Any other node is returned as it is.
//
// An index has text without its colour codes. So the leaf's terms may miss a value that has an ESC: see Coloured.
func (n *Node) Verbatim() *Node {
	if n.Op != Exact && n.Op != Regexp {
		return n
	}
	verbatim := *n
	verbatim.verbatim = true
	return &verbatim
}

// IsVerbatim reports whether the leaf came from Verbatim.
func (n *Node) IsVerbatim() bool { return n.verbatim }

// IsColoured reports whether the leaf came from Coloured, and so matches only values that have an ESC.
func (n *Node) IsColoured() bool { return n.coloured }

// HasEscape reports whether v has an ESC, with which each colour code starts.
func HasEscape(v string) bool { return strings.IndexByte(v, escape) >= 0 }

func (n *Node) matchVerbatim(v string, meter *Meter) bool {
	if n.Op == Exact {
		return v == n.Value
	}
	return (!n.coloured || HasEscape(v)) && n.expression.matchBytes(v, meter)
}

// Coloured returns a leaf for those matches of a verbatim leaf that have an ESC, with terms that hold for them.
// For example, "merge" may be the end of ESC[0m and then "erge". It returns nil if the leaf's own terms hold.
// The leaf is for a table to match, and cannot be sent in a plan.
func (n *Node) Coloured() *Node {
	if !n.verbatim || n.Op != Regexp || n.expression.seesEscapes {
		return nil
	}
	c := &Node{Op: Regexp, Field: n.Field, Value: n.Value, expression: n.expression, verbatim: true, coloured: true}
	c.requireLiterals(n.expression.parts)
	c.requireChoice(n.expression.parts)
	if slices.Equal(c.Phrases, n.Phrases) && slices.EqualFunc(c.Choices, n.Choices, slices.Equal) {
		return nil
	}
	return c
}

// outsideEscapes returns what is sure to be left of a sequence's match, once the terminal escapes are taken out of the value.
func outsideEscapes(parts []*syntax.Regexp) (left []*syntax.Regexp) {
	mayBeInside := true
	for _, part := range parts {
		switch {
		case isLiteral(part) && mayBeInside:
			length, ends := escapeEndIn(part.Rune)
			if length > 0 {
				left = append(left, nil)
			}
			if length < len(part.Rune) {
				left = append(left, &syntax.Regexp{Op: syntax.OpLiteral, Rune: part.Rune[length:]})
			}
			mayBeInside = !ends
		case staysOutside(part, mayBeInside):
			left, mayBeInside = append(left, part), false
		default:
			left, mayBeInside = append(left, nil), true
		}
	}
	return left
}

// escapeEndIn returns how much of a text's start may belong to an escape that began before it, and whether that surely goes no further.
func escapeEndIn(text []rune) (length int, ends bool) {
	if text[0] == '[' {
		length++
	}
	for length < len(text) && '0' <= text[length] && text[length] <= '?' {
		length++
	}
	if length < len(text) && '@' <= text[length] && text[length] <= '~' {
		return length + 1, true
	}
	if length == len(text) {
		return length, false
	}
	if text[0] == '[' { // It may be an escape's last character.
		return 1, true
	}
	return 0, true
}

// staysOutside reports whether a part can neither start an escape nor, if one may have begun, go on with it.
func staysOutside(part *syntax.Regexp, mayBeInside bool) bool {
	if part == nil || part.Op != syntax.OpCharClass {
		return isLiteral(part) || separates(part)
	}
	for r := range slices.Chunk(part.Rune, 2) {
		if r[0] <= escape && escape <= r[1] || mayBeInside && r[0] <= '~' && '0' <= r[1] {
			return false
		}
	}
	return true
}

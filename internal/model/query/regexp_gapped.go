package query

import (
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/find"
)

// gappedText is an expression such as /timeout/ or /(?i)order.*failed/: pieces of ASCII text in one line, in order.
// It is the commonest kind, and an automaton would take a step for each byte of its gaps.
type gappedText struct {
	pieces []gappedPiece
	// anyCase says that some piece ignores letter case. The value must then be one that showsItsASCII.
	anyCase bool
}

type gappedPiece struct {
	// text is in lower case if anyCase is set.
	text    string
	anyCase bool
	probe   find.Probe
}

// gappedTextOf returns nil for any other kind of expression.
func gappedTextOf(re *syntax.Regexp) *gappedText {
	parts := []*syntax.Regexp{re}
	if re.Op == syntax.OpConcat {
		parts = re.Sub
	}
	g, afterGap := new(gappedText), true
	for _, part := range parts {
		switch {
		case part.Op == syntax.OpStar && part.Sub[0].Op == syntax.OpAnyCharNotNL:
			afterGap = true
		case afterGap && isLiteral(part) && !spellsBeyondASCII(part) && !slices.Contains(part.Rune, '\n'):
			p := gappedPiece{text: string(part.Rune), anyCase: part.Flags&syntax.FoldCase != 0}
			if p.anyCase {
				p.text = strings.ToLower(p.text)
			}
			p.probe = find.NewProbe(p.text)
			g.pieces, g.anyCase, afterGap = append(g.pieces, p), g.anyCase || p.anyCase, false
		default:
			return nil
		}
	}
	if len(g.pieces) == 0 {
		return nil
	}
	return g
}

// match takes the first place of each piece, which leaves most of the line for the others.
func (g *gappedText) match(v string, meter *Meter) bool {
	for {
		after, found := g.pieces[0].cut(v, meter)
		if !found || len(g.pieces) == 1 {
			return found
		}
		var rest string
		rest, v, _ = strings.Cut(after, "\n")
		for i := 1; i < len(g.pieces) && found; i++ {
			rest, found = g.pieces[i].cut(rest, meter)
		}
		if found {
			return true
		}
	}
}

// cut returns what follows the piece's first occurrence.
func (p *gappedPiece) cut(s string, meter *Meter) (after string, found bool) {
	for ; ; s = s[1:] {
		at := p.probe.Next(asBytes(s))
		if at < 0 {
			return "", false
		}
		meter.Spend(len(p.text))
		s = s[at:]
		if strings.HasPrefix(s, p.text) || p.anyCase && find.HasPrefix(asBytes(s), p.text) {
			return s[len(p.text):], true
		}
	}
}

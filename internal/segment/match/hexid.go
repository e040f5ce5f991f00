package match

import (
	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// hexIDLen returns the length of p's values if they are one hexadecimal word, or 0.
func hexIDLen(p pattern.Pattern) (digits int) {
	for i := range p.Slots() {
		_, kind := p.Slot(i)
		if kind < pattern.LowerHex || len(p.Text()) != p.Slots() {
			return 0
		}
		digits += kind.HexLen()
	}
	return digits
}

// judgeHexID serves a Prefix, Suffix or Substring leaf on an ID of that many
// digits. Each place where the text could lie is an equality on some of the bits.
func (l *leaf) judgeHexID(p pattern.Pattern, digits int) verdict {
	var options [][]equality
	for at := 0; at+len(l.folded) <= digits; at++ {
		if l.Op == query.Prefix && at > 0 || l.Op == query.Suffix && at+len(l.folded) < digits {
			continue
		}
		var option []equality
		for slot, start := 0, 0; slot < p.Slots(); slot++ {
			_, kind := p.Slot(slot)
			end := start + kind.HexLen()
			if from, to := max(start, at), min(end, at+len(l.folded)); from < to {
				cell, n := (pattern.LowerHex + pattern.Kind(to-from-1)).Take(l.folded[from-at:])
				if n == 0 {
					return never
				}
				ignore := ^((uint64(1)<<(4*n) - 1) << (4 * (end - to)))
				option = append(option, equality{1 + slot, cell<<(4*(end-to)) | ignore, ignore})
			}
			start = end
		}
		options = append(options, option)
	}
	return l.ruleOf(options)
}

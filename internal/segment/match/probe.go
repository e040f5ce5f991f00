package match

import (
	"strings"

	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/pattern"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// Judging a pattern costs as much as comparing 2,000 lines. So where a part has
// many patterns, and the text has a number, it is quicker to look for that
// number in every column first, and judge only the patterns of the lines found.
const minProbedChoices = 3

// probe is a cell. A match in a Regular pattern has one of the leaf's probes.
type probe struct {
	equality
	isNumber bool
}

// probesFor picks the longest run with a digit, as likely the rarest.
// It also returns that run's first digits.
func probesFor(folded string) (probes []probe, digits string) {
	longest := ""
	for start, end := pattern.NextRun(folded, 0); start < end; start, end = pattern.NextRun(folded, end) {
		if end-start >= len(longest) && pattern.HasDigit(folded[start:end]) {
			longest = folded[start:end]
		}
	}
	if longest == "" || strings.Contains(folded, "\x1b") {
		return nil, ""
	}
	number, word, hex, hexOK := pattern.FirstCells(longest)
	if number != 0 {
		probes = append(probes, probe{equality{cell: number}, true})
	}
	if word != 0 {
		probes = append(probes, probe{equality: equality{cell: word, ignore: caseBits(word)}})
	}
	if hexOK {
		probes = append(probes, probe{equality: equality{cell: hex}})
	}
	digits = strings.TrimLeft(longest, "abcdefghijklmnopqrstuvwxyz")
	return probes, digits[:len(digits)-len(strings.TrimLeft(digits, "0123456789"))]
}

// probePart is matchPart for a leaf that has probes.
func (r *run) probePart(l *leaf, part int, live, out rowset.Set) error {
	p, sketch := &r.Parts[part], &r.sketches.Parts[part]
	choices, g := r.Choices(p), &r.Groups[p.Group]
	start, end := int(g.Start), int(g.End)
	// Text that has the number in it, and not in a slot, is for matchPart.
	for i := 0; !sketch.Regular() && i < len(choices); i++ {
		v := r.noted(choices[i])
		if *v == never || *v == probesSuffice {
			continue
		}
		if s := r.sketches.Of(choices[i]); !s.Regular() && l.need.Met(s) && l.mayBeInText(r.Pattern(choices[i])) {
			return r.matchPart(l, p, live, out)
		}
		if *v == unknown {
			*v = probesSuffice
		}
	}
	var cells block.Cells
	columns := r.Columns(p)
	for column := 1; column < len(columns); column++ {
		for _, probe := range l.probes {
			if probe.column = column; !probe.isNumber && sketch.OnlyNumbers() || !probe.possible(&columns[column]) {
				continue
			}
			var err error
			if cells, err = r.Cells(p); err != nil {
				return err
			}
			r.compare(&cells, []equality{probe.equality}, unknown, start, live, r.probed)
		}
	}
	if cells.Lines == 0 {
		return nil
	}
	for place := range r.probed.In(start, end) {
		if v := r.verdictOn(l, choices[cells.Get(0, place-start)]); v != never && r.matchLine(l, v, p, &cells, place-start) {
			out.Add(place)
		}
	}
	return nil
}

// mayBeInText reports whether p could match with no cell that a probe finds.
func (l *leaf) mayBeInText(p pattern.Pattern) bool {
	text := p.Text()
	l.spend(len(text))
	return strings.Contains(text, l.probedDigits) || strings.Contains(text, "\u212a") || strings.Contains(text, "\u017f")
}

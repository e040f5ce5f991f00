package query

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// An expression tells few characters beyond ASCII apart. So those are divided into ranges that it takes alike, and a step is remembered for a whole range.

// wideStepsPerState bounds the room for those steps, to about that of the steps on ASCII.
const wideStepsPerState = utf8.RuneSelf

func (a *Automaton) stepWide(s State, r rune) State {
	if a.bounds == nil {
		a.bounds = wideBounds(a.program)
	}
	at, _ := slices.BinarySearch(a.bounds, r+1)
	if int(s) >= len(a.wide) || a.wide[s] == nil {
		if a.wideSteps+len(a.bounds) > wideStepsPerState*a.limit {
			return a.advance(s, r)
		}
		a.wide = append(a.wide, make([][]State, len(a.states)-len(a.wide))...)
		a.wide[s], a.wideSteps = make([]State, len(a.bounds)), a.wideSteps+len(a.bounds)
	}
	if a.wide[s][at] == Untried {
		a.wide[s][at] = a.advance(s, r)
	}
	return a.wide[s][at]
}

// wideBounds returns the end of each range beyond ASCII, in order.
func wideBounds(program *syntax.Prog) []rune {
	bounds := []rune{unicode.MaxRune + 1}
	add := func(first, last rune) {
		if last >= utf8.RuneSelf {
			bounds = append(bounds, first, last+1)
		}
	}
	seen := map[*rune]bool{} // The repeats of a class share its list.
	for _, inst := range program.Inst {
		if len(inst.Rune) == 0 || seen[&inst.Rune[0]] {
			continue
		}
		if len(inst.Rune) > 1 {
			seen[&inst.Rune[0]] = true
			for pair := range slices.Chunk(inst.Rune, 2) {
				add(pair[0], pair[1])
			}
			continue
		}
		r := inst.Rune[0]
		add(r, r)
		for other := unicode.SimpleFold(r); other != r && syntax.Flags(inst.Arg)&syntax.FoldCase != 0; other = unicode.SimpleFold(other) {
			add(other, other)
		}
	}
	slices.Sort(bounds)
	return slices.Clone(slices.Compact(bounds))
}

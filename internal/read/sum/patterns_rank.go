package sum

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
)

// leading returns up to n rows, in the order of the reply.
func (t *patternTable) leading(n int) []*patternRow {
	ranked := t.ranked()
	chosen := map[*patternRow]bool{}
	for _, p := range alternate(ranked, n) {
		chosen[p] = true
	}
	return slices.DeleteFunc(ranked, func(p *patternRow) bool { return !chosen[p] })
}

// alternate takes up to n rows, in turn the first and the largest that are left. Thousands of new patterns so cannot crowd out the common ones.
func alternate(ranked []*patternRow, n int) (rows []*patternRow) {
	largest, taken := slices.SortedFunc(slices.Values(ranked), largestFirst), map[*patternRow]bool{}
	for i := 0; i < len(ranked) && len(rows) < n; i++ {
		for _, p := range [...]*patternRow{ranked[i], largest[i]} {
			if !taken[p] && len(rows) < n {
				taken[p], rows = true, append(rows, p)
			}
		}
	}
	return rows
}

// ranked returns the rows that have lines in the range, in the order of the reply.
func (t *patternTable) ranked() (rows []*patternRow) {
	for _, p := range t.rows {
		if p.lines > 0 {
			rows = append(rows, p)
		}
	}
	if t.request.Compare == 0 {
		slices.SortFunc(rows, largestFirst)
		return rows
	}
	slices.SortFunc(rows, func(a, b *patternRow) int {
		if a.tier() != b.tier() {
			return cmp.Compare(a.tier(), b.tier())
		}
		if a.change() == api.Surging && a.lines-a.before != b.lines-b.before {
			return cmp.Compare(b.lines-b.before, a.lines-a.before)
		}
		return largestFirst(a, b)
	})
	return rows
}

func largestFirst(a, b *patternRow) int {
	if a.lines != b.lines {
		return cmp.Compare(b.lines, a.lines)
	}
	return strings.Compare(a.text, b.text)
}

// isRise reports whether the lines have at least doubled, and by three standard deviations of what chance would give.
func (p *patternRow) isRise() bool {
	rise := float64(p.lines) - float64(p.before)
	return p.lines >= 2*p.before && rise*rise >= 9*float64(p.lines+p.before)
}

func (p *patternRow) change() api.Change {
	switch {
	case p.before == 0:
		return api.New
	case p.isRise():
		return api.Surging
	}
	return ""
}

// tier puts the new first, and then the surging. But any range has many new patterns with a few lines, which must not bury a surge.
func (p *patternRow) tier() int {
	switch isNew, isRise := p.before == 0, p.isRise(); {
	case isNew && isRise:
		return 0
	case isRise:
		return 1
	case isNew:
		return 2
	}
	return 3
}

package match

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// maxDistinct is the most verdicts for which a part is compared plane by plane,
// once for each. With more, it is quicker to go line by line.
const maxDistinct = 12

// matchPart judges each of a part's patterns, and applies the verdicts to its lines.
func (r *run) matchPart(l *leaf, p *block.Part, live, out rowset.Set) error {
	r.choices, r.distinct = r.choices[:0], r.distinct[:0]
	for _, choice := range r.Choices(p) {
		v := r.verdictOn(l, choice)
		r.choices = append(r.choices, v)
		if len(r.distinct) <= maxDistinct && !slices.Contains(r.distinct, v) {
			r.distinct = append(r.distinct, v)
		}
	}
	g := &r.Groups[p.Group]
	start, end := int(g.Start), int(g.End)
	few := len(r.distinct) <= maxDistinct
	switch {
	case few && !slices.ContainsFunc(r.distinct, func(v verdict) bool { return v != never && (v < firstRule || l.rule(v).possible(r.Columns(p))) }):
		return nil
	case len(r.distinct) == 1 && r.distinct[0] == always:
		out.AddRange(start, end)
		return nil
	}
	cells, err := r.Cells(p)
	if err != nil {
		return err
	}
	if !few {
		for place := range live.In(start, end) {
			if v := r.choices[cells.Get(0, place-start)]; v != never && r.matchLine(l, v, p, &cells, place-start) {
				out.Add(place)
			}
		}
		return nil
	}
	for _, v := range r.distinct {
		switch {
		case v == never:
		case v == always:
			r.matchChoices(&cells, start, live, out)
		case v < firstRule || l.rule(v).walk != nil:
			r.matchEach(l, v, p, &cells, start, live, out)
		default:
			for _, equalities := range l.rule(v).options {
				l.spend(cells.Lines)
				r.compare(&cells, equalities, v, start, live, out)
			}
		}
	}
	return nil
}

func (r *run) matchLine(l *leaf, v verdict, p *block.Part, cells *block.Cells, i int) bool {
	switch {
	case v == always:
		return true
	case v == bareNumber:
		return l.matchNumber(cells.Get(1, i))
	case v >= firstRule && l.rule(v).walk == nil:
		l.spend(len(l.rule(v).options))
		return l.rule(v).holds(cells, i)
	case v >= firstRule:
		if state := l.rule(v).walk.run(l.automaton, cells, i); state != overflowed && (state != accepted || l.automatonIsExact) {
			return state == accepted
		}
	}
	r.reader.Reset()
	return l.matches(r.reader.Value(&r.View, p, cells, i))
}

// matchChoices adds the lines whose patterns always match.
func (r *run) matchChoices(cells *block.Cells, start int, live, out rowset.Set) {
	const fewChoices = 6
	var chosen [fewChoices]int
	n := 0
	for choice, v := range r.choices {
		if v != always {
			continue
		}
		if n == fewChoices {
			r.compare(cells, nil, always, start, live, out)
			return
		}
		chosen[n], n = choice, n+1
	}
	for _, choice := range chosen[:n] {
		r.compare(cells, []equality{{cell: uint64(choice)}}, unknown, start, live, out)
	}
}

// planeTest asks that a plane's byte, with the bits of ignore set, equal want.
// Both are repeated in every byte of their words.
type planeTest struct {
	plane        []byte
	want, ignore uint64
}

const lowBits = 0x0101010101010101

// window returns a bit for each of the 64 lines from i that passes.
func (t *planeTest) window(i int) uint64 {
	b, want, ignore := (*[64]byte)(t.plane[i:]), t.want, t.ignore
	// Each word has a high bit set in the bytes that pass. Shifted apart, the
	// eight make an 8 by 8 matrix of bits, whose transpose is the answer.
	m := equalBytes(b[0:], want, ignore)>>7 | equalBytes(b[8:], want, ignore)>>6 |
		equalBytes(b[16:], want, ignore)>>5 | equalBytes(b[24:], want, ignore)>>4 |
		equalBytes(b[32:], want, ignore)>>3 | equalBytes(b[40:], want, ignore)>>2 |
		equalBytes(b[48:], want, ignore)>>1 | equalBytes(b[56:], want, ignore)
	swap := (m ^ m>>7) & 0x00aa00aa00aa00aa
	m ^= swap ^ swap<<7
	swap = (m ^ m>>14) & 0x0000cccc0000cccc
	m ^= swap ^ swap<<14
	swap = (m ^ m>>28) & 0x00000000f0f0f0f0
	return m ^ swap ^ swap<<28
}

func equalBytes(b []byte, want, ignore uint64) uint64 {
	const low7 = 0x7f * lowBits
	differ := binary.LittleEndian.Uint64(b) | ignore ^ want
	return ^(differ&low7 + low7 | differ | low7)
}

// maxPlaneTests planes leave so few lines that the rest are best read one by one.
const maxPlaneTests = 3

// compare adds the lines that satisfy every equality, and whose pattern has the
// verdict v, if that is known.
func (r *run) compare(cells *block.Cells, equalities []equality, v verdict, start int, live, out rowset.Set) {
	var tests [maxPlaneTests]planeTest
	n, untested := 0, false
	for _, e := range equalities {
		column := &cells.Columns[e.column]
		if !e.possible(column) {
			return
		}
		left := column.Varying & block.NonzeroBytes(^e.ignore)
		for ; left != 0 && n < maxPlaneTests; left, n = left&(left-1), n+1 {
			at := bits.TrailingZeros8(left) & 7
			tests[n] = planeTest{cells.Plane(e.column, at), e.cell >> (8 * at) & 0xff * lowBits, e.ignore >> (8 * at) & 0xff * lowBits}
		}
		untested = untested || left != 0
	}
	mixed := v != unknown && len(r.distinct) > 1
	for i := 0; i < cells.Lines; i += 64 {
		window := live.Window(start+i, start+cells.Lines)
		for t := 0; t < n && window != 0; t++ {
			window &= tests[t].window(i)
		}
		if window == 0 {
			continue
		}
		for left := window; (mixed || untested) && left != 0; left &= left - 1 {
			line := i + bits.TrailingZeros64(left)
			if mixed && r.choices[cells.Get(0, line)] != v || untested && !allHold(equalities, cells, line) {
				window &^= left & -left
			}
		}
		out.AddWindow(start+i, window)
	}
}

package match

import (
	"encoding/binary"
	"math/bits"

	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// maxDistinct is the most verdicts for which a part is compared plane by plane,
// once for each. With more, it is quicker to go line by line.
const maxDistinct = 12

// matchPart applies the verdicts in r.choices to a part's lines.
func (r *run) matchPart(l *leaf, p *block.Part, live, out rowset.Set) error {
	g := &r.Groups[p.Group]
	start, end := int(g.Start), int(g.End)
	byPlanes, possible := len(r.distinct) <= maxDistinct, false
	for _, v := range r.distinct {
		byPlanes = byPlanes && v != rendered && v != bareNumber && (v < firstRule || l.rule(v).walk == nil)
		possible = possible || v != never && (v < firstRule || l.rule(v).possible(r.Columns(p)))
	}
	switch {
	case byPlanes && !possible:
		return nil
	case len(r.distinct) == 1 && r.distinct[0] == always:
		out.AddRange(start, end)
		return nil
	}
	cells, err := r.Cells(p)
	if err != nil {
		return err
	}
	if !byPlanes {
		for place := range live.In(start, end) {
			if v := r.choices[cells.Get(0, place-start)]; v != never && r.matchLine(l, v, p, &cells, place-start) {
				out.Add(place)
			}
		}
		return nil
	}
	for _, v := range r.distinct {
		switch v {
		case never:
		case always:
			r.matchChoices(&cells, start, live, out)
		default:
			for _, equalities := range l.rule(v).options {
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
		return l.rule(v).holds(cells, i)
	case v >= firstRule:
		if state := l.rule(v).walk.run(l.automaton, cells, i); state != overflowed && (state != accepted || l.automatonIsExact) {
			return state == accepted
		}
	}
	r.reader.Reset()
	return l.MatchValue(r.reader.Value(r.Block, p, cells, i))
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
func (t *planeTest) window(i int) (passed uint64) {
	const low7 = 0x7f * lowBits
	bytes := (*[64]byte)(t.plane[i:])
	for at := 0; at < 64; at += 8 {
		differ := binary.LittleEndian.Uint64(bytes[at:]) | t.ignore ^ t.want
		zeros := ^(differ&low7 + low7 | differ | low7)
		passed = passed>>8 | zeros>>7*0x0102040810204080&(0xff<<56)
	}
	return passed
}

// compare adds the lines that satisfy every equality, and whose pattern has the
// verdict v, if that is known.
func (r *run) compare(cells *block.Cells, equalities []equality, v verdict, start int, live, out rowset.Set) {
	tests := r.tests[:0]
	for _, e := range equalities {
		column := &cells.Columns[e.column]
		if !e.possible(column) {
			return
		}
		for left := column.Varying; left != 0; left &= left - 1 {
			n := bits.TrailingZeros8(left)
			tests = append(tests, planeTest{cells.Plane(e.column, n), e.cell >> (8 * n) & 0xff * lowBits, e.ignore >> (8 * n) & 0xff * lowBits})
		}
	}
	r.tests = tests
	mixed := v != unknown && len(r.distinct) > 1
	for i := 0; i < cells.Lines; i += 64 {
		window := live.Window(start+i, start+cells.Lines)
		for t := 0; t < len(tests) && window != 0; t++ {
			window &= tests[t].window(i)
		}
		for left := window; mixed && left != 0; left &= left - 1 {
			if r.choices[cells.Get(0, i+bits.TrailingZeros64(left))] != v {
				window &^= left & -left
			}
		}
		if window != 0 {
			out.AddWindow(start+i, window)
		}
	}
}

package match

import (
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/pattern"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

// A sieve serves comparisons and expressions on short numbers, such as times
// and statuses. It has an outcome for each Number cell of 16 bits, filled in as
// cells are met, so that most lines cost one look-up.
type sieve [1 << 16]outcome

type outcome uint8

// Only fails has its lowest bit set.
const (
	unsifted outcome = iota
	fails
	passes
	_
	unsettled // other cells have a say
)

// maxSieves bounds a Matcher's memory.
const maxSieves = 16

// sieveFor returns a verdict's sieve and the column that it tests, or nil.
func (l *leaf) sieveFor(v verdict) (s *sieve, column int) {
	column = 1
	if v >= firstRule {
		first := &l.rule(v).walk.hops[0]
		if column = first.column; first.kind != pattern.Number {
			return nil, 0
		}
	} else if v != bareNumber {
		return nil, 0
	}
	if s = l.sieves[v]; s == nil && l.matcher.sieves < maxSieves {
		if l.sieves == nil {
			l.sieves = map[verdict]*sieve{}
		}
		s = new(sieve)
		l.sieves[v], l.matcher.sieves = s, l.matcher.sieves+1
	}
	return s, column
}

func (l *leaf) sift(v verdict, cell uint64) outcome {
	state := rejected
	if v != bareNumber {
		w := l.rule(v).walk
		state = w.hops[0].take(l.automaton, w.start, cell)
	} else if l.matchNumber(cell) {
		return passes
	}
	switch {
	case state == rejected:
		return fails
	case state == accepted && l.automatonIsExact:
		return passes
	}
	return unsettled
}

// matchEach adds the lines whose pattern has the verdict v, and which match. v
// is one that needs a look at each line.
func (r *run) matchEach(l *leaf, v verdict, p *block.Part, cells *block.Cells, start int, live, out rowset.Set) {
	// A sieve costs as much as 5,000 lines to make, and a little for every line.
	const minLines = 32
	end, mixed := start+cells.Lines, len(r.distinct) > 1
	var s *sieve
	if n := live.CountIn(start, end); n >= minLines && n >= cells.Lines/16 {
		var column int
		if s, column = l.sieveFor(v); s != nil && cells.Columns[column].Ceiling() < uint64(len(s)) {
			r.shorts = cells.Shorts(r.shorts, column)
		} else {
			s = nil
		}
	}
	for i := 0; i < cells.Lines; i += 64 {
		window := live.Window(start+i, end)
		if s != nil && window != 0 {
			window &^= s.failing((*[64]uint16)(r.shorts[i : i+64]))
		}
		for line := range rowset.Bits(window, i) {
			known := unsettled
			if s != nil {
				if known = s[r.shorts[line]]; known == unsifted {
					known = l.sift(v, uint64(r.shorts[line]))
					s[r.shorts[line]] = known
				}
			}
			if known == fails || mixed && r.choices[cells.Get(0, line)] != v || known == unsettled && !r.matchLine(l, v, p, cells, line) {
				window &^= 1 << (line & 63)
			}
		}
		out.AddWindow(start+i, window)
	}
}

// failing has a bit for each of the cells that is known to fail.
func (s *sieve) failing(cells *[64]uint16) (window uint64) {
	for i := 0; i < len(cells); i += 8 {
		c := (*[8]uint16)(cells[i:])
		outcomes := uint64(s[c[0]]) | uint64(s[c[1]])<<8 | uint64(s[c[2]])<<16 | uint64(s[c[3]])<<24 |
			uint64(s[c[4]])<<32 | uint64(s[c[5]])<<40 | uint64(s[c[6]])<<48 | uint64(s[c[7]])<<56
		window |= outcomes & lowBits * 0x0102040810204080 >> 56 << (i & 63)
	}
	return window
}

package model

import "slices"

// cursors models one replica, A, that pulls from another, B. A's cursor must
// never pass over a batch of B's that A lacks.
type cursors struct {
	faults  int
	without rule
}

const batches = 2

// log is B's disk.
type log struct {
	order [batches]uint8 // batch numbers, from 1
	end   uint8
	chain [5]struct{ incarnation, start uint8 }
	runs  uint8
}

type cursor struct{ incarnation, pos uint8 }

// puller is what A holds.
type puller struct {
	holds  set
	cursor cursor
}

type pair struct {
	b, backup log
	a, stored puller // in memory, and on disk
	faults    uint8
	// listed is a listing whose batches A has yet to fetch.
	listed  cursor
	missing set
}

func (cursors) start() (p pair) {
	p.b.chain[0].incarnation, p.b.runs = 1, 1
	p.backup = p.b
	return p
}

// resume is where B starts a listing for a cursor.
func (m cursors) resume(l log, c cursor) uint8 {
	if m.without == cursorsRewind {
		return min(c.pos, l.end)
	}
	pos := uint8(0)
	for _, link := range l.chain[:l.runs] {
		pos = min(pos, link.start)
		if link.incarnation == c.incarnation {
			pos = c.pos
		}
	}
	return pos
}

func (l log) between(after, through uint8) (s set) {
	for _, batch := range l.order[after:through] {
		s |= 1 << batch
	}
	return s
}

func (l log) incarnation() uint8 { return l.chain[l.runs-1].incarnation }

func (m cursors) steps(p pair, visit func(pair, step)) {
	try := func(how string, change func(*pair)) {
		next := p
		change(&next)
		visit(next, step{format: how})
	}
	for batch := uint8(1); batch <= batches; batch++ {
		if !slices.Contains(p.b.order[:p.b.end], batch) {
			try("B stores batch "+string('0'+batch), func(p *pair) { p.b.order[p.b.end] = batch; p.b.end++ })
		}
	}
	try("B's disk is copied", func(p *pair) { p.backup = p.b })
	try("A gets a listing", func(p *pair) {
		p.listed = cursor{p.b.incarnation(), p.b.end}
		p.missing = p.b.between(m.resume(p.b, p.a.cursor), p.b.end) &^ p.a.holds
	})
	if p.listed.incarnation == p.b.incarnation() || p.listed.incarnation != 0 && (p.missing == 0 || m.without == fetchFromSameIncarnation) {
		try("A fetches what B has of the listing", func(p *pair) {
			p.a = puller{p.a.holds | p.missing&p.b.between(0, p.b.end), p.listed}
			p.listed, p.missing = cursor{}, 0
		})
	}
	try("A syncs", func(p *pair) { p.stored = p.a })
	if m.without == cursorsBehindData {
		try("A stores only its cursor", func(p *pair) { p.stored.cursor = p.a.cursor })
	}
	if int(p.faults) == m.faults {
		return
	}
	p.faults++
	startB := func(p *pair) {
		p.b.chain[p.b.runs].incarnation, p.b.chain[p.b.runs].start = p.faults+1, p.b.end
		p.b.runs++
	}
	try("B restarts", startB)
	try("B restarts from the copy", func(p *pair) { p.b = p.backup; startB(p) })
	try("B restarts with an empty disk", func(p *pair) { p.b = log{}; startB(p) })
	try("A loses power", func(p *pair) { p.a, p.listed, p.missing = p.stored, cursor{}, 0 })
	try("A finds damage", func(p *pair) {
		p.a.holds, p.listed, p.missing = 0, cursor{}, 0
		if m.without != damageResetsCursors {
			p.a.cursor = cursor{}
		}
		p.stored = p.a
	})
}

func (m cursors) wrong(p pair) string {
	if p.b.between(0, m.resume(p.b, p.a.cursor))&^p.a.holds != 0 {
		return "B's listings leave out a batch that A lacks"
	}
	return ""
}

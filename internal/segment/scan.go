package segment

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/filter"
	"github.com/shardlight/shardlight/internal/segment/rowset"
)

const (
	// One step may rule out maxSkips blocks by their filters, or fewer if that
	// could take over maxFilterReads.
	maxSkips, maxFilterReads = 64, 2048
	// Where more blocks than this overlap in time, a scan holds on to only the
	// one that it is reading, and leaves the rest to the cache's limit.
	maxHeld = 8
	// A scan cannot let go of an excerpt, and one of long lines is nearly as large
	// as its block. Once it holds this much of them, it opens the blocks instead.
	maxExcerptBytes = 16 << 20
)

// scanner opens blocks in the order of their nearer ends, each only when it
// could hold the next line, and merges the open ones.
type scanner struct {
	plan    *Plan
	bounds  Range
	sign    int // 1 or -1, the direction
	waiting []*blockRef
	opened  int       // how many of waiting
	open    []*cursor // a heap
	key     line.Key
	found   bool // key is that of open[0]
	// excerptBytes is the sum over open.
	excerptBytes int

	spare  []*cursor
	reader block.Reader
	bucket [filter.BucketSize]byte
}

// cursor is the matches of one block that a scan has yet to return.
type cursor struct {
	ref  *blockRef
	view block.View
	rows *block.Rows // nil while the block is not held
	// excerptBytes is the size of view if that is an excerpt, which ref would not give back.
	excerptBytes int
	// places are in key order. They count only if they are in matches.
	places  []uint16
	matches rowset.Set
	own     []uint16
	place   int // of the next match
	key     line.Key
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// scanHandle makes a second Close harmless, though the scanner is reused.
type scanHandle struct{ *scanner }

// Scan visits the lines that match, in key order, or in reverse.
func (l *blockList) Scan(p *Plan, r Range, descending bool) Scanner {
	s := scanners.Get().(*scanner)
	s.plan, s.bounds, s.sign, s.key, s.opened, s.found = p, r, 1, r.After, 0, false
	if descending {
		s.sign, s.key = -1, r.Before
	}
	for i := range l.blocks {
		if b := &l.blocks[i]; b.MaxTime >= r.After.Time && b.MinTime <= r.Before.Time {
			s.waiting = append(s.waiting, b)
		}
	}
	if descending {
		slices.SortFunc(s.waiting, func(a, b *blockRef) int { return cmp.Compare(b.MaxTime, a.MaxTime) })
	} else {
		slices.SortFunc(s.waiting, func(a, b *blockRef) int { return cmp.Compare(a.MinTime, b.MinTime) })
	}
	return &scanHandle{s}
}

func (h *scanHandle) Close() {
	if s := h.scanner; s != nil {
		for _, c := range s.open {
			s.retire(c)
		}
		clear(s.waiting)
		clear(s.open)
		s.plan, s.waiting, s.open, h.scanner = nil, s.waiting[:0], s.open[:0], nil
		scanners.Put(s)
	}
}

func (s *scanner) retire(c *cursor) {
	s.excerptBytes -= c.excerptBytes
	*c = cursor{matches: c.matches, own: c.own}
	if len(s.spare) < maxHeld {
		s.spare = append(s.spare, c)
	}
}

func (s *scanner) Key() line.Key { return s.key }

func (s *scanner) Record(r *line.Record) error {
	s.reader.Reset()
	c := s.open[0]
	return s.reader.Record(&c.view, c.rows, c.place, r)
}

// Pin is a line that has been found and not yet read. It holds its block in memory.
type Pin struct {
	view  block.View
	rows  *block.Rows
	place int
}

func (s *scanner) Pin() Pin {
	c := s.open[0]
	return Pin{c.view, c.rows, c.place}
}

// Record reads the line into r, whose strings are valid until reader's next use.
func (p *Pin) Record(reader *block.Reader, r *line.Record) error {
	reader.Reset()
	return reader.Record(&p.view, p.rows, p.place, r)
}

// mustOpen reports whether a waiting block could hold the next line.
func (s *scanner) mustOpen() bool {
	switch {
	case s.opened == len(s.waiting):
		return false
	case len(s.open) == 0:
		return true
	case s.sign < 0:
		return s.waiting[s.opened].MaxTime >= s.open[0].key.Time
	}
	return s.waiting[s.opened].MinTime <= s.open[0].key.Time
}

func (s *scanner) Next() (Step, error) {
	if s.found {
		s.found = false
		s.moveOn()
	}
	if s.mustOpen() {
		if err := s.openNext(); err != nil {
			return Done, err
		}
	}
	if s.mustOpen() {
		mark := line.FirstKey(s.waiting[s.opened].MinTime)
		if s.sign < 0 {
			mark = line.LastKey(s.waiting[s.opened].MaxTime)
		}
		if s.sign*mark.Compare(s.key) > 0 {
			s.key = mark
		}
		return Advanced, nil
	}
	if len(s.open) == 0 {
		return Done, nil
	}
	if err := s.open[0].hold(); err != nil {
		return Done, err
	}
	s.key, s.found = s.open[0].key, true
	return Found, nil
}

// moveOn passes the line that was last found.
func (s *scanner) moveOn() {
	c := s.open[0]
	if !c.advance(s.sign) {
		last := len(s.open) - 1
		s.open[0], s.open[last] = s.open[last], nil
		s.open = s.open[:last]
		s.retire(c)
	}
	for i := 0; 2*i+1 < len(s.open); {
		child := 2*i + 1
		if child+1 < len(s.open) && s.before(child+1, child) {
			child++
		}
		if !s.before(child, i) {
			break
		}
		s.open[i], s.open[child], i = s.open[child], s.open[i], child
	}
	if len(s.open) > maxHeld && s.open[0] != c {
		c.letGo()
	}
}

func (s *scanner) before(i, j int) bool {
	a, b := &s.open[i].key, &s.open[j].key
	if a.Time != b.Time {
		return a.Time < b.Time == (s.sign > 0)
	}
	return s.sign*a.ID.Compare(b.ID) < 0
}

// openNext searches the next waiting block that its filter does not rule out.
func (s *scanner) openNext() error {
	for skips := 0; skips < s.plan.skips && s.mustOpen(); skips++ {
		b := s.waiting[s.opened]
		s.opened++
		if ok, err := b.mayMatch(s.plan, &s.bucket); err != nil {
			return err
		} else if ok {
			return s.search(b)
		}
	}
	return nil
}

func (s *scanner) search(b *blockRef) error {
	var c *cursor
	if n := len(s.spare); n > 0 {
		c, s.spare = s.spare[n-1], s.spare[:n-1]
	} else {
		c = new(cursor)
	}
	if err := s.load(c, b); err != nil {
		s.retire(c)
		return err
	}
	if found, err := c.search(s.plan, s.bounds); !found || !c.advance(s.sign) {
		s.retire(c)
		return err
	}
	if s.open = append(s.open, c); len(s.open) > maxHeld {
		c.letGo()
	}
	for i := len(s.open) - 1; i > 0 && s.before(i, (i-1)/2); i = (i - 1) / 2 {
		s.open[i], s.open[(i-1)/2] = s.open[(i-1)/2], s.open[i]
	}
	return nil
}

// load gives a cursor its block, or an excerpt of it.
func (s *scanner) load(c *cursor, b *blockRef) (err error) {
	if c.ref = b; s.excerptBytes >= maxExcerptBytes {
		c.view, err = b.view()
		return err
	}
	var isExcerpt bool
	if c.view, isExcerpt, err = b.viewFor(s.plan); isExcerpt {
		c.excerptBytes = c.view.Resident()
		s.excerptBytes += c.excerptBytes
	}
	return err
}

// search finds the block's matches within the bounds, in key order.
func (c *cursor) search(p *Plan, bounds Range) (found bool, err error) {
	if c.matches, found, err = p.match(c.view, c.matches); !found {
		return false, err
	}
	if c.rows, err = c.view.Rows(); err != nil {
		return false, err
	}
	// Picking a few matches out of the sorted block takes longer than sorting
	// them. A comparison sort costs about 6 times as much a line as the block's.
	n := c.matches.Count()
	if n > c.view.Lines/256 {
		c.places = c.view.Sorted(c.rows, 6*n)
	}
	if c.places == nil {
		c.own = c.matches.AppendTo(c.own[:0])
		c.view.Sort(c.rows, c.own)
		c.places = c.own
	}
	if bounds.Before.Time <= c.view.MaxTime {
		c.places = c.places[:sort.Search(len(c.places), func(i int) bool { return c.keyAt(i).Compare(bounds.Before) >= 0 })]
	}
	if bounds.After.Time >= c.view.MinTime {
		c.places = c.places[sort.Search(len(c.places), func(i int) bool { return c.keyAt(i).Compare(bounds.After) > 0 }):]
	}
	return true, nil
}

func (c *cursor) keyAt(i int) line.Key { return c.view.Key(c.rows, int(c.places[i])) }

// advance moves to the next match, and reports whether there is one.
func (c *cursor) advance(sign int) bool {
	places, i := c.places, 0
	if sign < 0 {
		i = len(places) - 1
	}
	for ; uint(i) < uint(len(places)); i += sign {
		if c.matches.Has(int(places[i])) {
			c.place, c.key = int(places[i]), c.keyAt(i)
			if c.places = places[i+1:]; sign < 0 {
				c.places = places[:i]
			}
			return true
		}
	}
	return false
}

func (c *cursor) letGo() {
	if c.excerptBytes == 0 {
		c.view, c.rows = block.View{}, nil
	}
}

// hold gets the block back if the cursor let go of it.
func (c *cursor) hold() (err error) {
	if c.rows == nil {
		if c.view, err = c.ref.view(); err == nil {
			c.rows, err = c.view.Rows()
		}
	}
	return err
}

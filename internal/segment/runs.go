package segment

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

// run is some lines in key order: a batch in memory, or a block on disk.
type run struct {
	minTime, maxTime int64
	// load may return nothing if no line can match root.
	load func(root *query.Node) ([]line.Line, error)
}

// runs is the part of Source that memory tables and segments share.
type runs struct {
	info    Info
	entries []Entry
	runs    []run
}

var everything = NewPlan(query.MustParse("*"))

func (s *runs) Info() Info { return s.info }

func (s *runs) addEntry(e Entry) {
	if len(s.entries) == 0 {
		s.info.First, s.info.MinTime, s.info.MaxTime = e.Pos, e.MinTime, e.MaxTime
	}
	s.entries = append(s.entries, e)
	s.info.Last = e.Pos
	s.info.MinTime, s.info.MaxTime = min(s.info.MinTime, e.MinTime), max(s.info.MaxTime, e.MaxTime)
	s.info.MaxArrival = max(s.info.MaxArrival, e.Arrival)
	s.info.Lines += int64(e.Lines)
	if e.Diverted {
		s.info.Diverted++
	}
}

func (s *runs) Find(ref line.BatchRef) (line.Pos, error) {
	for i := range s.entries {
		if s.entries[i].ID == ref.ID {
			return s.entries[i].Pos, nil
		}
	}
	return 0, nil
}

func (s *runs) Entries(dst []Entry, first line.Pos, limit int) ([]Entry, error) {
	rest := s.entries[min(max(first, s.info.First)-s.info.First, line.Pos(len(s.entries))):]
	return append(dst, rest[:min(limit, len(rest))]...), nil
}

// each calls fn for every line of the runs that overlap lo <= time <= hi.
func (s *runs) each(lo, hi int64, fn func(*line.Line)) error {
	for _, r := range s.runs {
		if r.maxTime < lo || r.minTime > hi {
			continue
		}
		lines, err := r.load(everything.query.Root)
		if err != nil {
			return err
		}
		for i := range lines {
			fn(&lines[i])
		}
	}
	return nil
}

func (s *runs) Batches(positions []line.Pos) ([]*line.Batch, error) {
	records := map[line.BatchID][]line.Record{}
	lo, hi := int64(math.MaxInt64), int64(math.MinInt64)
	var batches []*line.Batch
	for _, pos := range positions {
		b := s.entries[pos-s.info.First].Batch
		batches, records[b.ID] = append(batches, &b), make([]line.Record, b.Lines)
		lo, hi = min(lo, b.MinTime), max(hi, b.MaxTime)
	}
	err := s.each(lo, hi, func(l *line.Line) {
		if r := records[l.ID.Batch]; int(l.ID.Index) < len(r) {
			r[l.ID.Index] = l.Record
		}
	})
	for _, b := range batches {
		b.Payload = EncodeBatch(records[b.ID])
	}
	return batches, err
}

func (s *runs) Fields(from, to int64, fn func(string, int) bool) error {
	names := map[string]int{}
	err := s.each(from, to, func(l *line.Line) {
		for _, f := range l.Fields {
			names[f.Name]++
		}
	})
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if !fn(name, names[name]) {
			break
		}
	}
	return err
}

func (s *runs) Scan(p *Plan, r Range, descending bool) Scanner {
	return newScanner(s.runs, p, r, descending)
}

// scanner opens runs in the order of their nearer ends, and merges them.
type scanner struct {
	root    *query.Node
	bounds  Range
	sign    int
	waiting []run
	open    [][]*line.Line // each in the order of the scan, sorted by first line
	key     line.Key
	found   *line.Line
}

func newScanner(all []run, p *Plan, r Range, descending bool) *scanner {
	s := &scanner{root: p.query.Root, bounds: r, sign: 1, key: r.After}
	if descending {
		s.sign, s.key = -1, r.Before
	}
	for _, run := range all {
		if run.maxTime >= r.After.Time && run.minTime <= r.Before.Time {
			s.waiting = append(s.waiting, run)
		}
	}
	slices.SortFunc(s.waiting, func(a, b run) int { return s.sign * cmp.Compare(s.edge(a).Time, s.edge(b).Time) })
	return s
}

func (s *scanner) edge(r run) line.Key {
	if s.sign < 0 {
		return line.LastKey(r.maxTime)
	}
	return line.FirstKey(r.minTime)
}

func (s *scanner) push(lines []*line.Line) {
	if len(lines) > 0 {
		at, _ := slices.BinarySearchFunc(s.open, lines[0].Key(), func(o []*line.Line, k line.Key) int { return s.sign * o[0].Key().Compare(k) })
		s.open = slices.Insert(s.open, at, lines)
	}
}

func (s *scanner) Next() (Step, error) {
	if len(s.waiting) > 0 && (len(s.open) == 0 || s.sign*s.edge(s.waiting[0]).Compare(s.open[0][0].Key()) < 0) {
		next := s.waiting[0]
		lines, err := next.load(s.root)
		if err != nil {
			return Done, err
		}
		var matches []*line.Line
		for i := range lines {
			l := &lines[i]
			if l.Key().Compare(s.bounds.After) > 0 && l.Key().Compare(s.bounds.Before) < 0 && s.root.Match(&l.Record) {
				matches = append(matches, l)
			}
		}
		if s.sign < 0 {
			slices.Reverse(matches)
		}
		s.push(matches)
		if s.waiting = s.waiting[1:]; s.sign*s.edge(next).Compare(s.key) > 0 {
			s.key = s.edge(next)
		}
		return Advanced, nil
	}
	if len(s.open) == 0 {
		return Done, nil
	}
	first := s.open[0]
	s.open = slices.Delete(s.open, 0, 1)
	s.push(first[1:])
	s.found, s.key = first[0], first[0].Key()
	return Found, nil
}

func (s *scanner) Key() line.Key { return s.key }

func (s *scanner) Record(r *line.Record) error {
	r.Time, r.Message, r.Fields = s.found.Time, s.found.Message, append(r.Fields[:0], s.found.Fields...)
	return nil
}

func (s *scanner) Close() {}

func (s *runs) Count(p *Plan, from, to int64, c *Counts) Counter {
	n := &counter{root: p.query.Root, from: from, to: to, counts: c, diverted: map[line.BatchID]*DivertedCounts{}}
	for _, r := range s.runs {
		if r.maxTime >= from && r.minTime < to {
			n.waiting = append(n.waiting, r)
		}
	}
	for i := 0; s.info.Diverted > 0 && i < len(s.entries); i++ {
		if e := &s.entries[i]; e.Diverted {
			n.diverted[e.ID] = &DivertedCounts{BatchRef: e.BatchRef, Home: e.Home}
		}
	}
	return n
}

type counter struct {
	root     *query.Node
	from, to int64
	counts   *Counts
	waiting  []run
	diverted map[line.BatchID]*DivertedCounts
}

func (n *counter) Next() (bool, error) {
	if len(n.waiting) == 0 {
		return true, nil
	}
	lines, err := n.waiting[0].load(n.root)
	n.waiting = n.waiting[1:]
	c := n.counts
	for i := range lines {
		l := &lines[i]
		if l.Time < n.from || l.Time >= n.to || !n.root.Match(&l.Record) {
			continue
		}
		var b Bucket
		if c.Step > 0 {
			b.Time = l.Time - (l.Time%c.Step+c.Step)%c.Step
		}
		if c.By == query.MessageField {
			b.Value = l.Message
		} else if c.By != "" {
			value, ok := l.Field(c.By)
			b.Value, b.Absent = value, !ok
		}
		if d := n.diverted[l.ID.Batch]; d != nil {
			if d.Buckets == nil {
				d.Buckets = map[Bucket]uint64{}
				c.Diverted = append(c.Diverted, *d)
			}
			d.Buckets[b]++
			continue
		}
		if c.Buckets == nil {
			c.Buckets = map[Bucket]uint64{}
		}
		c.Buckets[b]++
	}
	return false, err
}

func (n *counter) Close() {}

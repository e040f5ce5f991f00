package segment

import (
	"container/heap"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

const (
	// Most scans end within unhelpedSources. Beyond those, helpers may be ahead by
	// half of what the scan has covered, which bounds the work that its end wastes.
	unhelpedSources = 16
	// A helper reads up to prefetchedLines of a source, to bring them into the page cache.
	prefetchedLines = 64
	// maxHeldBytes bounds the lines that a scan reads ahead in all its sources, of which hundreds may overlap in time.
	maxHeldBytes = 24 << 20
)

// Scan merges the sources' scans. A source is touched only once the scan nears
// its time range, so a scan that stops early costs nothing for the rest.
func (u Union) Scan(p *Plan, r Range, descending bool) Scanner {
	s := &unionScanner{Union: u, plan: p, keys: r, inputs: inputs{direction: 1}}
	if descending {
		s.direction = -1
	}
	all := make([]input, len(u.Sources))
	s.heap = make([]*input, len(all))
	for i, source := range u.Sources {
		all[i] = input{source: i, key: startOf(source.Info(), r, descending)}
		s.heap[i] = &all[i]
	}
	// A sorted list is a heap.
	slices.SortFunc(s.heap, func(a, b *input) int { return a.key.Compare(b.key) * s.direction })
	sources := make([]int, len(all))
	for order, in := range s.heap {
		in.order, sources[order] = order, in.source
	}
	if len(sources) < longSources {
		return s // Most scans end in their first sources, so a helper's work would be wasted.
	}
	s.prefetcher = newPrefetcher(u, func(order int, w Worker) (empty, ok bool) {
		return probe(u.onWorker(u.Sources[sources[order]], w).Scan(p.Pausing(w.Pause), r, descending))
	})
	return s
}

// startOf returns a source's first watermark. Its times outside the range play no part.
func startOf(info *Info, r Range, descending bool) line.Key {
	start := r.After
	if descending {
		start = r.Before
	}
	for _, span := range info.Spans.All() {
		switch {
		case span.Last < r.After.Time || span.First > r.Before.Time:
		case !descending:
			return slices.MaxFunc([]line.Key{r.After, line.FirstKey(span.First)}, line.Key.Compare)
		default:
			start = slices.MinFunc([]line.Key{r.Before, line.LastKey(span.Last)}, line.Key.Compare)
		}
	}
	return start
}

// probe is a helper's look at a source. If there are matches, the scan then finds
// them in the Plan's memo, and their lines in the page cache.
func probe(s Scanner) (empty, ok bool) {
	defer s.Close()
	s.Expect(prefetchedLines)
	for {
		step, err := s.Next()
		switch {
		case err != nil:
			return false, false
		case step == Done:
			return true, true
		case step == Found:
			return false, s.Record(new(line.Record)) == nil
		}
	}
}

// input is one source of a scan. Its key is its next match if found is set, and
// otherwise a watermark.
type input struct {
	source  int
	order   int     // Inputs are begun in this order.
	scanner Scanner // nil until the scan gets here
	key     line.Key
	found   bool
	held    int // as the scanner last said
}

// inputs is a heap, with the input that is furthest behind on top.
type inputs struct {
	heap      []*input
	direction int
}

func (h *inputs) Len() int      { return len(h.heap) }
func (h *inputs) Swap(i, j int) { h.heap[i], h.heap[j] = h.heap[j], h.heap[i] }
func (h *inputs) Push(any)      { panic("segment: a scan gains no inputs") }

func (h *inputs) Less(i, j int) bool {
	a, b := h.heap[i], h.heap[j]
	if c := a.key.Compare(b.key); c != 0 {
		return c*h.direction < 0
	}
	if a.found != b.found {
		return a.found
	}
	return a.order < b.order
}

func (h *inputs) Pop() any {
	h.heap = h.heap[:len(h.heap)-1]
	return nil
}

// advance moves an input's key to key, unless that is backwards.
func (h *inputs) advance(in *input, key line.Key) {
	if key.Compare(in.key)*h.direction > 0 {
		in.key = key
	}
}

type unionScanner struct {
	Union
	inputs
	plan     *Plan
	keys     Range
	expected int
	held     int // by all the inputs
	err      error
	// prefetcher's results say whether a source has no match.
	prefetcher *prefetcher[bool]
}

func (s *unionScanner) Expect(lines int) { s.expected = lines }

// Next steps only the input on top, which either gave the last line or holds
// the watermark back.
func (s *unionScanner) Next() (Step, error) {
	if s.err != nil || len(s.heap) == 0 {
		return Done, s.err
	}
	in := s.heap[0]
	step, err := s.step(in)
	switch {
	case err != nil:
		s.err = s.failed(in.source, err)
		return Done, s.err
	case step == Done:
		heap.Pop(&s.inputs)
	default:
		in.found = step == Found
		s.advance(in, in.scanner.Key())
		heap.Fix(&s.inputs, 0)
	}
	switch {
	case len(s.heap) == 0:
		return Done, nil
	case s.heap[0].found:
		return Found, nil
	}
	return Advanced, nil
}

// step is Next on one input, whose scanner it opens first and closes last.
func (s *unionScanner) step(in *input) (Step, error) {
	if in.scanner == nil {
		empty, ok, err := s.prefetcher.take(in.order, (in.order-unhelpedSources)/2)
		if err != nil || ok && empty || s.plan.foundNothingIn(s.Sources[in.source]) {
			return Done, err
		}
		in.scanner = s.onWorker(s.Sources[in.source], s.Scheduler).Scan(s.plan, s.keys, s.direction < 0)
		allowHelpers(in.scanner, s.Sources[in.source], s.Scheduler)
	}
	in.scanner.Expect(s.expected)
	step, err := in.scanner.Next()
	if err == nil && step == Done {
		in.scanner.Close()
		in.scanner = nil
	}
	s.noteHeld(in)
	return step, err
}

func (s *unionScanner) noteHeld(in *input) {
	s.held -= in.held
	in.held = 0
	if in.scanner != nil {
		in.held = in.scanner.Held()
	}
	s.held += in.held
}

func (s *unionScanner) Held() int { return s.held }

func (s *unionScanner) Shed() {
	for _, in := range s.heap {
		if in.held > 0 {
			in.scanner.Shed()
			s.noteHeld(in)
		}
	}
}

func (s *unionScanner) Key() line.Key { return s.heap[0].key }

func (s *unionScanner) Record(r *line.Record) error {
	if s.held > maxHeldBytes {
		s.Shed()
	}
	in := s.heap[0]
	err := in.scanner.Record(r)
	s.noteHeld(in)
	return s.failed(in.source, err)
}

func (s *unionScanner) Dataset() (line.Dataset, error) {
	in := s.heap[0]
	dataset, err := in.scanner.Dataset()
	return dataset, s.failed(in.source, err)
}

func (s *unionScanner) Close() {
	for _, in := range s.heap {
		if in.scanner != nil {
			in.scanner.Close()
		}
	}
	s.heap = nil
	s.prefetcher.close()
}

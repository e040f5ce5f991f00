package store

import (
	"container/heap"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment"
)

// Scan visits the matches of every source in key order, or in reverse. A
// source is touched only once the scan reaches its time range, so a scan that
// stops early costs nothing for the older, or newer, part of the store.
func (n *Snapshot) Scan(p *segment.Plan, r segment.Range, descending bool) segment.Scanner {
	n.store.host.searched.note()
	s := &scanner{store: n.store, plan: p, keys: r, inputs: inputs{direction: 1}}
	if descending {
		s.direction = -1
	}
	for i := range n.parts() {
		part := n.part(i)
		if !part.overlaps(r.After.Time, r.Before.Time) {
			continue
		}
		in := &input{part: part, key: r.After}
		start := line.FirstKey(part.Info().MinTime)
		if descending {
			in.key, start = r.Before, line.LastKey(part.Info().MaxTime)
		}
		s.advance(in, start)
		s.heap = append(s.heap, in)
	}
	heap.Init(&s.inputs)
	return s
}

// input is one source of a scan. Its key is its next match if found is set, and
// otherwise a watermark.
type input struct {
	part
	scanner segment.Scanner // nil until the scan gets here
	key     line.Key
	found   bool
}

// inputs is a heap, with the input that is furthest behind on top.
type inputs struct {
	heap      []*input
	direction int
}

func (h *inputs) Len() int      { return len(h.heap) }
func (h *inputs) Swap(i, j int) { h.heap[i], h.heap[j] = h.heap[j], h.heap[i] }
func (h *inputs) Push(any)      { panic("store: a scan gains no inputs") }

func (h *inputs) Less(i, j int) bool {
	a, b := h.heap[i], h.heap[j]
	c := a.key.Compare(b.key) * h.direction
	return c < 0 || c == 0 && a.found && !b.found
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

type scanner struct {
	inputs
	store *Store
	plan  *segment.Plan
	keys  segment.Range
	err   error
}

// Next steps only the input on top, which either gave the last line or holds
// the watermark back.
func (s *scanner) Next() (segment.Step, error) {
	if s.err != nil || len(s.heap) == 0 {
		return segment.Done, s.err
	}
	in := s.heap[0]
	if in.scanner == nil {
		in.scanner = in.Scan(s.plan, s.keys, s.direction < 0)
	}
	step, err := in.scanner.Next()
	switch {
	case err != nil:
		s.err = s.store.readFailed(in.file, err)
		return segment.Done, s.err
	case step == segment.Done:
		in.scanner.Close()
		if heap.Pop(&s.inputs); len(s.heap) == 0 {
			return segment.Done, nil
		}
	default:
		in.found = step == segment.Found
		s.advance(in, in.scanner.Key())
		heap.Fix(&s.inputs, 0)
	}
	if s.heap[0].found {
		return segment.Found, nil
	}
	return segment.Advanced, nil
}

func (s *scanner) Key() line.Key { return s.heap[0].key }

func (s *scanner) Record(r *line.Record) error {
	in := s.heap[0]
	if err := in.scanner.Record(r); err != nil {
		return s.store.readFailed(in.file, err)
	}
	return nil
}

func (s *scanner) Pin() segment.Pin { return s.heap[0].scanner.Pin() }

func (s *scanner) Close() {
	for _, in := range s.heap {
		if in.scanner != nil {
			in.scanner.Close()
		}
	}
	s.heap = nil
}

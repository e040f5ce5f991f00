package store

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
)

// Watch tells which of many batches one store may hold. It looks each up once, and
// then reads only the IDs of the batches that arrive. It is safe for concurrent use.
type Watch struct {
	refs    []line.BatchRef
	indexes map[line.BatchID]int

	mu       sync.Mutex
	progress *watchProgress
	// archived has the results of findIn, by the segment's name.
	archived map[string][]int
}

// watchProgress never changes. Of the first lookedUp refs, seen has every one that
// the store held at a position up to through, while it had at most so many holes.
type watchProgress struct {
	lookedUp int
	through  line.Pos
	holes    int
	seen     []int
}

// One step looks up, or lists, this many batches. Either takes under a millisecond.
const watchLookups, watchListing = 64, 512

// NewWatch returns a Watch for the snapshots of one store.
func NewWatch(refs []line.BatchRef) *Watch {
	w := &Watch{refs: refs, indexes: make(map[line.BatchID]int, len(refs)), progress: new(watchProgress), archived: map[string][]int{}}
	for i, ref := range refs {
		w.indexes[ref.ID] = i
	}
	return w
}

// Store returns the store that the snapshot is of.
func (n *Snapshot) Store() *Store { return n.store }

// holes counts the positions that retention, eviction and damage have emptied. It never falls while a store is open.
func (x *Index) holes() int {
	holes := int(x.End())
	for i := range x.parts() {
		holes -= x.part(i).Info().Batches()
	}
	return holes
}

// Step does a little work, which later calls keep. Once it reports that it is done, candidates
// has the index of every ref that the snapshot holds, and perhaps of others. The caller must not change them.
func (w *Watch) Step(n *Snapshot) (candidates []int, done bool, err error) {
	w.mu.Lock()
	before := w.progress
	w.mu.Unlock()

	next := *before
	next.holes = n.holes()
	switch {
	case next.holes < before.holes: // The snapshot has batches that later ones lack.
		return w.all(), true, nil
	case next.lookedUp < len(w.refs):
		err = w.lookUp(n, &next)
	case len(w.refs) == 0 || n.End() <= next.through:
		return next.seen, true, nil
	case int(n.End()-next.through)/watchListing > 1+len(w.refs)/watchLookups:
		next.lookedUp = 0 // Looking up again is less work than listing so many.
	default:
		err = w.list(n, &next)
	}
	if err != nil {
		return nil, false, err
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.progress == before {
		w.progress = &next
	}
	return nil, false, nil
}

// WithCold returns Step's candidates, and the index of every ref that a cold segment has.
func (w *Watch) WithCold(n *Snapshot, candidates []int) ([]int, error) {
	if len(w.refs) == 0 {
		return candidates, nil
	}
	byTime := func(a, b line.BatchRef) int { return cmp.Compare(a.MinTime, b.MinTime) }
	segments, err := n.coldSegments(slices.MinFunc(w.refs, byTime).MinTime, slices.MaxFunc(w.refs, byTime).MinTime)
	if err != nil {
		return nil, err
	}
	candidates = slices.Clone(candidates)
	for _, s := range segments {
		found, err := w.findIn(n, s)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, found...)
	}
	slices.Sort(candidates)
	return slices.Compact(candidates), nil
}

// findIn returns the index of every ref that one of the archive's segments has. It reads each segment only once.
func (w *Watch) findIn(n *Snapshot, s *catalog.Segment) ([]int, error) {
	w.mu.Lock()
	found, known := w.archived[s.Name]
	w.mu.Unlock()
	if known {
		return found, nil
	}
	for i, ref := range w.refs {
		e, err := n.cold.find(s, ref, n.scheduler)
		if err == nil && i%watchLookups == 0 {
			err = pause(n.scheduler)
		}
		if err != nil {
			return nil, err
		} else if e.Pos != 0 {
			found = append(found, i)
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.archived[s.Name] = found
	return found, nil
}

func (w *Watch) all() []int {
	all := make([]int, len(w.refs))
	for i := range all {
		all[i] = i
	}
	return all
}

func (w *Watch) lookUp(n *Snapshot, p *watchProgress) error {
	if p.lookedUp == 0 || n.End() < p.through {
		p.through = n.End()
	}
	for end := min(p.lookedUp+watchLookups, len(w.refs)); p.lookedUp < end; p.lookedUp++ {
		pos, err := n.Find(w.refs[p.lookedUp])
		if err != nil {
			return err
		}
		if pos != 0 {
			p.see(p.lookedUp)
		}
	}
	return nil
}

func (w *Watch) list(n *Snapshot, p *watchProgress) error {
	entries, upTo, err := n.Refs(p.through, watchListing)
	if err != nil {
		return err
	}
	p.through = upTo
	for i := range entries {
		if index, watched := w.indexes[entries[i].ID]; watched {
			p.see(index)
		}
	}
	return nil
}

// see adds an index to a copy of seen, which is in order.
func (p *watchProgress) see(index int) {
	at, known := slices.BinarySearch(p.seen, index)
	if !known {
		p.seen = slices.Insert(slices.Clip(p.seen), at, index)
	}
}

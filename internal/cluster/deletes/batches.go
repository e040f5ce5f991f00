package deletes

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// fetchesAtOnce keeps a frozen node, which any fetch may ask first, from adding a wait for each record.
const fetchesAtOnce = 32

// Marks tells a gateway which batches have deleted lines. It fetches each
// record when it is first asked for, and keeps only 8 bytes for each batch.
type Marks struct {
	fetch func(context.Context, *shardmap.Map, deletion.ID) (*deletion.Record, error)
	mark  func(line.BatchID) uint64

	turn  chan struct{} // is full while a call uses the fields below
	known map[deletion.ID]bool
	marks []uint64
}

// NewMarks takes Sources.Fetch, and what to keep of a batch's ID.
func NewMarks(fetch func(context.Context, *shardmap.Map, deletion.ID) (*deletion.Record, error), mark func(line.BatchID) uint64) *Marks {
	return &Marks{fetch: fetch, mark: mark, turn: make(chan struct{}, 1), known: map[deletion.ID]bool{}}
}

// Of returns the marks of the batches that a map's deletes name, in ascending order. The caller must not change them.
func (k *Marks) Of(ctx context.Context, m *shardmap.Map) ([]uint64, error) {
	select {
	case k.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	defer func() { <-k.turn }()
	var added []uint64
	var mu sync.Mutex // guards added and k.known
	var fetches errgroup.Group
	fetches.SetLimit(fetchesAtOnce)
	for _, id := range k.lacking(m) {
		fetches.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			r, err := k.fetch(ctx, m, id)
			if err != nil {
				return err // What has been fetched is kept, so a later call gets further.
			}
			mu.Lock()
			defer mu.Unlock()
			k.known[id] = true
			for batch := range r.BatchIDs() {
				added = append(added, k.mark(batch))
			}
			return nil
		})
	}
	err := fetches.Wait()
	if len(added) > 0 {
		k.marks = slices.Concat(k.marks, added) // Earlier callers still read the old slice.
		slices.Sort(k.marks)
	}
	return k.marks, err
}

func (k *Marks) lacking(m *shardmap.Map) (ids []deletion.ID) {
	for _, d := range m.Deletions {
		if d.NeedsRecord() && !k.known[d.ID] {
			ids = append(ids, d.ID)
		}
	}
	return ids
}

package segment

import (
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/filter"
	"github.com/shardlight/shardlight/internal/segment/memo"
	"github.com/shardlight/shardlight/internal/segment/rowset"
	"github.com/shardlight/shardlight/internal/segment/tally"
)

// maxStepBytes bounds the values that one step of a count spells out. It is many times the longest line.
const maxStepBytes = 16 << 20

// counter takes the blocks of a source one at a time.
type counter struct {
	plan   *Plan
	counts *Counts
	spec   tally.Spec
	key    memo.Key // of a block's counts
	blocks []blockRef
	// pieces are the matches left in view, a block whose values were too long for one step.
	pieces []rowset.Set
	view   block.View
	*countBuffers
}

type countBuffers struct {
	matches, batch rowset.Set
	tally          tally.Tally
	bucket         [filter.BucketSize]byte
}

var countBufferPool = sync.Pool{New: func() any { return new(countBuffers) }}

// Count adds to c the matches with from <= time < to.
func (l *blockList) Count(p *Plan, from, to int64, c *Counts) Counter {
	key := xxh3.HashString128Seed(c.By, p.key.Hi+uint64(c.Step))
	key.Lo ^= p.key.Lo
	return &counter{plan: p, counts: c, spec: tally.Spec{From: from, To: to, Step: c.Step, By: c.By, MaxBytes: maxStepBytes}, key: key, blocks: l.blocks}
}

func (n *counter) Close() {}

func (n *counter) Next() (done bool, err error) {
	n.countBuffers = countBufferPool.Get().(*countBuffers)
	defer func() {
		countBufferPool.Put(n.countBuffers)
		n.countBuffers = nil
	}()
	if len(n.pieces) > 0 {
		return false, n.countPiece()
	}
	for skips := 0; skips < n.plan.skips && len(n.blocks) > 0; {
		b := &n.blocks[0]
		if n.blocks = n.blocks[1:]; b.MaxTime < n.spec.From || b.MinTime >= n.spec.To || b.Lines == 0 {
			continue
		}
		if time, ok := n.spec.OneStep(&b.Summary); ok && n.plan.matchesAll() && n.spec.By == "" && b.Diverted == 0 {
			tally.Add(&n.counts.Buckets, Bucket{Time: time}, b.Lines)
			continue
		}
		ok, err := b.mayMatch(n.plan, &n.bucket)
		if ok {
			err = n.count(b)
		}
		if ok || err != nil {
			return err == nil && len(n.blocks)+len(n.pieces) == 0, err
		}
		skips++
	}
	return len(n.blocks) == 0, nil
}

// count counts one block, unless its count is remembered.
func (n *counter) count(b *blockRef) error {
	remembered, key := b.counts(n.key)
	if b.MinTime < n.spec.From || b.MaxTime >= n.spec.To || b.Diverted > 0 {
		remembered = nil
	}
	cells, ok := remembered.Get(key).(tally.Cells)
	if !ok {
		var err error
		if cells, err = n.search(b); err != nil {
			return err
		}
		if bytes := cells.Bytes(); len(n.pieces) == 0 && remembered.Takes(bytes) {
			remembered.Put(key, slices.Clone(cells), bytes)
		}
	}
	n.counts.add(cells)
	return nil
}

// search returns a block's count, without its diverted batches.
func (n *counter) search(b *blockRef) (tally.Cells, error) {
	v, _, err := b.viewFor(n.plan)
	if err != nil {
		return nil, err
	}
	if n.spec.Step > 0 && b.file != nil && b.file.cache != nil {
		b.file.cache.step.Store(n.spec.Step)
	}
	var found bool
	if n.matches, found, err = n.plan.match(v, n.matches); !found {
		return nil, err
	}
	for i := 0; v.Diverted > 0 && i < len(v.Headers); i++ {
		if v.Headers[i].Diverted {
			if err := n.countDiverted(v, i); err != nil {
				return nil, err
			}
		}
	}
	return n.countOrSplit(v, n.matches)
}

// countOrSplit counts the set, or else leaves its halves as pieces.
func (n *counter) countOrSplit(v block.View, set rowset.Set) (tally.Cells, error) {
	cells, err := n.tally.Count(v, set, &n.spec)
	if !errors.Is(err, tally.ErrTooLong) {
		return cells, err
	}
	places := set.AppendTo(nil)
	for half := range slices.Chunk(places, (len(places)+1)/2) {
		piece := rowset.Set(nil).Reset(v.Lines)
		for _, place := range half {
			piece.Add(int(place))
		}
		n.view, n.pieces = v, append(n.pieces, piece)
	}
	return nil, nil
}

func (n *counter) countPiece() error {
	piece := n.pieces[len(n.pieces)-1]
	n.pieces = n.pieces[:len(n.pieces)-1]
	cells, err := n.countOrSplit(n.view, piece)
	if n.counts.add(cells); len(n.pieces) == 0 {
		n.view = block.View{}
	}
	return err
}

// countDiverted counts one batch's matches apart, and takes them out of n.matches.
func (n *counter) countDiverted(v block.View, batch int) error {
	rows, err := v.Rows()
	if err != nil {
		return err
	}
	n.batch = n.batch.Reset(v.Lines)
	for _, place := range rows.Place[v.Spans[batch].Row:v.Spans[batch+1].Row] {
		n.batch.Add(int(place))
	}
	if !n.batch.Keep(n.matches) {
		return nil
	}
	n.matches.Drop(n.batch)
	d := DivertedCounts{BatchRef: v.Headers[batch].BatchRef, Home: v.Headers[batch].Home}
	whole := n.spec
	whole.MaxBytes = 0 // a batch is no larger than a request
	cells, err := n.tally.Count(v, n.batch, &whole)
	if len(cells) == 0 {
		return err
	}
	cells.AddTo(&d.Buckets)
	n.counts.Diverted = append(n.counts.Diverted, d)
	return nil
}

package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// ColdBatches reads the cold batches that arrived from since on, and that the snapshot does not hold itself.
// Their positions go on from the log's End, with gaps. It returns a few that lie past after, and the position to go on from, which is 0 at the end.
func (n *Snapshot) ColdBatches(after line.Pos, since int64, maxBytes int) (batches []*line.Batch, upTo line.Pos, err error) {
	const positionsPerSegment = 1 << 32
	segments, err := n.coldSegments(math.MinInt64, math.MaxInt64)
	if len(segments) == 0 {
		return nil, 0, err
	}
	// Segments may expire between two calls, so they are numbered as in the catalog.
	for i, s := range n.cold.catalog.Load().Segments {
		if len(segments) == 0 || s != segments[0] {
			continue
		}
		segments = segments[1:]
		base := n.End() + line.Pos(i)*positionsPerSegment
		// The archive drops a segment once it has expired, whatever the snapshot's horizons are.
		isWanted := func(share catalog.Share) bool {
			return share.MaxArrival >= max(since, n.store.HorizonOf(share.Dataset))
		}
		if after >= base+positionsPerSegment || !slices.ContainsFunc(s.Shares, isWanted) {
			continue
		}
		batches, upTo, err = n.cold.batchesAfter(s, max(after, base)-base, since, maxBytes)
		if err != nil && !slices.ContainsFunc(s.Shares, isWanted) {
			continue
		}
		return batches, base + cmp.Or(upTo, positionsPerSegment), n.cold.failed(s, err)
	}
	return nil, 0, nil
}

// batchesAfter is ColdBatches for one segment, with its own positions.
func (v *coldView) batchesAfter(s *catalog.Segment, after line.Pos, since int64, maxBytes int) (batches []*line.Batch, upTo line.Pos, err error) {
	const linesAtOnce = 4096
	opened, mask, err := v.openMasked(s, nil)
	if err != nil || after >= opened.Info().Last {
		return nil, 0, err
	}
	entries, err := segment.Waiting(opened, nil).Entries(nil, max(after+1, opened.Info().First), watchListing)
	if err != nil {
		return nil, 0, err
	}
	var positions []line.Pos
	for i, lines := 0, 0; i < len(entries) && lines < linesAtOnce; i++ {
		upTo = entries[i].Pos
		if entries[i].Arrival >= since && !mask.Has(upTo) {
			positions, lines = append(positions, upTo), lines+int(entries[i].Lines)
		}
	}
	err = segment.Awaiting(nil, func() (err error) {
		batches, err = opened.Batches(positions)
		return err
	})
	for i, b := range batches {
		b.Tag = 0
		maxBytes -= len(b.Payload)
		if i+1 < len(positions) && (maxBytes <= 0 || i+1 == len(batches)) {
			return batches[:i+1], positions[i], nil
		}
	}
	return batches, upTo, err
}

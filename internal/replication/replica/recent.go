package replica

import (
	"hash/crc32"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// recent remembers the end of the log, so that both sides of a barrier can
// usually be done in memory, with no hand-off.
type recent struct {
	after line.Pos // refs[0] is at after+1
	refs  []line.BatchRef
	// arrivals and stamps have one for each of refs.
	arrivals []int64
	stamps   []stamp
	// ids gives each batch's last copy, by its ID.
	ids map[line.BatchID]store.Held

	allowance allowance
}

// stamp is what a mark says of the batch in its position.
type stamp struct {
	tag     uint32
	arrived shardmap.RoughTime
	dataset shardmap.RoughDataset
}

// add records a new batch. A gap in positions starts the list again.
func (r *recent) add(pos line.Pos, b *line.Batch) {
	if r.ids == nil || pos != r.after+line.Pos(len(r.refs))+1 {
		*r = recent{after: pos - 1, ids: map[line.BatchID]store.Held{}, allowance: r.allowance}
	}
	r.allowance.note(b)
	if len(r.refs) == recentBatches {
		if id := r.refs[0].ID; r.ids[id].Arrival == r.arrivals[0] {
			delete(r.ids, id)
		}
		r.refs, r.arrivals, r.stamps = r.refs[1:], r.arrivals[1:], r.stamps[1:]
		r.after++
	}
	r.refs, r.arrivals = append(r.refs, b.BatchRef), append(r.arrivals, b.Arrival)
	r.stamps = append(r.stamps, stamp{b.Tag, shardmap.Roughly(b.Arrival), shardmap.RoughDatasetOf(b.Dataset)})
	r.ids[b.ID] = store.Held{Pos: pos, Arrival: b.Arrival}
}

// list puts the batches in (after, through] in a listing, and reports whether it has them all. The
// elements that it gives the listing never change.
func (r *recent) list(m *msg.Listing, after, through line.Pos) bool {
	if after >= through {
		return true
	}
	if after < r.after || through > r.after+line.Pos(len(r.refs)) {
		return false
	}
	from, to := after-r.after, through-r.after
	m.Refs, m.Arrivals = r.refs[from:to], r.arrivals[from:to]
	return true
}

// tagged returns a copy of a batch that is about to be appended, with a hash of its ID and of the time.
// The time tells a process that went back with its memory, and fetched the same batch again, from one that did not.
func tagged(b *line.Batch, now time.Time) *line.Batch {
	own := *b
	own.Tag = max(1, crc32.ChecksumIEEE(b.ID[:])^uint32(now.UnixNano()))
	return &own
}

// stamp returns that of the batch at a position, or the zero stamp if it is not recent.
func (r *recent) stamp(pos line.Pos) stamp {
	if pos <= r.after || pos > r.after+line.Pos(len(r.refs)) {
		return stamp{}
	}
	return r.stamps[pos-r.after-1]
}

// lastToOutlive returns the last position up to end that expires no sooner than pos. A mark of a later one would say nothing once that had expired.
func (r *recent) lastToOutlive(pos, end line.Pos) line.Pos {
	for end > pos && (r.stamp(end).arrived < r.stamp(pos).arrived || r.stamp(pos).dataset != 0 && r.stamp(end).dataset != r.stamp(pos).dataset) {
		end--
	}
	return end
}

// has reports whether the batch is recent, with a copy that arrived from since on.
func (r *recent) has(id line.BatchID, since int64) bool {
	held, ok := r.ids[id]
	return ok && held.Arrival >= since
}

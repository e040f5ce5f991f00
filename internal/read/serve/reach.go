package serve

import (
	"cmp"
	"maps"
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// inFlight is how far back from the present the stored lines are still sparse, because most are on their way.
const inFlight = 150 * time.Millisecond

// present returns the time up to which lines have been written, for a range that ends at to. That is the clock's, unless
// the shard's recent batches end at about to while the clock is further on, as where senders lag or logs are replayed.
func present(clock, to int64, recent []store.RecentBatch) int64 {
	const near = 2 * time.Second // Batches that end further away are from hosts with bad clocks, or say nothing of this range.
	newest := int64(math.MinInt64)
	for _, b := range recent[max(0, len(recent)-leastBatches):] {
		if t := b.MaxTime; math.Abs(float64(t)-float64(to)) < float64(near) {
			newest = max(newest, t, to)
		}
	}
	if newest == math.MinInt64 {
		return clock
	}
	return min(clock, newest)
}

// reach is how far a first scan goes beyond its credit, so that no second round is needed.
// Batches are spread evenly over the shards, so a shard's own histogram tells it roughly
// where the lines of all shards reach the limit. journal/searching/overview.md has the measurements.
type reach struct {
	// Lines with times from first to last are given.
	first, last int64
	// Lines from before oldest are held back, whatever the credit, unless the first is from before stale.
	// Those since oldest get more credit, unless the first is later than fresh, and so from a quicker sender than most.
	oldest, stale, fresh int64
	// credits, unless it is 0, takes the place of creditsWithinLimit.
	credits int
	// Whatever their times, no lines are given beyond both the credit and the share.
	share share
	// total is how many lines the shard has in the range.
	total uint64
}

// holdsBack reports whether a scan that has given so many lines ends before one with this key. It is called for each line in turn.
func (r *reach) holdsBack(key line.Key, given, credit int) bool {
	if r.isTooFar(key.Time, given, credit) || given >= credit && r.share.exceeded() {
		return true
	}
	if r.share.shards > 1 {
		r.share.add(key.ID.Batch)
	}
	return false
}

// wouldGive returns how many of the next lines holdsBack would let pass, if no others came between them. It changes nothing.
func (r *reach) wouldGive(next []line.Key, given, credit int) int {
	trial := *r
	trial.share.byBatch = maps.Clone(r.share.byBatch)
	for i, key := range next {
		if trial.holdsBack(key, given+i, credit) {
			return i
		}
	}
	return len(next)
}

func (r *reach) isTooFar(time int64, given, credit int) bool {
	if given == 0 && time < r.stale {
		r.oldest, r.fresh = math.MinInt64, math.MinInt64
	}
	if time > r.fresh {
		r.fresh = math.MinInt64
	} else {
		credit *= cmp.Or(r.credits, creditsWithinLimit)
	}
	return time < r.oldest || given >= credit && !r.covers(time) && !r.hasFewClumps()
}

// hasFewClumps reports whether the shard's lines are only a few clumps, of the size that those given have come in, as one request's are.
// Its rate then says little of the other shards, most of which may have none. See journal/searching/six-hundred-shards.md.
func (r *reach) hasFewClumps() bool {
	const few = 8
	clump := float64(r.share.squares) / float64(max(r.share.lines, 1))
	return float64(r.total) < few*clump
}

func (r *reach) covers(time int64) bool { return r.first <= time && time <= r.last }

// clumpOf estimates how many matches come together, from how far single steps stand above both their neighbours. It passes over those at the edges.
func clumpOf(steps []float64) float64 {
	var sum, squares float64
	for i := 2; i < len(steps)-2; i++ {
		above := max(0, steps[i]-max(steps[i-1], steps[i+1]))
		sum, squares = sum+above, squares+above*above
	}
	return squares / max(sum, 1)
}

// estimateReach returns the reach of a scan, given this shard's histogram of the same range, and its last batches.
func estimateReach(scan *msg.Scan, count *msg.Count, counts *msg.Counts, clock int64, recent []store.RecentBatch) *reach {
	// The fewer lines are a shard's share, the less its own rate says, and the wider the margin.
	margin := 1 + math.Sqrt(float64(scan.Shards))/3.5
	lines := margin * float64(scan.Limit) / float64(scan.Shards)
	edge, to := count.From, count.To
	if scan.Descending {
		usualReach := lines * (float64(to) - float64(count.From)) / float64(counts.Total+1)
		if then, newest := beforeQuiet(clock, to, usualReach, recent); newest > count.From {
			clock, to = then, newest
		}
		edge = to
		if settled := present(clock, to, recent) - int64(inFlight); settled > count.From {
			edge = min(edge, settled)
		}
	}
	// The steps at the edge count if they are busier than the rest, as at the start of an incident.
	var nearEdge uint64
	var scratch []msg.Cell
	// whole has the last steps that the range covers in full, the latest first.
	const maxWhole = 128
	lastWhole := to/count.Step - 1
	whole := make([]float64, min(max(lastWhole-count.From/count.Step, 0), maxWhole), maxWhole)
	_ = counts.Table.Rows(&scratch, func(_ []byte, _ bool, cells []msg.Cell) { // This node has just written the table.
		for _, c := range cells {
			if away := c.Step - edge/count.Step; -1 <= away && away <= 1 {
				nearEdge += c.Count
			}
			if back := uint64(lastWhole - c.Step); back < uint64(len(whole)) {
				whole[back] += float64(c.Count)
			}
		}
	})
	span := float64(to) - float64(count.From)
	// Some of many shards are busy there by chance, and those have the most of the page. So only what chance cannot explain counts.
	// It deals whole batches, so one clump there is no burst, however large.
	const clumpsByChance = 1.5
	surelyNear := float64(nearEdge) - max(sureDeviations*math.Sqrt(float64(nearEdge)), clumpsByChance*clumpOf(whole))
	rate := max(float64(counts.Total+1)/span, surelyNear/min(span, 2*float64(count.Step)))

	r := &reach{first: math.MinInt64, last: math.MaxInt64, oldest: math.MinInt64, fresh: math.MinInt64}
	r.total = counts.Total
	r.share = share{limit: float64(scan.Limit), shards: float64(scan.Shards)}
	if scan.Descending {
		r.limit(scan, steadyRateOf(whole, count.Step), to, clock, recent)
	}
	switch distance := lines / rate; {
	case distance >= min(span, math.MaxInt64/2) || math.Abs(float64(edge)) >= math.MaxInt64/2:
	case scan.Descending:
		r.first = edge - int64(distance)
	default:
		r.last = edge + int64(distance)
	}
	return r
}

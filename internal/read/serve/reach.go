package serve

import (
	"iter"
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// inFlight is how far back from the present the stored lines are still sparse, because most are on their way.
const inFlight = 150 * time.Millisecond

// present returns the time up to which lines have been written, for a range that ends at to. That is the clock's, unless
// the shard's recent batches end at about to while the clock is further on, as where senders lag or logs are replayed.
func present(clock, to int64, recent iter.Seq[int64]) int64 {
	const near = 2 * time.Second // Batches that end further away are from hosts with bad clocks, or say nothing of this range.
	newest := int64(math.MinInt64)
	for t := range recent {
		if math.Abs(float64(t)-float64(to)) < float64(near) {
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
// where the lines of all shards reach the limit. journal/overview.md has the measurements.
type reach struct {
	// Lines with times from first to last are given, and there are about so many.
	first, last int64
	lines       int
}

func (r *reach) covers(time int64) bool { return r.first <= time && time <= r.last }

// estimateReach returns the reach of a scan, given this shard's histogram of the same range.
func estimateReach(scan *msg.Scan, count *msg.Count, counts *msg.Counts, now int64) *reach {
	edge := count.From
	if scan.Descending {
		edge = count.To
		if settled := now - int64(inFlight); settled > count.From {
			edge = min(edge, settled)
		}
	}
	// The steps at the edge count if they are busier than the rest, as at the start of an incident.
	var nearEdge uint64
	var scratch []msg.Cell
	_ = counts.Table.Rows(&scratch, func(_ []byte, _ bool, cells []msg.Cell) { // This node has just written the table.
		for _, c := range cells {
			if away := c.Step - edge/count.Step; -1 <= away && away <= 1 {
				nearEdge += c.Count
			}
		}
	})
	span := float64(count.To) - float64(count.From)
	rate := max(float64(counts.Total+1)/span, float64(nearEdge)/min(span, 2*float64(count.Step)))

	// The fewer lines are a shard's share, the less its own rate says, and the wider the margin.
	margin := 1 + math.Sqrt(float64(scan.Shards))/3.5
	lines := margin * float64(scan.Limit) / float64(scan.Shards)
	r := &reach{first: math.MinInt64, last: math.MaxInt64, lines: int(lines)}
	switch distance := lines / rate; {
	case distance >= min(span, math.MaxInt64/2) || math.Abs(float64(edge)) >= math.MaxInt64/2:
		r.lines = min(r.lines, int(counts.Total))
	case scan.Descending:
		r.first = edge - int64(distance)
	default:
		r.last = edge + int64(distance)
	}
	return r
}

package serve

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// Of 600 shards' first credits, five lines in six are not needed. A shard whose matches come steadily can tell which:
// it works out an age within which the other shards almost surely have enough, and holds back what is older.
// A wrong guess costs a round, and never a line. journal/searching/first-round-bytes.md has the measurements.
const (
	// The shards are to send at least limitMargin times the limit, at a rate that is sureDeviations below this one's.
	limitMargin, sureDeviations = 1.6, 3
	// A shard whose first match is as late as staleClumps of them should take distrusts its estimate.
	staleClumps = 4
	// It takes leastSteps of a histogram, leastClumps of matches, and leastBatches, to tell anything.
	leastSteps, leastClumps, leastBatches = 8, 50, 4
	// storing is about the longest that a batch takes from a gateway into a snapshot.
	storing = 20 * time.Millisecond
	// A node's clock may be clockError from the cluster's. Senders may bunch, so that none sends for lullShare of their interval.
	clockError, lullShare = 50 * time.Millisecond, 0.25
	// Batches that take over maxUsualLag are a backlog, and say nothing of the newest lines.
	maxUsualLag = 10 * time.Second
	// A range that ends under lateBy before a shard's newest lines may have ended at the others' snapshots.
	lateBy = time.Second
	// Within its limit a shard gives up to creditsWithinLimit times its credit, or creditsOfFew if few shards can have a clump there.
	creditsWithinLimit, creditsOfFew = 8, 16
)

// steadyRate describes a shard's matches as clumps, such as batches, that come at random.
type steadyRate struct {
	// lines and clumps are for a nanosecond. There are almost surely more lines.
	lines, clumps float64
}

// steadyRateOf takes the counts of whole steps, the latest first. The rate is 0 unless they are many, and steady.
func steadyRateOf(steps []float64, step int64) steadyRate {
	var sum, squares, jumps, lately float64
	for i, count := range steps {
		jump := count - steps[max(i-1, 0)]
		sum, squares, jumps = sum+count, squares+count*count, jumps+jump*jump
		if i == leastSteps-1 {
			lately = sum / leastSteps
		}
	}
	// If clumps come at random, neighbouring steps differ as much as any do. In a burst or a trend they differ less.
	n := float64(len(steps))
	mean, variance, localVariance := sum/n, (squares-sum*sum/n)/(n-1), jumps/(2*(n-1))
	if lately == 0 || variance > 1.5*localVariance {
		return steadyRate{}
	}
	clumps := sum / max(1, variance/mean)
	if clumps < leastClumps {
		return steadyRate{}
	}
	sure := 1 - sureDeviations/math.Sqrt(clumps)
	return steadyRate{lines: min(sure*mean, lately) / float64(step), clumps: clumps / (n * float64(step))}
}

// delivery is how lines usually reach a shard: the newest lag after they were written, and the rest over span more.
type delivery struct{ lag, span float64 }

// deliveryOf goes by the quicker batches' last lines and the slower ones' first. A large request is cut into
// batches whose lags are long and whose spans are short, so the usual lag and the usual span would not add up.
func deliveryOf(recent []store.RecentBatch) delivery {
	const quick, slow = 1.0 / 3, 0.8
	lagOf := func(b store.RecentBatch) float64 { return max(float64(b.Arrival)-float64(b.MaxTime), 0) }
	lag := quantile(recent, quick, lagOf)
	longest := quantile(recent, slow, func(b store.RecentBatch) float64 { return lagOf(b) + b.Span })
	return delivery{lag: lag + float64(storing), span: longest - lag}
}

// quantile returns the least value that a share of the batches' lines do not exceed.
func quantile(batches []store.RecentBatch, share float64, value func(store.RecentBatch) float64) float64 {
	type weighted struct{ value, lines float64 }
	sorted, left := make([]weighted, 0, store.MaxRecentBatches), 0.0
	for _, b := range batches {
		sorted, left = append(sorted, weighted{value(b), float64(b.Lines)}), left+share*float64(b.Lines)
	}
	slices.SortFunc(sorted, func(a, b weighted) int { return cmp.Compare(a.value, b.value) })
	for _, w := range sorted {
		left -= w.lines
		if left <= 0 {
			return w.value
		}
	}
	return 0
}

// limit sets the time before which a scan of the newest lines is unlikely to need any, if it can tell.
func (r *reach) limit(scan *msg.Scan, rate steadyRate, to, clock int64, recent []store.RecentBatch) {
	if rate.lines == 0 || len(recent) < leastBatches {
		return
	}
	// Ages count back from the newest lines that are stored. The share that is stored grows evenly, to all at an age of span.
	d := deliveryOf(recent)
	newest := float64(clock) - d.lag
	if newest-float64(to) < float64(lateBy) {
		newest = min(newest, float64(to))
	}
	surely := newest - float64(clockError) - lullShare*d.span // See journal/searching/stragglers-and-lulls.md.
	firstAge := max(0, surely-float64(to))
	// worth is for how long lines would have to be stored in full, for enough of them.
	worth := limitMargin * float64(scan.Limit) / float64(scan.Shards) / rate.lines
	timeOf := func(worth float64) int64 { return int64(max(surely-d.ageAfter(firstAge, worth), math.MinInt64)) }
	r.oldest, r.stale = timeOf(worth), timeOf(max(worth, staleClumps/rate.clumps))
	if rate.clumps*d.span < 1 {
		r.credits = creditsOfFew
	}
	if float64(to)-newest < float64(maxUsualLag) {
		r.fresh = int64(min(float64(clock)-d.lag+float64(2*storing), float64(clock)))
	}
}

// ageAfter returns the age by which the lines that are stored, from the age first on, are worth so long a time in full.
func (d delivery) ageAfter(first, worth float64) float64 {
	if first >= d.span {
		return first + worth
	}
	rest := (d.span*d.span - first*first) / (2 * d.span)
	if worth >= rest {
		return d.span + worth - rest
	}
	return math.Sqrt(first*first + 2*d.span*worth)
}

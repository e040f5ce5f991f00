package judge

import (
	"math"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// row is one row of a reply with statistics.
type row struct {
	Time   time.Time
	By     map[string]string
	Values map[string]float64
}

// results has those of history.Functions, for some lines.
type results [len(history.Functions)]float64

// add takes one more line. Each function can only rise with it.
func (r *results) add(l *history.Line) {
	batch := float64(l.Batch)
	*r = results{r[0] + 1, r[1] + batch, max(r[2], batch)}
}

func (r *results) isEmpty() bool { return r[0] == 0 }

// limits are the results of the lines that a row must have, and of those that it may.
type limits struct{ must, may results }

// checkStats holds each result between those of the lines that were saved before the question, and of those sent
// before the reply. A complete answer may leave out a group only if it is full, and every group that it gives is as high.
func (j *judge) checkStats(a *answer) {
	if !a.judged() {
		return
	}
	j.report.Tally["statistics"]++
	truth := map[bucket]limits{}
	j.eachCounted(a, func(l *history.Line, at bucket, owed bool) {
		own := truth[at]
		own.may.add(l)
		if owed {
			own.must.add(l)
		}
		truth[at] = own
	})
	given, lowest := map[bucket]bool{}, math.Inf(1)
	for _, r := range a.rows {
		at := bucket{value: r.By[a.By]}
		if a.Step > 0 {
			at.step = r.Time.UnixNano()
		}
		for i, f := range history.Functions {
			if own, got := truth[at], r.Values[f]; given[at] || got < own.must[i] || got > own.may[i] {
				j.wrong(Exact, a, "row %v is repeated, or has %s = %v, and should have from %v to %v", at, f, got, own.must[i], own.may[i])
				return
			}
		}
		rank := r.Values[history.Functions[a.RankBy]]
		if a.Top > 0 && rank > lowest {
			j.wrong(Ordered, a, "row %v follows a lower one", at)
		}
		given[at], lowest = true, min(lowest, rank)
	}
	if a.Top > 0 && len(a.rows) > a.Top {
		j.wrong(Protocol, a, "%d rows came", len(a.rows))
	}
	if a.summary.Status != complete && (a.Top > 0 || len(a.summary.Answered) == 0) { // A missing shard may have helped to choose the groups.
		return
	}
	if a.cut && (a.Top == 0 || len(a.rows) == 0) { // A tool keeps the first rows, which only a top ranks.
		return
	}
	isFull := a.counts.Truncated || a.Top > 0 && len(a.rows) == a.Top
	for at, own := range truth {
		if !given[at] && !own.must.isEmpty() && (!isFull || own.must[a.RankBy] > lowest) {
			j.wrong(Exact, a, "row %v is left out, with the results %v", at, own.must)
			return
		}
	}
}

package fanout

import (
	"cmp"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// ReasonDeadline is why a shard that was still at work is missing.
const ReasonDeadline = "the deadline came before the shard had finished"

// ReasonOneClock is why a shard is missing from a search whose range may be the wrong one.
const ReasonOneClock = "only one machine told the time, so the range may be wrong: give from and to as absolute times"

// Distrust makes every shard missing, for a reason that lies in the question.
func (f *Fanout) Distrust(reason string) { f.distrust = reason }

// Unproven reports whether a shard has answered as a last resort, to a question that is distrusted, or to a gateway that is cut off.
func (f *Fanout) Unproven(shard line.ShardID) bool {
	return f.distrust != "" || f.remote(shard) == nil && (f.scatter.Report(shard).Unproven || f.cutOff())
}

// Excluded reports whether the search has given up on a shard.
func (f *Fanout) Excluded(shard line.ShardID) bool { return f.report(shard).Excluded }

func (f *Fanout) report(source line.ShardID) scatter.Report {
	if r := f.remote(source); r != nil {
		return scatter.Report{Excluded: r.trouble != "", Trouble: r.trouble}
	}
	return f.scatter.Report(source)
}

// Unfinished returns why a shard has not given all that it owes.
func (f *Fanout) Unfinished(shard line.ShardID) string {
	if r := f.report(shard); r.Excluded {
		return r.Trouble
	}
	return ReasonDeadline
}

// Summary gives the verdict on a search of the times from `from` on. missing
// returns why a shard has not given all that it owes, or "" if it has. A shard
// is missing anyway if it answered as a last resort, or if it has a loss
// that no operator has acknowledged. Its lost lines may have any timestamps.
func (f *Fanout) Summary(from int64, missing func(line.ShardID) string) api.Summary {
	s := f.Verdict(from, missing)
	for i := 0; f.trace && i < len(f.shards); i++ {
		report := f.scatter.Report(line.ShardID(i))
		s.Stats.Shards = append(s.Stats.Shards, f.shardTrace(i, &report))
	}
	return s
}

// Verdict is Summary without the trace.
func (f *Fanout) Verdict(from int64, missing func(line.ShardID) string) api.Summary {
	stats := f.scatter.Stats()
	s := api.Summary{
		Status: api.Complete, Answered: make([]int, 0, len(f.shards)), Missing: []api.Missing{},
		Stats: api.Stats{ShardRequests: stats.Requests, Hedges: stats.Hedges, Failovers: stats.Failovers, BytesFromShards: f.bytes},
	}
	var acknowledged acknowledgedLosses
	cutOff, restoring := f.cutOff(), f.awaitedRestore(from)
	for i := range f.shards {
		shard := line.ShardID(i)
		report := f.scatter.Report(shard)
		reason := missing(shard)
		if reason == "" && report.Unproven {
			reason = cmp.Or(f.shards[i].leftOut, scatter.ReasonUnproven)
		}
		reason = cmp.Or(reason, f.distrust)
		if reason == "" && cutOff {
			reason = reasonCutOff
		}
		loss := f.loss(shard)
		acknowledged.add(loss, from)
		doubt := cmp.Or(loss.Reason, restoring)
		inDoubt := reason == "" && doubt != ""
		if inDoubt {
			reason = doubt
		}
		if reason == "" {
			s.Answered = append(s.Answered, i)
		} else {
			s.Status, s.Missing = api.Partial, append(s.Missing, api.Missing{Shard: i, Reason: reason, Doubt: inDoubt})
		}
		s.Stats.LinesFromShards += f.shards[i].lines
		if report.Hedged {
			s.Stats.Hedged = append(s.Stats.Hedged, i)
		}
		if report.Slow || report.Excluded {
			s.Stats.Slow = append(s.Stats.Slow, i)
		}
	}
	if unknown := f.Unknown(); len(unknown) > 0 {
		s.Status, s.Missing = api.Partial, append(s.Missing, unknown...)
	}
	s.Hints = append(s.Hints, acknowledged.hints()...)
	if f.span != nil {
		f.addClusters(&s, missing)
	}
	s.Stats.ElapsedMS = f.milliseconds(Now())
	return s
}

var outcomes = [...]api.Outcome{scatter.Answered: api.Answered, scatter.Cancelled: api.Cancelled, scatter.Failed: api.Failed}

func (f *Fanout) shardTrace(shard int, r *scatter.Report) api.ShardTrace {
	trace := api.ShardTrace{Shard: shard, ElapsedMS: f.milliseconds(r.Ended), Lines: f.shards[shard].lines, Attempts: []api.Attempt{}}
	for _, a := range r.Trace {
		trace.Attempts = append(trace.Attempts, api.Attempt{
			Node: a.Node.Name, StartMS: f.milliseconds(a.Start), EndMS: f.milliseconds(a.End),
			Hedge: a.Hedge, Outcome: outcomes[a.Outcome], Reason: a.Reason,
		})
	}
	return trace
}

func (f *Fanout) milliseconds(t scatter.Time) float64 {
	return float64(max(t-f.budget.Arrival, 0)/time.Microsecond) / 1000
}

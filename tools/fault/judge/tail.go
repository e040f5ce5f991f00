package judge

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// checkTail requires that the tail repeats no line, and that it skips none
// without announcing a gap. An expired line that is saved again is a new arrival.
func (j *judge) checkTail() {
	shown := map[lineRef]time.Duration{}
	lastGap := make([]time.Duration, j.mostShards())
	for _, round := range j.Rounds {
		when := history.Period{From: round.At, To: round.At}
		for _, gap := range round.Gaps {
			j.report.Tally["tail gaps: "+gap.Reason]++
			lastGap[gap.Shard] = round.At
		}
		for _, index := range round.Lines {
			s := &j.seen[index]
			at := refOf(&s.Line)
			if s.flaw != nil || !history.Tailed.Matches(&s.Line) {
				j.violate(Genuine, when, "the tail showed %s", j.Lines[index])
			} else if before, again := shown[at]; again && !j.arrivedAnew(&j.fates[at.batch], history.Period{From: before, To: round.At}) {
				j.violate(Tail, when, "%v came again from shard %d, after it came at %.3f s", at, s.shard, before.Seconds())
			}
			shown[at] = round.At
		}
	}
	j.report.Tally["lines tailed"] += len(shown)
	if len(j.Rounds) == 0 {
		return
	}
	if last := j.Rounds[len(j.Rounds)-1]; !last.CaughtUp {
		if j.Directed {
			j.violate(Tail, history.Period{From: last.At, To: last.At}, "the tail never caught up")
		}
		return
	}
	skipped := map[int32]bool{}
	for i := range j.lines {
		l := &j.lines[i]
		f, known := j.fates[l.Batch], j.known[refOf(l)]
		if _, came := shown[refOf(l)]; came || f.saved == never || f.sent < j.Rounds[0].At || !history.Tailed.Matches(l) || skipped[l.Batch] || j.mayBeDeleted(l, never) {
			continue
		}
		var announced time.Duration
		holders := f.holders(known)
		for shard, at := range lastGap {
			if len(holders) == 0 || slices.Contains(holders, shard) {
				announced = max(announced, at)
			}
		}
		skipped[l.Batch] = true
		if announced < f.sent {
			j.violate(Tail, history.Period{From: f.sent, To: f.saved}, "%v was skipped with no gap (%d attempts, ID and shard %v)", refOf(l), f.attempts, known)
		}
	}
}

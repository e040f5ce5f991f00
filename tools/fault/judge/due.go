package judge

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// due reports whether a complete answer to a question sent at that time owes the batch.
func (j *judge) due(f *fate, a *answer, sent time.Duration) bool {
	if a.Restored { // Its lines are on other shards, so a partial answer owes none.
		return a.summary.Status == complete && slices.ContainsFunc(j.spans[history.Restore], func(s history.Span) bool {
			return s.Dataset == a.Datasets && j.kept(f, s.Earlier)
		})
	}
	if cut := a.beyondCut; cut != nil {
		savedOnThisSide := func(ack history.Exchange) bool { return ack.Gateway == cut.Gateway && ack.To < sent }
		if f.saved >= cut.From && !slices.ContainsFunc(f.acks, savedOnThisSide) {
			return false
		}
		// A batch that had expired or been written off is not brought back to this side by a retry on the other.
		known := *f
		known.acks = slices.DeleteFunc(slices.Clone(f.acks), func(ack history.Exchange) bool { return ack.To >= cut.From && !savedOnThisSide(ack) })
		f = &known
	}
	return j.kept(f, history.Period{From: sent, To: a.To})
}

// uninformed returns the span in which the answer's gateway could not know of an accepted loss, or nil.
func (j *judge) uninformed(a *answer) *history.Span {
	for i, s := range j.spans[history.Uninformed] {
		if s.Gateway == a.Gateway && s.Overlap(a.Period) >= 0 {
			return &j.spans[history.Uninformed][i]
		}
	}
	return nil
}

// kept reports whether the cluster had to hold the batch for all of p.
func (j *judge) kept(f *fate, p history.Period) bool {
	if f.saved >= p.From {
		return false
	}
	for _, s := range j.spans[history.Retention] {
		if expires(s, f, p.To) && !j.renewed(f, history.Period{From: s.To, To: p.From}) {
			return false
		}
	}
	for _, s := range j.spans[history.WriteOff] {
		if s.From < p.To && f.sent < s.Earlier.To && !j.renewed(f, history.Period{From: s.Earlier.To, To: p.From}) {
			return false
		}
	}
	return true
}

// expires reports whether a retention may have passed the batch by that time.
func expires(retention history.Span, f *fate, at time.Duration) bool {
	return retention.Dataset == f.dataset && retention.From < at && f.sent < min(at, retention.To)-retention.Limit+clockSlack
}

// arrivedAnew reports whether the batch may have expired, and been sent again.
func (j *judge) arrivedAnew(f *fate, p history.Period) bool {
	expired := slices.ContainsFunc(j.spans[history.Retention], func(s history.Span) bool { return expires(s, f, p.To) })
	return expired && f.attempts > 1
}

// renewed reports whether the batch was saved again within p.
func (j *judge) renewed(f *fate, p history.Period) bool {
	return slices.ContainsFunc(f.acks, func(ack history.Exchange) bool { return p.Holds(ack.Period) })
}

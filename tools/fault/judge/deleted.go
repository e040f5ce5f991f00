package judge

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// selects reports whether a delete's query and range match a line.
func (j *judge) selects(s history.Span, l *history.Line) bool {
	return !j.Batches[l.Batch].Bulk && l.Time < s.Until && s.Filter.Matches(l)
}

// mayBeDeleted reports whether a delete may have taken a line by some time. No other line is ever excused.
func (j *judge) mayBeDeleted(l *history.Line, by time.Duration) bool {
	return slices.ContainsFunc(j.spans[history.Deletion], func(s history.Span) bool {
		return s.From < by && j.fates[l.Batch].sent < s.To && j.selects(s, l)
	})
}

// mustBeDeleted reports whether a delete that had to find a line returned before an answer's question was sent.
// A gateway that has been out of control's reach since then may still show the line in a partial answer.
func (j *judge) mustBeDeleted(l *history.Line, a *answer) bool {
	return slices.ContainsFunc(j.spans[history.Deletion], func(s history.Span) bool {
		if s.To >= a.From || !j.selects(s, l) || !j.kept(&j.fates[l.Batch], s.Period) {
			return false
		}
		sinceThen := history.Period{From: s.To, To: a.To}
		informed := !j.during(history.GatewayCut, sinceThen) && !j.during(history.GatewayOut, sinceThen) && !j.during(history.Outage, sinceThen)
		return informed || a.summary.Status == complete && a.beyondCut == nil
	})
}

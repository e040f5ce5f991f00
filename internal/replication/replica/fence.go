package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Before a cluster uses more shards, control fences the old ones. A fenced replica
// takes no keyed batch from a gateway that does not know of the fence. It then
// surveys the times of the batches that it has, whose homes must not change.

// survey is the work for the latest fence. A long one outlasts its fence, and the next goes on from it.
type survey struct {
	fence         shardmap.Fence
	running, done bool
	// times covers the log of that incarnation up to end.
	times       shardmap.FewSpans
	incarnation msg.Incarnation
	end         line.Pos
}

// Take saves a gateway's batch as Write does, unless a map that is out of date may have chosen its home or its ID.
func (r *Replica) Take(m *msg.Write, reply func(msg.Message)) {
	keyed := m.GrowthStep != 0
	switch {
	case m.Unless.Ruled && m.Unless.Rules.Compare(r.rules.latest) < 0:
		reply(&msg.Refuse{Reason: msg.ReasonRules})
	case m.Unless.Deletes != 0 && r.config.Deletions >= m.Unless.Deletes:
		reply(&msg.Refuse{Reason: msg.ReasonDeletes})
	case keyed && m.GrowthStep < r.config.Fence.Step:
		reply(&msg.Refuse{Reason: msg.ReasonBusy}) // until the gateway has the new map
	case keyed && r.refusal() == msg.ReasonUnproven && !slices.ContainsFunc(r.peers, func(p *peer) bool { return p.told }):
		reply(&msg.Refuse{Reason: msg.ReasonUnproven}) // Its disk may be from before a fence.
	default:
		r.Write(&m.Batch, m.Since, reply)
	}
}

// maySurvey reports whether the log has all that a survey must find. An unproven
// member may have lost a batch that a peer copied after its own survey.
func (r *Replica) maySurvey() bool {
	fence := r.config.Fence
	return fence.SurveyFrom != 0 && fence.Epoch == r.config.Epoch && !r.stopped && (r.proven && !r.recovering() || !r.config.IsMember(r.self))
}

func (r *Replica) advanceSurvey() {
	if r.survey.running || !r.maySurvey() || r.survey.fence == r.config.Fence {
		return
	}
	next := survey{fence: r.config.Fence, incarnation: r.chain.last()}
	if last := r.survey; last.done && last.incarnation == next.incarnation && last.fence.SurveyFrom <= next.fence.SurveyFrom {
		next.times, next.end = last.times, last.end
	}
	r.survey = survey{running: true}
	var err error
	list := func() { next.end, err = r.log.BatchTimes(next.end, next.fence.SurveyFrom, next.times.Add) }
	finish := func() {
		next.done = err == nil && next.incarnation == r.chain.last() // If it is not, control tries another fence.
		r.survey = next
	}
	// The batches that were taken before the fence are appended first.
	r.run(Appends, func() {}, func() { r.run(Bulk, list, finish) })
}

// reportSurvey adds the survey to a report, once it is done.
func (r *Replica) reportSurvey(report *shardmap.Report) {
	if r.survey.done && r.survey.fence == r.config.Fence {
		report.Surveyed, report.Ahead = true, r.survey.times
	}
}

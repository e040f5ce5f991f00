package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A shrink that drops C from A B C can end in two ways, and each survives a different second fault:
//
//	Commit     A B      B may reboot or lose its disk, and prove itself from A alone
//	Restore    A B C    B may be away, once C is back
//
// No configuration survives both. So while C is expected back, the planner defers the
// commit, and lets the next event choose. Meanwhile the pair serves as it would after a commit.
//
// It keeps the reports that allowed the commit, which is as safe as their arriving late. They must
// never be stored: control on an old disk could then commit a shrink that has since been undone.
// They may pass to the next planner through memory.

// commitAfter is how long a commit is deferred while both members are well. That covers a process's restart,
// and bounds the time for which a reboot of either depends on control's memory.
func (p Policy) commitAfter() time.Duration { return min(20*time.Second, p.ReplaceAfter) }

// observeDeferral remembers the reports that let a shrink commit, if the node that it drops is down.
func (r *round) observeDeferral(s *shardmap.Shard) {
	w := &r.shards[s.ID]
	if w.deferred != nil || s.Leaving == 0 || len(s.Members) != 2 || r.Nodes[s.Leaving].Up {
		return
	}
	if _, ok := s.Commit(r.Reports[s.ID]); ok {
		w.deferred = maps.Clone(r.Reports[s.ID])
	}
}

// Deferred returns the reports behind the commits that are put off.
func (p *Planner) Deferred() []shardmap.NodeReport {
	reports := slices.Clone(p.inherited)
	for _, w := range p.shards {
		for _, n := range slices.Sorted(maps.Keys(w.deferred)) {
			reports = append(reports, shardmap.NodeReport{Node: n, Report: w.deferred[n]})
		}
	}
	return reports
}

// Inherit takes up what an earlier planner had Deferred. The map must not have gone back since.
func (p *Planner) Inherit(deferred []shardmap.NodeReport) { p.inherited = deferred }

func (r *round) takeInherited() {
	byShard := map[line.ShardID]shardmap.Reports{}
	for _, each := range r.inherited {
		id := each.Report.Shard
		if int(id) >= len(r.Map.Shards) || each.Report.Epoch != r.Map.Shards[id].Epoch {
			continue
		}
		if byShard[id] == nil {
			byShard[id] = shardmap.Reports{}
		}
		byShard[id][each.Node] = each.Report
		if _, ok := r.Map.Shards[id].Commit(byShard[id]); ok {
			r.shards[id].deferred = byShard[id]
		}
	}
	r.inherited = nil
}

// settleDeferred ends a shrink whose commit is deferred, once there is a reason to choose.
func (r *round) settleDeferred(s shardmap.Shard) (shardmap.Shard, bool) {
	w, dropped := &r.shards[s.ID], r.Reports[s.ID][s.Leaving]
	if !r.mayDefer(s) {
		return s.Commit(w.deferred)
	}
	if dropped.Proven && dropped.Epoch == s.Epoch && len(w.out) < len(s.Members) {
		return s.Restore()
	}
	return s, false
}

// mayDefer reports whether the dropped node is still worth more to the shard than a commit.
func (r *round) mayDefer(s shardmap.Shard) bool {
	reports, waited := r.Reports[s.ID], r.sinceShrink(s)
	needsCommit := func(n nodeID) bool {
		report, reported := reports[n]
		return reported && (!report.Proven || report.Failing)
	}
	away := func(n nodeID) bool {
		_, reported := reports[n]
		return !reported
	}
	switch {
	case slices.ContainsFunc(s.Members, needsCommit), r.draining(s.Leaving), r.Nodes[s.Leaving].Unfit, reports[s.Leaving].Lost:
		return false
	case slices.ContainsFunc(s.Members, away):
		return waited < r.policy.OutageReplaceAfter // The pair saves nothing, committed or not.
	default:
		// With a control member down, the second fault could leave no controller to choose.
		return r.ControlWhole && s.Learner == 0 && !r.avoided(s.Leaving) && !r.arbiterFailed(&s) && waited < r.policy.commitAfter()
	}
}

// sinceShrink returns how long ago the shard dropped the node that is leaving. The node's failure may be far older,
// if it has rejoined this shard since and not another, so that stands in only for a shrink which this planner did not see.
func (r *round) sinceShrink(s shardmap.Shard) time.Duration {
	w, failedAt := &r.shards[s.ID], r.FailedAt(s.Leaving)
	if w.fullAt == 0 && failedAt != 0 {
		return r.clock() - failedAt
	}
	return r.now - w.fullAt
}

// committed returns the shard and its reports as they would be had no commit been deferred.
func (p *Planner) committed(s shardmap.Shard, reports shardmap.Reports) (shardmap.Shard, shardmap.Reports) {
	if deferred := p.shards[s.ID].deferred; deferred != nil {
		if next, ok := s.Commit(deferred); ok {
			return next, carried(reports, s.Epoch)
		}
	}
	return s, reports
}

// carried returns the reports of one epoch as if they were of the next, which must have the same members.
func carried(reports shardmap.Reports, from shardmap.Epoch) shardmap.Reports {
	next := maps.Clone(reports)
	for n, report := range next {
		if report.Epoch == from {
			report.Epoch++
			next[n] = report
		}
	}
	return next
}

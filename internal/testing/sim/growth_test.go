package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

const growthUnblocked = "an operator lets a growth go on without an unheard node"

var alwaysGrow = flag.Bool("grow", false, "add shards in every history, and not in one of five")

func init() {
	rarePaths = append(rarePaths,
		growthUnblocked, "shards are added", "a fence is lifted", "a growth keeps some times for the old shards",
		"a keyed request is saved on a new shard", "an answer lacks a shard that its gateway does not know")
	mutants = append(mutants,
		plant("replicas do not tell of new shards", "replication/replica/verdict.go",
			"Fence: r.config.Fence, ", ""),
		plant("a later page forgets the shards that an earlier one did not know", "read/search/cursor.go",
			"c.gapsFrom != 0 && shard >= c.gapsFrom ||", "shard < c.gapsFrom &&"),
		plant("a fence lets a stale gateway write", "replication/replica/fence.go",
			"keyed && m.GrowthStep < r.config.Fence.Step", "false"),
		plant("a growth moves the homes of old timestamps", "model/shardmap/growth.go",
			"return minTime < g.From || ", "return "),
		plant("a growth moves the homes of batches dated ahead", "model/shardmap/growth.go",
			"g.Step, g.Kept = openStep, kept", "g.Step = openStep"),
		plant("gateways write past a fence", "model/shardmap/growth.go",
			"if g.Fenced() && !kept {", "if false {"),
		plant("new shards take writes before the fence", "model/shardmap/growth.go",
			"\tif g.Open() {\n", "\tif !g.Forming() {\n"),
		plant("a survey that goes on forgets what it had found", "replication/replica/fence.go",
			"next.times, next.end = last.times, last.end", "next.end = last.end"),
		plant("a restore ignores a later growth", "cluster/backup/place.go",
			"home, decided := m.HomeOf(b.BatchRef)", "home, decided := b.Home, int(b.Home) < m.Written()"),
		plant("new shards are searched while they form", "model/shardmap/growth.go",
			"\tif g.Forming() {\n", "\tif false {\n"),
	)
}

// keepGrowing has the operator add shards, now and again, beside the faults.
func (w *world) keepGrowing() {
	c := w.control
	if w.healing {
		return
	}
	w.after(w.between(500*time.Millisecond, 3*time.Second), w.keepGrowing)
	total := len(c.layout.Shards) + 1 + w.rand.IntN(3)
	if !c.running() || !c.layout.LastGrowth().Open() || len(c.layout.Growths) == 2 || total > maxShards {
		return
	}
	added, err := placement.Added(c.view(), total)
	if err != nil {
		return
	}
	if w.plan.weather != fair && w.oneIn(2) {
		pick(w, w.gateways).deafUntil = w.now + w.between(2*time.Second, 8*time.Second)
	}
	w.tracef("control: adding %+v", added)
	c.edit(func(m *shardmap.Map) { m.BeginGrowth(added) })
}

// grow takes a growth one stage further, as the controller's tick does.
func (c *control) grow() {
	w, before := c.w, c.layout.LastGrowth()
	if before.Open() {
		return
	}
	change := c.grower.Step(c.layout, c.view().Reports, c.listened, epoch.Add(w.now).UnixNano())
	if change == nil {
		return
	}
	c.edit(change)
	after := c.layout.LastGrowth()
	w.tracef("control: growth %+v", after)
	w.tookIf(after.Open(), "shards are added")
	w.tookIf(before.Fenced() && !after.Open(), "a fence is lifted")
	w.tookIf(len(after.Kept) > 0, "a growth keeps some times for the old shards")
	if after.Fenced() || after.Open() {
		w.after(w.upTo(200*time.Millisecond), w.sendAhead)
		w.after(w.upTo(time.Second), w.resendLatest)
	}
}

// sendAhead sends the requests that a fence matters to: keyed, and dated after it.
func (w *world) sendAhead() {
	for i := 0; i < 3 && !w.healing; i++ {
		q := w.requestAt(1, true, epoch.Add(w.now+w.between(3*time.Second, time.Minute)).UnixNano())
		w.send(q, pick(w, w.gateways))
		w.after(w.upTo(4*time.Second), func() { w.resend(q) })
	}
}

func (w *world) resendLatest() {
	for _, q := range w.requests[max(0, len(w.requests)-12):] {
		w.resend(q)
	}
}

func (w *world) resend(q *request) {
	if q.keyed && !w.healing {
		w.send(q, pick(w, w.gateways))
	}
}

// growing reports whether a growth is unfinished.
func (w *world) growing() bool { return !w.control.layout.LastGrowth().Open() }

// unblockGrowth is the operator's answer when a growth waits for a node that is gone for good, and
// that repair cannot replace: `end-recovery` if it is unheard, and `remove` if it was given up.
func (w *world) unblockGrowth() {
	c := w.control
	for _, n := range w.nodes {
		if !n.destroyed {
			continue
		}
		if c.layout.Node(n.id).Unheard {
			w.took(growthUnblocked)
			c.edit(func(m *shardmap.Map) { m.Nodes[n.id-1].Unheard = false })
		}
		for _, s := range c.layout.Shards {
			next, forgotten := s.Forget(n.id)
			if forgotten {
				c.edit(func(m *shardmap.Map) { m.Shards[s.ID] = next })
			}
		}
	}
}

// shardIn returns a shard's entry, or an empty one if the map is from before the shard.
func shardIn(m *shardmap.Map, shard line.ShardID) shardmap.Shard {
	if int(shard) >= len(m.Shards) {
		return shardmap.Shard{ID: shard}
	}
	return m.Shards[shard]
}

// vouchesFor reports whether an answer claims to have a shard's lines. A complete one claims
// them of every shard, even of one that it has never heard of.
func (w *world) vouchesFor(s *api.Summary, shard line.ShardID) bool {
	unknown := slices.ContainsFunc(s.Missing, func(m api.Missing) bool { return m.Reason == fanout.ReasonUnknown })
	w.tookIf(unknown, "an answer lacks a shard that its gateway does not know")
	return s.Status == api.Complete || slices.Contains(s.Answered, int(shard))
}

// Seed 5520000364: control had lost state, and a node that had not reported since was destroyed.
// Its shards were repaired, but it may have known that the growth had opened.
func TestAGrowthWaitsForAnUnheardNodeUntilAnOperatorGivesItUp(t *testing.T) {
	simulate(t, func() {
		w := newScriptedWorld(4, 1)
		defer w.close()
		w.awaitHealthy("the start")
		w.keepGrowing()
		gone := w.nodes[0]
		w.cutPower(gone)
		gone.destroyed = true
		w.forgetRetention()
		w.awaitHealthy("the loss of a node")
		w.run(healthyWithin)
		if !w.growing() {
			t.Error("the growth did not wait")
		}
		w.recover()
		if w.violation != "" || w.growing() {
			t.Errorf("the growth is %+v: %s", w.control.layout.LastGrowth(), w.violation)
		}
	})
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// losses is what the operator has done about stranded shards.
type losses struct {
	// split is set once the operator has given up nodes that were only cut off.
	split bool
	// lossEpochs are those in which each shard accepted a loss.
	lossEpochs map[line.ShardID][]shardmap.Epoch
}

// splitAndAccept cuts two of a shard's members and a gateway off from the rest. The
// operator takes them for dead, and accepts the loss while they go on saving lines.
func (w *world) splitAndAccept() {
	members := slices.Clone(pick(w, w.control.layout.Shards).Members)
	if len(members) < 2 || w.healing {
		return
	}
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	far := []int{int(members[0]), int(members[1]), pick(w, w.gateways).index}
	end := w.cutWhere(func(from, to int) bool { return slices.Contains(far, from) != slices.Contains(far, to) })
	stranded := quietAfter + heartbeatEvery + w.plan.policy.ShrinkAfter
	w.endAfter(stranded+w.between(0, 4*time.Second), end)
	w.after(stranded, w.acceptAcrossACut)
}

func (w *world) acceptAcrossACut() {
	if c := w.control; c.running() && !c.paused && !w.healing {
		before := len(w.doubted())
		c.acceptLoss()
		w.split = true
		w.tookIf(len(w.doubted()) > before, "a loss is accepted across a cut")
	}
}

// noteLoss hears of each step that control takes with a shard.
func (w *world) noteLoss(before, after shardmap.Shard) {
	if after.Doubted != before.Doubted {
		if w.lossEpochs == nil {
			w.lossEpochs = map[line.ShardID][]shardmap.Epoch{}
		}
		w.lossEpochs[after.ID] = append(w.lossEpochs[after.ID], after.Doubted)
	}
	w.tookIf(len(after.GivenUp) < len(before.GivenUp) && !after.Forming, "a given-up node's log is recovered")
}

// beyondTheCut reports whether a batch was saved after a loss that somebody who
// knows only the given epoch has not heard of. Such a one cannot know of the batch.
func (w *world) beyondTheCut(a ack, known shardmap.Epoch) bool {
	return slices.ContainsFunc(w.lossEpochs[a.shard], func(loss shardmap.Epoch) bool { return known < loss && loss <= a.epoch })
}

func latestEpoch(marks shardmap.Marks) (epoch shardmap.Epoch) {
	for _, m := range marks {
		epoch = max(epoch, m.Epoch)
	}
	return epoch
}

// owedBy returns those of the saved batches that a gateway's complete answer must have.
func (w *world) owedBy(g *gateway, acks []ack) []ack {
	if len(w.lossEpochs) == 0 && w.relapsed == nil {
		return acks
	}
	return slices.DeleteFunc(slices.Clone(acks), func(a ack) bool {
		uninformed := g.run.layout == nil || w.split && w.beyondTheCut(a, shardIn(g.run.layout, a.shard).Epoch)
		return uninformed || a.writtenOff || w.lostUnseen(g.run, a)
	})
}

// recovering reports whether some shard has yet to pool what its living nodes hold.
func (w *world) recovering() bool {
	return slices.ContainsFunc(w.control.layout.Shards, func(s shardmap.Shard) bool {
		living := slices.ContainsFunc(s.GivenUp, func(id shardmap.NodeID) bool { return !w.nodes[id-1].destroyed })
		return living || s.Forming && s.InDoubt()
	})
}

// acknowledgeLosses is the operator's last step. Only the batches that the faults
// could have destroyed are written off, so answers must then have all the others.
func (w *world) acknowledgeLosses() {
	c := w.control
	for _, s := range c.layout.Shards {
		if !s.InDoubt() {
			continue
		}
		// An expired copy does not stand for a later one that was lost.
		held := survivors(w.nodes[s.Members[0]-1].files, s.ID)
		for _, a := range w.acks {
			if a.shard == s.ID && (!held.has(a) || held[a.batch.ID] < c.layout.HorizonOf(a.batch.Dataset)) && (w.mayHaveLost(s.ID) || w.atRisk(a)) {
				a.writtenOff = true
			}
		}
		w.took("a loss is acknowledged")
		c.edit(func(m *shardmap.Map) { m.Shards[s.ID], _ = s.Acknowledge(w.wall(&c.site)) })
	}
}

// Seed 913004854: a loss left every shard on one node, whose clock was wrong. A new
// gateway took that one clock for a majority.
func TestALoneSurvivorsClockIsNoMajority(t *testing.T) {
	script(t, func(w *world) {
		w.awaitHealthy("the start")
		w.split = true
		w.kill(w.nodes[1])
		w.kill(w.nodes[2])
		w.runUntil(healthyWithin, func() bool { return w.control.planner.Stranded(0) })
		w.control.acceptLoss()
		w.run(time.Second)
		w.endAfter(2*patientSearch, w.stepClock(&w.nodes[0].site))
		w.restartGateways()
		q := w.everything("search")
		q.form.Set("from", "5s")
		q.form.Del("to")
		w.ask(q, w.gateways[0], w.turnPage)
		w.run(patientSearch)
	})
}

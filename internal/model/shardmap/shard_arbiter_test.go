package shardmap_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// allWell returns the reports of nodes that are proven, caught up and cleared in the shard's epoch.
func allWell(s shardmap.Shard, nodes ...shardmap.NodeID) shardmap.Reports {
	reports := shardmap.Reports{}
	for _, n := range nodes {
		reports[n] = shardmap.Report{Epoch: s.Epoch, Proven: true, Synced: true, Cleared: true, Incarnation: 1}
	}
	return reports
}

func allowed(s shardmap.Shard, ok bool) shardmap.Shard {
	if !ok {
		panic("the change was refused")
	}
	return s
}

// shrinking has dropped node 3 from 1, 2 and 3, with node 4 as its arbiter. pair has committed that.
func termShards() (shrinking, pair shardmap.Shard) {
	s := shardmap.NewShard(0, []shardmap.NodeID{1, 2, 3})
	s = allowed(s.Commit(allWell(s, 1, 2, 3)))
	shrinking = allowed(s.Shrink(3, 4, allWell(s, 1, 2)))
	return shrinking, allowed(shrinking.Commit(allWell(shrinking, 1, 2)))
}

func throughMap(s shardmap.Shard, change func(*shardmap.Map)) shardmap.Shard {
	m := &shardmap.Map{Shards: []shardmap.Shard{s}, Deletions: make([]shardmap.Deletion, 1)}
	change(m)
	return m.Shards[0]
}

func TestOnlyACommitAndADeleteLeaveATermStanding(t *testing.T) {
	shrinking, pair := termShards()
	want := shardmap.Arbitration{Arbiter: 4, Term: shrinking.Epoch, Pair: [2]shardmap.NodeID{1, 2}}
	for _, s := range []shardmap.Shard{shrinking, pair, throughMap(pair, (*shardmap.Map).FenceDeletions)} {
		if s.Arbitration != want {
			t.Errorf("epoch %d has %+v, want %+v", s.Epoch, s.Arbitration, want)
		}
	}
	want.Dismissed = true
	learning := allowed(pair.Learn(3))
	for name, s := range map[string]shardmap.Shard{
		"restore": allowed(shrinking.Restore()),
		"add":     allowed(learning.Add(allWell(learning, 1, 2, 3))),
		"abandon": allowed(pair.Abandon(1, allWell(pair, 2))),
		"dismiss": allowed(pair.Dismiss()),
		"doubt":   pair.Question(shardmap.Doubt{Until: 1}),
		"fence": throughMap(pair, func(m *shardmap.Map) {
			m.BeginGrowth([]shardmap.Shard{{ID: 1}})
			m.FenceOldShards(1)
		}),
	} {
		if s.Arbitration != want {
			t.Errorf("%s leaves %+v, want %+v", name, s.Arbitration, want)
		}
	}
	if s := allowed(pair.Accept([]shardmap.NodeID{1}, shardmap.Doubt{Until: 1})); s.Arbitration.Exists() {
		t.Errorf("an accepted loss leaves %+v", s.Arbitration)
	}
}

func TestADismissedTermHoldsUpOtherChanges(t *testing.T) {
	shrinking, pair := termShards()
	three := allowed(allowed(shrinking.Restore()).Learn(5))
	uncommitted, learning := allowed(shrinking.Dismiss()), allowed(allowed(pair.Dismiss()).Learn(3))
	for name, c := range map[string]struct {
		shard  shardmap.Shard
		change func(shardmap.Shard, shardmap.Reports) (shardmap.Shard, bool)
	}{
		"shrink":  {three, func(s shardmap.Shard, r shardmap.Reports) (shardmap.Shard, bool) { return s.Shrink(1, 4, r) }},
		"swap":    {three, func(s shardmap.Shard, r shardmap.Reports) (shardmap.Shard, bool) { return s.Swap(1, r) }},
		"commit":  {uncommitted, shardmap.Shard.Commit},
		"add":     {learning, shardmap.Shard.Add},
		"appoint": {learning, func(s shardmap.Shard, _ shardmap.Reports) (shardmap.Shard, bool) { return s.Appoint(5) }},
	} {
		if _, ok := c.change(c.shard, allWell(c.shard, 1, 2, 3, 5)); ok {
			t.Errorf("%s was allowed before the term's end", name)
		}
		ended := allowed(c.shard.EndTerm(allWell(c.shard, 1, 2), false))
		if _, ok := c.change(ended, allWell(ended, 1, 2, 3, 5)); !ok {
			t.Errorf("%s was refused after the term's end", name)
		}
	}
}

func TestATermEndsOnlyOnceNeitherMemberCanAnswerAlone(t *testing.T) {
	_, pair := termShards()
	if _, ok := pair.EndTerm(allWell(pair, 1, 2), true); ok {
		t.Error("a term ended that was not dismissed")
	}
	s := allowed(pair.Dismiss())
	for name, spoil := range map[string]func(*shardmap.Report){
		"of the epoch before": func(r *shardmap.Report) { r.Epoch-- },
		"unproven":            func(r *shardmap.Report) { r.Proven = false },
		"behind":              func(r *shardmap.Report) { r.Synced = false },
		"not cleared":         func(r *shardmap.Report) { r.Cleared = false },
	} {
		for _, n := range s.Members {
			reports := allWell(s, 1, 2)
			r := reports[n]
			spoil(&r)
			reports[n] = r
			if _, ok := s.EndTerm(reports, false); ok {
				t.Errorf("it ended on a report from node %d that is %s", n, name)
			}
		}
	}
	if ended, ok := s.EndTerm(nil, true); !ok || ended.Arbitration.Exists() || ended.Epoch != s.Epoch+1 {
		t.Errorf("once the gateways were outwaited, it gave %+v", ended)
	}
}

func TestATermIsStoredWithTheMap(t *testing.T) {
	m := sampleMap()
	m.Shards[0].Arbitration = shardmap.Arbitration{Arbiter: 4, Term: 2, Pair: [2]shardmap.NodeID{1, 2}, Dismissed: true}
	if got, err := shardmap.Decode(m.Encode()); err != nil || got.Shards[0].Arbitration != m.Shards[0].Arbitration {
		t.Errorf("got %+v, %v", got, err)
	}
	m.Shards[0].Arbitration.Arbiter = 5
	if _, err := shardmap.Decode(m.Encode()); err == nil {
		t.Error("a map was read whose arbiter is no node")
	}
}

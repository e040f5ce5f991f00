package diagnose

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// pairFacts has shard 0 on n1 and n2, with the arbiter n3, and shard 1 on n3 to n5.
func pairFacts(down ...string) Facts {
	term := shardmap.Arbitration{Arbiter: 3, Term: 2, Pair: [2]shardmap.NodeID{1, 2}}
	facts := Facts{Controller: "c0", Map: &shardmap.Map{Cluster: "ours", Shards: []shardmap.Shard{
		{Epoch: 3, Members: []shardmap.NodeID{1, 2}, Arbitration: term}, {ID: 1, Epoch: 3, Members: []shardmap.NodeID{3, 4, 5}},
	}}}
	for id := shardmap.NodeID(1); id <= 5; id++ {
		beat := &msg.Heartbeat{Name: fmt.Sprint("n", id), Reports: []shardmap.Report{{Epoch: 3, Proven: true, Synced: true, Cleared: true, Alone: id < 3}}}
		if id >= 3 {
			beat.Reports[0].Shard = 1
		}
		if id == term.Arbiter {
			beat.Vouches = []shardmap.Vouch{{Term: 2, Member: 1}, {Term: 2, Member: 2}}
		}
		facts.Map.Nodes = append(facts.Map.Nodes, shardmap.Node{ID: id, Name: beat.Name, Machine: beat.Name})
		if !slices.Contains(down, beat.Name) {
			facts.Heard = append(facts.Heard, beat)
		}
	}
	if slices.Contains(down, "n1") {
		facts.Stranded = []int{0}
	}
	return facts
}

func TestWhatStatusSaysOfAPairAndItsArbiter(t *testing.T) {
	restarted := pairFacts("n1")
	restarted.Heard[1].Vouches = restarted.Heard[1].Vouches[:1] // It could poll only n2, and so vouches only for n1.
	copying := pairFacts("n1")
	copying.Map.Shards[0].Learner = 4
	copying.Heard[0].Sizes, copying.Heard[2].Sizes = []msg.ReplicaSize{{Bytes: 400}}, []msg.ReplicaSize{{Shard: 1, Bytes: 400}, {Bytes: 100}}
	for _, c := range []struct {
		facts     Facts
		working   bool
		tolerated int
		says      string
	}{
		{pairFacts(), true, 1, "n1 n2 (arbiter n3)"},
		{pairFacts("n3"), true, 0, "the arbiter n3 is down"},
		{pairFacts("n1"), true, 0, "Shard 0 has one working replica, which answers searches in full with its arbiter. New lines go to other shards.\n  Bring back node n1."},
		{pairFacts("n1", "n3"), false, 0, "every search is partial"},
		{copying, true, 0, "n4 is copying, and has about 25%"},
		{restarted, false, 0, "every search is partial"},
	} {
		got := Describe(c.facts)
		var text strings.Builder
		if err := Print(&text, &got, true); err != nil {
			t.Fatal(err)
		}
		if Working(&got) != c.working || strings.Contains(text.String(), "search is partial") == c.working ||
			*got.Shards[0].FailuresTolerated != c.tolerated || !strings.Contains(text.String(), c.says) {
			t.Errorf("want %q and %d failures, got %d and\n%s", c.says, c.tolerated, *got.Shards[0].FailuresTolerated, &text)
		}
	}
}

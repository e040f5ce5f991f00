package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// rebootUnheard restarts some machines together, whose nodes then hear no witness.
func (w *world) rebootUnheard(ids ...shardmap.NodeID) {
	for _, id := range ids {
		w.crash(id)
	}
	for _, id := range ids {
		w.start(id)
		w.nodes[id].replica.AwaitWitnesses()
	}
	w.run(time.Minute)
}

func TestReplicasThatRebootInTurnNeedNoWitness(t *testing.T) {
	w := newWorld(t, 1)
	w.save(a, b)
	for _, id := range w.shard.Members {
		w.rebootUnheard(id)
		w.expectRead(id, 0)
	}
}

func TestTwoReplicasThatRebootTogetherAnswerOnlyOnceWitnessed(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		w.rebootUnheard(a, b)
		w.save(a, b)
		w.kill(a) // Its process alone restarts, which must not clear it.
		w.start(a)
		w.nodes[a].replica.AwaitWitnesses()
		w.run(time.Minute)
		for _, id := range w.shard.Members {
			if v, _ := w.read(id); v.Refusal == 0 {
				t.Fatalf("seed %d: replica %d answers", seed, id)
			}
		}
		if w.shard.Healthy(w.reports()) {
			t.Fatalf("seed %d: the shard may be moved to replicas that wait for nobody", seed)
		}
		w.nodes[a].replica.Witnessed()
		w.expectRead(c, 0)
		w.expectRead(b, msg.ReasonUnproven)
	}
}

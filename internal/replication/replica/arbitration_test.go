package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/arbiter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// newPair returns a shard that has dropped c, with d as the arbiter. The shrink has not committed.
func newPair(t testing.TB) *world {
	w := newWorld(t, 1)
	w.save(a, c) // b must catch up on it
	w.nodes[c].cut, w.arbiter = true, new(arbiter.Arbiter)
	w.change(func(s shardmap.Shard, r shardmap.Reports) (shardmap.Shard, bool) { return s.Shrink(c, d, r) })
	w.poll()
	w.run(time.Second)
	w.save(a, b)
	return w
}

// poll drives the arbiter, which always has the latest map.
func (w *world) poll() {
	w.arbiter.Follow(&shardmap.Map{Shards: []shardmap.Shard{w.shard}}, d)
	polls, _ := w.arbiter.Polls(w.now, w.rand)
	for _, poll := range polls {
		from, to := w.nodes[d].process, w.nodes[poll.Asked].process
		if from == nil || to == nil {
			continue
		}
		from.carry(to, poll, func(request msg.Peer) {
			to.replica.Serve(request, true, func(reply msg.Message) {
				if answer, ok := reply.(*msg.PollAnswer); ok {
					to.carry(from, answer, func(m msg.Peer) { w.arbiter.Receive(m.(*msg.PollAnswer)) })
				}
			})
		})
	}
	w.at(w.now.Add(10*time.Millisecond), w.poll)
}

// readInTerm reads for a gateway whose map has a term.
func (w *world) readInTerm(id shardmap.NodeID, term shardmap.Epoch) (Verdict, time.Duration) {
	w.t.Helper()
	w.nodes[id].searches = []*msg.Ask{{Term: term}}
	return w.read(id)
}

func (w *world) expectAlone(id shardmap.NodeID, passes bool) {
	w.t.Helper()
	if v, _ := w.readInTerm(id, w.shard.Arbitration.Term); (v.Refusal == 0) != passes {
		w.t.Fatalf("node %d's verdict is %q, and passing should be %t", id, v.Refusal, passes)
	}
}

func TestAMemberAnswersOnItsArbitersWord(t *testing.T) {
	w := newPair(t)
	term := w.shard.Arbitration.Term
	if v, _ := w.readInTerm(b, term); v.Refusal != 0 || w.sent[new(msg.Plea).Kind()] != 0 {
		t.Fatalf("with both members there, got %q after %d pleas", v.Refusal, w.sent[new(msg.Plea).Kind()])
	}
	w.nodes[a].cut = true
	if v, took := w.readInTerm(b, term); v.Refusal != 0 || !v.HadAll || took > maxHedge+2*hop {
		t.Fatalf("the first read got %+v after %v", v, took)
	}
	for range 50 {
		if v, took := w.readInTerm(b, term); v.Refusal != 0 || took > 2*hop {
			t.Fatalf("a later read got %q after %v", v.Refusal, took)
		}
		w.run(300 * time.Millisecond)
	}
	for _, other := range []shardmap.Epoch{0, term + 1} {
		if v, _ := w.readInTerm(b, other); v.Refusal == 0 {
			t.Errorf("a search that names term %d passed", other)
		}
	}
	w.expectRead(b, msg.ReasonAlone) // for no gateway
}

func TestATermOutlastsTheCommitAndARestart(t *testing.T) {
	w := newPair(t)
	w.change(shardmap.Shard.Commit)
	w.run(time.Second)
	w.kill(a)
	w.kill(b)
	w.start(b)
	w.expectAlone(b, true)
	w.run(5 * time.Second)
	w.expectAlone(b, true)

	w.crash(b)
	w.start(b)
	w.expectAlone(b, false)
}

func TestAMemberThatHasNotCaughtUpDoesNotAppeal(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[b].cut, w.arbiter = true, new(arbiter.Arbiter)
	w.save(a, c)
	w.nodes[b].cut = false
	next, _ := w.shard.Shrink(c, d, w.reports())
	w.nodes[b].cut, w.nodes[c].cut = true, true
	w.try(next, true)
	w.poll()
	w.run(time.Second)
	w.kill(a)
	w.nodes[b].cut = false
	w.publish()
	w.run(time.Second)
	w.expectAlone(b, false)
}

func TestASuccessorConfirmsOnlyOnceItHasRegistered(t *testing.T) {
	w := newPair(t)
	w.change(shardmap.Shard.Commit)
	w.run(time.Second)
	first := *w.nodes[b]
	w.nodes[d].cut = true
	w.crash(b)
	w.restart(b, vfs.NewMem())
	w.run(2 * time.Second)
	wr := w.write(a, b)
	w.run(time.Second)
	if refusal, _ := wr.replies[b].(*msg.Refuse); wr.saved || refusal == nil || w.reports()[b].Cleared {
		t.Fatalf("with the arbiter away, the successor replied %+v", wr.replies[b])
	}
	w.nodes[d].cut = false
	w.run(registerEvery)
	w.save(a, b)

	// The first process has run on, and reaches only the arbiter, even one that has restarted.
	w.nodes[a].cut, *w.nodes[b] = true, first
	w.expectAlone(b, false)
	w.arbiter = new(arbiter.Arbiter)
	w.run(2 * time.Second)
	w.expectAlone(b, false)
}

func TestAThirdMemberConfirmsOnlyOnceTheTermHasEnded(t *testing.T) {
	w := newPair(t)
	term := w.shard.Arbitration.Term
	w.nodes[b].cut, w.nodes[c].cut = true, false
	w.try(w.shard.Restore())
	w.run(time.Second)
	wr := w.write(a, c)
	w.run(time.Second)
	if wr.saved {
		t.Fatal("a batch was saved without a member that may still answer alone")
	}
	w.nodes[c].cut = true
	if v, _ := w.readInTerm(a, term); v.Refusal == 0 {
		t.Error("a member that knows of the dismissal answered alone")
	}
	w.nodes[b].cut, w.nodes[c].cut = false, false
	w.change(func(s shardmap.Shard, r shardmap.Reports) (shardmap.Shard, bool) { return s.EndTerm(r, false) })
	w.run(time.Second)
	w.save(a, c)
}

func TestAMemberThatLacksAMarkDoesNotAnswerAlone(t *testing.T) {
	for name, mark := range map[string]func(*world) shardmap.Mark{
		"its own": func(w *world) shardmap.Mark {
			return shardmap.Mark{Node: b, Incarnation: w.reports()[b].Incarnation, Epoch: w.shard.Epoch, Pos: 100}
		},
		"the other's batch": func(w *world) shardmap.Mark {
			saved := shardmap.SavedBatch{BatchRef: w.newBatch().BatchRef, Until: w.now.UnixNano()}
			return shardmap.Mark{Node: a, Incarnation: w.reports()[a].Incarnation, Epoch: w.shard.Epoch, Pos: 100, Arrived: shardmap.Roughly(saved.Until), Saved: saved}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPair(t)
			shown := &msg.ShowMarks{Marks: shardmap.Marks{mark(w)}}
			w.nodes[a].cut = true
			w.expectAlone(b, true)
			w.arbiter.ShowMarks(shown)
			w.expectAlone(b, false)
		})
	}
}

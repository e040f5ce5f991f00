package ingest

import (
	"errors"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var errPending = errors.New("no outcome yet")

// scene is one unkeyed batch bound for shard 0, on nodes 1 to 3. Shard 1 is on
// nodes 4 to 6.
type scene struct {
	*testing.T
	router  *Router
	now     time.Duration
	dead    map[shardmap.NodeID]bool
	inbox   map[shardmap.NodeID]delivery // the last unanswered write to each node
	outcome error
}

type delivery struct {
	id    uint64
	write msg.Write
}

func newScene(t *testing.T) *scene {
	s := &scene{T: t, dead: map[shardmap.NodeID]bool{}, inbox: map[shardmap.NodeID]delivery{}, outcome: errPending}
	s.router = NewRouter(s, &shardmap.Map{Shards: []shardmap.Shard{
		{ID: 0, Epoch: 1, Members: []shardmap.NodeID{1, 2, 3}},
		{ID: 1, Epoch: 1, Members: []shardmap.NodeID{4, 5, 6}},
	}})
	s.router.Start(0, 10*time.Second, &line.Batch{Lines: 1}, func(err error) { s.outcome = err })
	return s
}

func (s *scene) Alive(node shardmap.NodeID) bool { return !s.dead[node] }

func (s *scene) Send(node shardmap.NodeID, id uint64, m *msg.Write) bool {
	s.inbox[node] = delivery{id, *m}
	return true
}

func (s *scene) reply(node shardmap.NodeID, m msg.Message) {
	s.Helper()
	d, ok := s.inbox[node]
	if !ok {
		s.Fatalf("node %d was not sent the batch", node)
	}
	delete(s.inbox, node)
	s.router.Reply(s.now, node, d.id, m)
}

func (s *scene) confirm(node shardmap.NodeID, known ...msg.Incarnation) {
	s.Helper()
	s.reply(node, &msg.Confirm{Epoch: 1, Slot: uint32(node-1) % 3, Known: known})
}

func (s *scene) wait(d time.Duration) {
	for end := s.now + d; s.now < end; {
		s.now += TickEvery
		s.router.Tick(s.now)
	}
}

func (s *scene) expect(want error) {
	s.Helper()
	if !errors.Is(s.outcome, want) {
		s.Fatalf("the outcome is %v, want %v", s.outcome, want)
	}
}

func TestTwoConfirmationsSave(t *testing.T) {
	s := newScene(t)
	s.confirm(3, 1, 1, 1)
	s.expect(errPending)
	s.confirm(1, 1, 1, 1)
	s.expect(nil)
	if s.router.InFlight() != 0 {
		t.Fatal("the flight was kept")
	}
}

func TestAConfirmationFromBeforeARestartIsAskedForAgain(t *testing.T) {
	s := newScene(t)
	s.confirm(1, 1, 1, 1)
	s.confirm(2, 2, 1, 1)
	s.expect(errPending)
	s.confirm(1, 2, 1, 1)
	s.expect(nil)
}

func TestABrokenConnectionSendsAgain(t *testing.T) {
	s := newScene(t)
	s.confirm(1, 1, 1, 1)
	delete(s.inbox, 2)
	s.router.Disconnected(2)
	s.wait(TickEvery)
	s.confirm(2, 1, 1, 1)
	s.expect(nil)
}

func TestABusyShardKeepsItsBatch(t *testing.T) {
	s := newScene(t)
	for errors.Is(s.outcome, errPending) {
		for node := range s.inbox {
			if node > 3 {
				t.Fatal("the batch was diverted")
			}
			s.reply(node, &msg.Refuse{Reason: msg.ReasonBusy})
		}
		s.wait(TickEvery)
	}
	s.expect(ErrBusy)
}

func TestADeadShardsBatchIsDiverted(t *testing.T) {
	s := newScene(t)
	s.dead[1], s.dead[2] = true, true
	s.wait(divertAfter / 2)
	if _, sent := s.inbox[4]; sent {
		t.Fatal("a short outage diverted the batch")
	}
	s.wait(divertAfter)
	if w := s.inbox[4].write; w.Shard != 1 || !w.Batch.Diverted || w.Batch.Home != 0 {
		t.Fatalf("the stand-in got %+v", w)
	}
	s.confirm(3, 1, 1, 1)
	s.confirm(4, 1, 1, 1)
	s.expect(errPending) // one copy on each of two shards is no quorum
	s.confirm(5, 1, 1, 1)
	s.expect(nil)
}

func TestWithNoShardUpTheSenderIsToldSo(t *testing.T) {
	s := newScene(t)
	s.dead = map[shardmap.NodeID]bool{1: true, 2: true, 4: true, 5: true}
	s.confirm(3, 1, 1, 1)
	s.wait(10 * time.Second)
	s.expect(ErrUnavailable)
}

// crowd is one shard whose replicas answer every write at the next step.
type crowd struct {
	unanswered []func(busy bool)
	router     *Router
	now        time.Duration
	sent       int
}

func (*crowd) Alive(shardmap.NodeID) bool { return true }

func (c *crowd) Send(node shardmap.NodeID, id uint64, _ *msg.Write) bool {
	c.sent++
	c.unanswered = append(c.unanswered, func(busy bool) {
		var m msg.Message = &msg.Confirm{Slot: uint32(node - 1), Known: make([]msg.Incarnation, 3)}
		if busy {
			m = &msg.Refuse{Reason: msg.ReasonBusy}
		}
		c.router.Reply(c.now, node, id, m)
	})
	return true
}

func (c *crowd) run(d time.Duration, busy bool) {
	for end := c.now + d; c.now < end; c.now += TickEvery {
		c.router.Tick(c.now)
		answers := c.unanswered
		c.unanswered = nil
		for _, answer := range answers {
			answer(busy)
		}
	}
}

func TestBusyReplicasAreProbedNotFlooded(t *testing.T) {
	const batches = 1000
	c := new(crowd)
	c.router = NewRouter(c, &shardmap.Map{Shards: []shardmap.Shard{{Members: []shardmap.NodeID{1, 2, 3}}}})
	saved := 0
	for range batches {
		c.router.Start(0, time.Minute, &line.Batch{Lines: 1}, func(err error) {
			if err == nil {
				saved++
			}
		})
	}
	c.run(5*time.Second, true)
	if resent := c.sent - 3*batches; resent == 0 || resent > 3*70 {
		t.Errorf("%d writes were sent again in 5 s", resent)
	}
	c.run(400*time.Millisecond, false)
	if saved != batches {
		t.Errorf("%d of %d were saved within 400 ms of the overload's end", saved, batches)
	}
}

func TestADeadShardsBatchesAreSpreadOverTheOthers(t *testing.T) {
	const shards, home, batches = 5, 2, 4000
	var taken [shards]int
	for i := range batches {
		taken[firstStandIn(line.BatchID{byte(i), byte(i >> 8)}, home, shards)%shards]++
	}
	for shard, n := range taken {
		if shard == home && n > 0 || shard != home && n < batches/shards {
			t.Fatalf("the shards took %v", taken)
		}
	}
}

func TestOneReplicasOddErrorFailsNoWrite(t *testing.T) {
	s := newScene(t)
	s.reply(1, &msg.Refuse{Reason: msg.ReasonInvalid})
	s.confirm(2, 1, 1, 1)
	s.confirm(3, 1, 1, 1)
	s.expect(nil)

	s = newScene(t)
	s.reply(1, &msg.Refuse{Reason: msg.ReasonInvalid})
	s.reply(2, &msg.Refuse{Reason: msg.ReasonInvalid})
	s.expect(errInvalidBatch)
}

func TestAFailureSaysWhetherAnyNodeWasSentTheBatch(t *testing.T) {
	s := newScene(t)
	for node := range shardmap.NodeID(7) {
		s.dead[node] = true
	}
	var second error
	s.router.Start(0, time.Second, &line.Batch{Lines: 1}, func(err error) { second = err })
	s.wait(11 * time.Second)
	if unsent := (Unsent{ErrUnavailable}); errors.Is(s.outcome, unsent) || !errors.Is(second, unsent) {
		t.Errorf("the batch that was sent gives %#v, and the other %#v", s.outcome, second)
	}
}

func TestMissedRulesAreReportedOnceNoLiveNodeMayStillStoreTheBatch(t *testing.T) {
	s := newScene(t)
	s.reply(1, &msg.Refuse{Reason: msg.ReasonRules})
	s.dead[3] = true
	s.wait(time.Second)
	s.expect(errPending)
	s.confirm(2, 1, 1, 1)
	s.expect(ErrMissedRules)
}

func TestABatchIsNotSentPastItsDeadline(t *testing.T) {
	s := newScene(t)
	clear(s.inbox)
	s.router.Start(3*time.Minute, time.Minute, &line.Batch{Lines: 1}, func(error) {})
	if len(s.inbox) > 0 {
		t.Error("a gateway that was frozen sends a batch with its old arrival")
	}
}

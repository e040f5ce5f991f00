package serve

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// batching hands its server a run of messages as if one packet had brought them.
type batching struct {
	*Server
	messages []msg.Message
}

func (b batching) Handle(c *wire.Conn, _ uint64, _ msg.Message) {
	for i, m := range b.messages {
		b.Server.Handle(c, uint64(i), m)
	}
}

// refusing counts each shard's barriers, and fails them.
type refusing map[line.ShardID]int

func (r refusing) Read(shard line.ShardID, _ []*msg.Ask, _ time.Duration, _ func(*store.Store), done func(*store.Store, replica.Verdict)) {
	r[shard]++
	done(nil, replica.Verdict{Refusal: msg.ReasonAlone})
}

func TestRequestsThatArriveTogetherShareABarrier(t *testing.T) {
	ask := func(shard line.ShardID) msg.Ask {
		return msg.Ask{Attempt: msg.Attempt{Shard: shard}, Budget: time.Hour, Datasets: line.DefaultDataset}
	}
	barriers, replies := refusing{}, map[uint64]int{}
	s := New(Config{Replicas: barriers})
	defer s.Close()
	packet := batching{s, []msg.Message{&msg.Scan{Ask: ask(1)}, &msg.Scan{Ask: ask(2)}, &msg.Count{Ask: ask(1)}}}
	conn := wire.AcceptFake(packet, func(id uint64, _ msg.Message) { replies[id]++ })
	conn.Deliver(0, nil)
	conn.Deliver(0, nil) // later requests must not make do with those barriers
	if !maps.Equal(barriers, refusing{1: 2, 2: 2}) || !maps.Equal(replies, map[uint64]int{0: 2, 1: 2, 2: 2}) {
		t.Errorf("barriers %v, replies %v", barriers, replies)
	}
}

func TestRequestsShareABarrierWhileTheyWouldQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		barriers, replies := refusing{}, map[uint64]int{}
		s := New(Config{Replicas: barriers})
		defer s.Close()
		conn := wire.AcceptFake(s, func(id uint64, _ msg.Message) { replies[id]++ })
		expected := time.Millisecond
		ask := func(id uint64, shard line.ShardID) {
			conn.Deliver(id, &msg.Scan{Ask: msg.Ask{Attempt: msg.Attempt{Shard: shard}, Expected: expected, Budget: time.Hour, Datasets: line.DefaultDataset}})
		}
		s.workers.queue.all.workNanos[0].Store(int64(20 * time.Millisecond))
		ask(1, 1)
		ask(2, 2)
		conn.Deliver(2, &msg.Cancel{Attempt: msg.Attempt{Shard: 2}})
		time.Sleep(9 * time.Millisecond)
		ask(3, 1)
		time.Sleep(time.Millisecond)
		synctest.Wait()
		if !maps.Equal(barriers, refusing{1: 1}) || !maps.Equal(replies, map[uint64]int{1: 1, 2: 1, 3: 1}) {
			t.Errorf("barriers %v, replies %v", barriers, replies)
		}
		ask(4, 1)
		time.Sleep(maxBatchWait)
		synctest.Wait()
		if barriers[1] != 2 || replies[4] != 1 {
			t.Errorf("after a later request: barriers %v, replies %v", barriers, replies)
		}
		expected = time.Second
		ask(5, 1)
		if replies[5] != 1 {
			t.Error("a costly request waited")
		}
	})
}

func TestARequestThatListsNoDatasetIsRefused(t *testing.T) {
	barriers, reason := refusing{}, ""
	s := New(Config{Replicas: barriers})
	defer s.Close()
	conn := wire.AcceptFake(s, func(_ uint64, m msg.Message) { reason = m.(*msg.ReadRefused).Reason })
	conn.Deliver(1, &msg.Scan{Ask: msg.Ask{Budget: time.Hour}})
	if len(barriers) > 0 || reason != "the request names no dataset" {
		t.Errorf("barriers %v, reason %q", barriers, reason)
	}
}

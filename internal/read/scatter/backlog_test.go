package scatter

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func replicasWith(now Time, backlogs ...time.Duration) (replicas []*Node) {
	for _, d := range backlogs {
		n := new(Node)
		n.SetUp(true)
		n.backlog.observe(msg.Backlog{d, d, d}, now)
		replicas = append(replicas, n)
	}
	return replicas
}

func TestTheSlowestBacklogCountsOnlyReplicasThatAnswer(t *testing.T) {
	const now = time.Second
	for name, c := range map[string]struct {
		spoil func(*Node)
		want  time.Duration
	}{
		"healthy":  {func(*Node) {}, 45 * ms},
		"down":     {func(n *Node) { n.SetUp(false) }, 350 * ms},
		"silent":   {func(n *Node) { n.asked(now - silentAfter) }, 350 * ms},
		"refusing": {func(n *Node) { n.backlog.refusing.Store(true) }, 350 * ms},
	} {
		calm, busy := replicasWith(now, 20*ms, 30*ms, 40*ms), replicasWith(now, 0, 300*ms, 400*ms)
		c.spoil(busy[0])
		if got := SlowestBacklog([][]*Node{calm, busy, {new(Node)}}, now)[0]; got != c.want {
			t.Errorf("with the idle replica %s, the backlog is %v", name, got)
		}
	}
}

func TestAWarmingNodeIsAskedOnlyIfNoOtherCanAnswer(t *testing.T) {
	now, replicas := time.Second, replicasWith(0, 0, 0)
	search := func(warming bool) *Node {
		var s Scatter
		s.Reset(Config{Fleet: new(Fleet), Shards: 1, Replicas: func(line.ShardID) []*Node { return replicas }, Budget: Budget{Arrival: now, Timeout: time.Second}})
		s.Begin(0, now)
		sent := s.Actions()[0]
		sent.Node.Heard(now, true)
		s.Load(0, sent.Serial, msg.Load{Warming: warming && sent.Node == replicas[0]}, now)
		s.Replied(0, sent.Serial, false, now)
		return sent.Node
	}
	if search(true) != replicas[0] || search(true) != replicas[1] {
		t.Error("the warming node was not passed over")
	}
	replicas[1].up.Store(false)
	if search(true) != replicas[0] {
		t.Error("it was not asked with its peer down")
	}
	replicas[1].up.Store(true)
	now += avoidForWarming
	if search(false) != replicas[0] {
		t.Error("it did not get its share back")
	}
}

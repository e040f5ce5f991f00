package scatter

import (
	"slices"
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

// replicasLongWith is replicasWith, for backlogs that have stood since time began.
func replicasLongWith(now Time, backlogs ...time.Duration) []*Node {
	replicas := replicasWith(0, backlogs...)
	for at := 10 * ms; at <= now; at += 10 * ms {
		for i, d := range backlogs {
			replicas[i].backlog.observe(msg.Backlog{d, d, d}, at)
		}
	}
	return replicas
}

func TestOnlyPartOfAPassingQueueLimitsCheapSearches(t *testing.T) {
	const now, long = time.Minute, 200 * ms
	for name, c := range map[string]struct {
		first, others []*Node
		want          time.Duration
	}{
		"one shard's has just begun": {replicasWith(now, long, long), replicasLongWith(now, 0, 0), long - passingRoom},
		"one shard's has lasted":     {replicasLongWith(now, long, long), replicasLongWith(now, 0, 0), long},
		"all have just begun":        {replicasWith(now, long, long), replicasWith(now, long, long), long},
	} {
		shards := append(slices.Repeat([][]*Node{c.others}, 99), c.first)
		if got := SlowestBacklog(shards, now); got[0].Round(ms) != c.want || got[1] != long || LongestBacklog(shards, now) != long {
			t.Errorf("if %s, the backlog is %v", name, got)
		}
	}
	if got := SlowestBacklog([][]*Node{replicasLongWith(now, long, long), replicasWith(now, 0, 0)}, now+150*ms); got[0] != 50*ms {
		t.Errorf("once a lasting queue has nearly gone, the backlog is %v", got)
	}
}

func TestTheSlowestBacklogCountsOnlyReplicasThatAnswer(t *testing.T) {
	const now = time.Minute
	for name, c := range map[string]struct {
		spoil func(*Node)
		want  time.Duration
	}{
		"healthy":  {func(*Node) {}, 45 * ms},
		"down":     {func(n *Node) { n.SetUp(false) }, 350 * ms},
		"silent":   {func(n *Node) { n.asked(now - silentAfter) }, 350 * ms},
		"refusing": {func(n *Node) { n.backlog.refusing.Store(true) }, 350 * ms},
	} {
		calm, busy := replicasLongWith(now, 20*ms, 30*ms, 40*ms), replicasLongWith(now, 0, 300*ms, 400*ms)
		c.spoil(busy[0])
		if got := SlowestBacklog([][]*Node{calm, busy, {new(Node)}}, now)[0]; got.Round(time.Microsecond) != c.want {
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

func TestASearchWaitsInAFewPassingQueuesThatTurnItDown(t *testing.T) {
	const now, shards, long = time.Minute, 40, 400 * ms
	for name, c := range map[string]struct {
		replicas func(Time, ...time.Duration) []*Node
		full     int
		cost     time.Duration
		refused  bool
	}{
		"two passing queues": {replicasWith, 2, ms, false},
		"three":              {replicasWith, 3, ms, true},
		"a lasting one":      {replicasLongWith, 1, ms, true},
		"a costly search":    {replicasWith, 1, 100 * ms, true},
	} {
		var s Scatter
		replicas := c.replicas(now, long, long)
		s.Reset(Config{Fleet: new(Fleet), Shards: shards, Replicas: func(line.ShardID) []*Node { return replicas }, Budget: Budget{Arrival: now, Timeout: 2 * time.Second}})
		s.Expect(c.cost)
		waiting := 0
		for shard := range line.ShardID(c.full) {
			s.Begin(shard, now)
			for sent := s.Actions(); len(sent) > 0; sent = s.Actions() {
				if sent[0].Refusable {
					s.Full(shard, sent[0].Serial, "full", now)
				} else {
					waiting++
				}
			}
		}
		if s.NoRoom() != c.refused || !c.refused && waiting != c.full {
			t.Errorf("%s: refused is %v, and %d requests wait", name, s.NoRoom(), waiting)
		}
	}
}

package scatter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

const ms = time.Millisecond

// script drives one search by hand. Shard i is on the nodes a, b and c of its own.
type script struct {
	*testing.T
	Scatter
	nodes   [][]*Node
	now     Time
	log     []string
	serials map[string]uint32 // of the last request to each node
}

const scriptStart = time.Hour

func newScript(t *testing.T, shards int, fleet *Fleet) *script {
	s := &script{T: t, now: scriptStart, serials: map[string]uint32{}}
	for i := range shards {
		var replicas []*Node
		for _, name := range "abc" {
			replicas = append(replicas, &Node{Name: fmt.Sprintf("%d%c", i, name)})
			replicas[len(replicas)-1].SetUp(true)
		}
		s.nodes = append(s.nodes, replicas)
	}
	s.search(fleet)
	return s
}

func (s *script) search(fleet *Fleet) {
	s.Reset(Config{
		Fleet: fleet, Shards: len(s.nodes), Budget: Budget{Arrival: s.now, Timeout: 2 * time.Second},
		Replicas: func(shard line.ShardID) []*Node { return s.nodes[shard] },
	})
	for i := range s.nodes {
		s.Begin(line.ShardID(i), s.now)
	}
	s.until(0)
	s.log = nil
}

// until runs the timers up to that long after the search's arrival.
func (s *script) until(elapsed time.Duration) {
	for end := s.config.Budget.Arrival + elapsed; ; {
		next := s.Tick(s.now)
		for _, a := range s.Actions() {
			entry := fmt.Sprint("exclude ", a.Shard)
			switch a.Verb {
			case Send:
				entry, s.serials[a.Node.Name] = "send "+a.Node.Name+map[bool]string{true: "!"}[a.LastResort], a.Serial
			case Cancel:
				entry = "cancel " + a.Node.Name
			}
			s.log = append(s.log, fmt.Sprint(s.now-s.config.Budget.Arrival, " ", entry))
		}
		if next <= s.now {
			s.Fatalf("asked for a tick at %v, which has passed", next)
		}
		if s.now == end {
			return
		}
		s.now = min(next, end)
	}
}

func (s *script) node(name string) (line.ShardID, *Node) {
	var shard line.ShardID
	var replica byte
	_, _ = fmt.Sscanf(name, "%d%c", &shard, &replica)
	return shard, s.nodes[shard][replica-'a']
}

func (s *script) reply(name string) bool {
	shard, node := s.node(name)
	node.Heard(s.now, true)
	return s.Replied(shard, s.serials[name], false, s.now)
}

func (s *script) refuse(name string) {
	shard, node := s.node(name)
	node.Heard(s.now, true)
	s.Refused(shard, s.serials[name], "catching up", s.now)
}

// replyFrom answers the shards from first on, by their preferred replicas.
func (s *script) replyFrom(first int) {
	for i := first; i < len(s.nodes); i++ {
		s.reply(fmt.Sprint(i, "a"))
	}
}

func (s *script) expect(until time.Duration, want ...string) {
	s.Helper()
	s.until(until)
	if !slices.Equal(s.log, want) {
		s.Fatalf("got:\n%s\nwant:\n%s", strings.Join(s.log, "\n"), strings.Join(want, "\n"))
	}
	s.log = nil
}

func TestSlowShardIsHedgedAgainAndTheFirstReplyWins(t *testing.T) {
	s := newScript(t, 10, new(Fleet))
	s.expect(4 * ms)
	s.replyFrom(1)
	s.expect(35*ms, "6.5ms send 0b", "13ms send 0c", "26ms send 0a")
	if !s.reply("0b") || s.reply("0c") {
		t.Error("exactly the first reply should be taken")
	}
	s.expect(35*ms, "35ms cancel 0a", "35ms cancel 0c", "35ms cancel 0a")
	for _, node := range []*Node{s.nodes[0][0], s.nodes[0][2], s.nodes[0][0]} {
		node.Heard(s.now, true) // the replies to the cancels
	}
	if r := s.Report(0); !r.Hedged || !r.Slow || s.Stats() != (Stats{Requests: 13, Hedges: 3}) {
		t.Errorf("%+v %+v", r, s.Stats())
	}

	s.expect(time.Second) // without credit, it is not slow
	s.Begin(0, s.now)
	s.expect(1010*ms, "1s send 0b", "1.0065s send 0a")
}

func TestNoHedgesWhenEveryShardIsSlow(t *testing.T) {
	s := newScript(t, 100, new(Fleet))
	for elapsed := 10 * ms; elapsed < 1200*ms; elapsed += 10 * ms {
		s.until(elapsed)
		for _, replicas := range s.nodes {
			replicas[0].Heard(s.now, false) // busy with other searches
		}
	}
	if s.Stats().Hedges > blindHedges {
		t.Errorf("%+v", s.Stats())
	}
}

func TestFailoverIsImmediateAndFree(t *testing.T) {
	fleet := new(Fleet)
	s := newScript(t, 3, fleet)
	s.replyFrom(1)
	s.nodes[0][0].SetUp(false)
	s.Disconnected(s.nodes[0][0], s.now)
	s.expect(ms, "0s send 0b")
	s.refuse("0b")
	s.expect(ms, "1ms send 0c")
	s.refuse("0c")
	s.expect(6*ms, "6ms send 0b")
	if !s.reply("0b") || s.Stats() != (Stats{Requests: 6, Failovers: 3}) || fleet.debt.Load() != 0 {
		t.Errorf("%+v, debt %d", s.Stats(), fleet.debt.Load())
	}
}

func spent(shards int) *Fleet {
	fleet := new(Fleet)
	fleet.debt.Store(capacity(shards) + 1000)
	return fleet
}

func TestWithNoBudgetAStuckShardStillGetsEveryReplica(t *testing.T) {
	s := newScript(t, 3, spent(3))
	s.replyFrom(1)
	for elapsed := 50 * ms; elapsed < 1600*ms; elapsed += 50 * ms {
		s.until(elapsed)
		for _, node := range s.nodes[0] {
			node.Heard(s.now, false)
		}
	}
	s.expect(1900*ms, "800ms send 0b", "800ms send 0c", "1.28s send 0a!",
		"1.6s cancel 0a", "1.6s cancel 0b", "1.6s cancel 0c", "1.6s cancel 0a", "1.6s exclude 0")
	s.Begin(0, s.now)
	if s.reply("0b") || s.Open() != 0 || s.Report(0).Trouble != ReasonSilent {
		t.Errorf("the exclusion did not last: %+v", s.Report(0))
	}
}

func TestSilentZoneCostsNoBudgetAndIsThenAvoided(t *testing.T) {
	s := newScript(t, 90, spent(90))
	s.until(2 * ms)
	s.replyFrom(30)
	s.until(150 * ms)
	for i := range 30 {
		if !s.reply(fmt.Sprint(i, "b")) {
			t.Fatalf("shard %d was not moved: %v", i, s.log)
		}
	}
	clear(s.serials)
	s.search(spent(90))
	if s.serials["0a"] != 0 || s.serials["0b"] == 0 {
		t.Error("the next search asked a silent node")
	}
}

func TestStarvedClusterSoonGetsNoFreeAttempts(t *testing.T) {
	fleet := new(Fleet)
	s := newScript(t, 100, fleet)
	for range 3 {
		s.until(1900 * ms)
		s.search(fleet)
	}
	s.until(1900 * ms)
	if s.Stats().Hedges > blindHedges {
		t.Errorf("%+v", s.Stats())
	}
}

// One node that is preferred for most shards goes silent. The first search to
// give up on it must not make those beside it take the cluster for overloaded.
func TestSearchesThatMeetOneSilentNodeTogetherAllLeaveIt(t *testing.T) {
	fleet := new(Fleet)
	searches := []*script{newScript(t, 5, fleet), newScript(t, 5, fleet), newScript(t, 5, fleet)}
	for _, s := range searches {
		s.until(799 * ms)
	}
	for i, s := range searches {
		s.until(802 * ms)
		for shard := range 5 {
			if !s.reply(fmt.Sprint(shard, "b")) {
				t.Fatalf("search %d did not move shard %d: %v", i, shard, s.log)
			}
		}
	}
}

func TestASilentNodeWithMostShardsIsLeftJustAfterOverload(t *testing.T) {
	fleet := spent(5)
	fleet.silentDebt.Store(1 << 40)
	fleet.typical.Store(int64(time.Second))
	s := newScript(t, 5, fleet)
	for _, replicas := range s.nodes {
		replicas[0] = s.nodes[0][0]
		replicas[1].SetCold()
		replicas[2].SetCold()
	}
	s.search(fleet)
	s.until(802 * ms)
	for shard := range 5 {
		if !s.reply(fmt.Sprint(shard, "b")) {
			t.Fatalf("shard %d was not moved: %v", shard, s.log)
		}
	}
}

func TestHedgesRunOutWhenNodesKeepFallingSilent(t *testing.T) {
	const shards, searches = 90, 200
	fleet, hedges := spent(shards), 0
	for i := range searches {
		s := newScript(t, shards, fleet) // with nodes that have yet to be found silent
		s.until(2 * ms)
		s.replyFrom(shards / 3)
		s.until(1500 * ms)
		if i >= searches/2 {
			hedges += s.Stats().Hedges
		}
	}
	if limit := shards * searches / 2 / 20; hedges > limit || hedges == 0 {
		t.Errorf("%d hedges, where 5%% is %d", hedges, limit)
	}
}

func TestStragglersGetTheHalfOfTheBudgetThatCrowdsCannot(t *testing.T) {
	fleet := new(Fleet)
	s := newScript(t, 100, fleet)
	s.until(2 * ms)
	fleet.debt.Store(capacity(100) / 2)
	s.replyFrom(10)
	s.expect(20 * ms)
	for i := 1; i < 10; i++ {
		s.reply(fmt.Sprint(i, "a"))
	}
	s.expect(20*ms, "20ms send 0b")
}

func TestStallIsHedgedWhileTheOthersStillWork(t *testing.T) {
	s := newScript(t, 10, new(Fleet))
	s.until(8 * ms)
	for i := 1; i < 10; i++ {
		s.Working(line.ShardID(i), s.serials[fmt.Sprint(i, "a")], s.now)
	}
	s.expect(20*ms, "11ms send 0b")
}

func TestProgressAndSlowReadersDoNotCountAsSilence(t *testing.T) {
	s := newScript(t, 3, new(Fleet))
	s.replyFrom(1)
	for elapsed := ms; elapsed < 1000*ms; elapsed += 25 * ms {
		s.until(elapsed)
		s.Working(0, s.serials["0a"], s.now)
	}
	s.now += 800 * ms
	s.Suspended(800 * ms)
	s.expect(1800 * ms)
}

// A spell of refusals leaves a shard in debt. One paused node must not then make it missing.
func TestAShardInDebtStillLeavesASilentNode(t *testing.T) {
	s := newScript(t, 3, new(Fleet))
	for range 2 * lastResortLosses {
		s.records[0].hedged(s.now)
	}
	s.replyFrom(1)
	s.expect(900*ms, "800ms send 0b")
	if !s.reply("0b") || s.Report(0).Excluded {
		t.Errorf("the answer was not taken: %+v", s.Report(0))
	}
}

func TestAReplicaThatIsStalledByItsStoreIsRacedOnce(t *testing.T) {
	s := newScript(t, 2, new(Fleet))
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += 50 * ms {
		s.until(elapsed)
		s.Working(0, s.serials["0a"], s.now)
		s.Working(1, s.serials["1a"], s.now)
		s.Stalled(0, s.serials["0a"], s.now)
	}
	s.expect(time.Second, "400ms send 0b")
}

package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// pairs is eight shards, each on two nodes of its own with the next shard's first for an arbiter.
// Shard 0 is on nodes 1 and 2, and is the home of every batch.
type pairs struct {
	router *Router
	now    time.Duration
	// delay is how long each node takes over a reply, which is refusal if that is set.
	delay   map[shardmap.NodeID]time.Duration
	refusal map[shardmap.NodeID]msg.Reason
	paused  map[shardmap.NodeID]bool
	dead    map[shardmap.NodeID]bool
	owed    []owedReply

	dataset line.Dataset
	started int
	took    []time.Duration
	// sentTo has the shards that were sent each batch.
	sentTo map[line.BatchID][]line.ShardID
}

type owedReply struct {
	node shardmap.NodeID
	id   uint64
	sent time.Duration
}

func newPairs() *pairs {
	const shards = 8
	p := &pairs{
		delay: map[shardmap.NodeID]time.Duration{}, refusal: map[shardmap.NodeID]msg.Reason{},
		paused: map[shardmap.NodeID]bool{}, dead: map[shardmap.NodeID]bool{}, sentTo: map[line.BatchID][]line.ShardID{},
	}
	m := &shardmap.Map{Nodes: make([]shardmap.Node, 2*shards)}
	for i := range shardmap.NodeID(shards) {
		term := shardmap.Arbitration{Arbiter: (2*i+2)%(2*shards) + 1, Term: 1, Pair: [2]shardmap.NodeID{2*i + 1, 2*i + 2}}
		m.Shards = append(m.Shards, shardmap.Shard{ID: line.ShardID(i), Epoch: 1, Members: term.Pair[:], Arbitration: term})
	}
	p.router = NewRouter(p, m)
	return p
}

func (p *pairs) Alive(node shardmap.NodeID) bool { return !p.dead[node] }

func (p *pairs) Send(node shardmap.NodeID, id uint64, m *msg.Write) bool {
	p.owed = append(p.owed, owedReply{node, id, p.now})
	if shards := p.sentTo[m.Batch.ID]; !slices.Contains(shards, m.Shard) {
		p.sentTo[m.Batch.ID] = append(shards, m.Shard)
	}
	return true
}

func (p *pairs) start(bytes int) {
	b, began := &line.Batch{Lines: 1, Dataset: p.dataset, Payload: make([]byte, bytes)}, p.now
	for b.Home = 1; b.Home != 0; b.Home, _ = p.router.layout.HomeOf(b.BatchRef) {
		p.started++
		b.ID = line.BatchID{byte(p.started), byte(p.started >> 8), byte(p.started >> 16)}
	}
	p.router.Start(p.now, p.now+time.Minute, b, func(err error) {
		if err == nil {
			p.took = append(p.took, p.now-began)
		}
	})
}

// run starts a batch of so many bytes at each tick, or none for 0.
func (p *pairs) run(d time.Duration, bytes int) {
	for end := p.now + d; p.now < end; {
		if bytes > 0 {
			p.start(bytes)
		}
		p.now += TickEvery
		p.router.Tick(p.now)
		owed := p.owed
		p.owed = nil
		for _, o := range owed {
			switch {
			case p.paused[o.node] || p.now-o.sent < p.delay[o.node]:
				p.owed = append(p.owed, o)
			case p.refusal[o.node] != 0:
				p.router.Reply(p.now, o.node, o.id, &msg.Refuse{Reason: p.refusal[o.node]})
			default:
				p.router.Reply(p.now, o.node, o.id, &msg.Confirm{Epoch: 1, Slot: uint32(o.node-1) % 2, Known: []msg.Incarnation{1, 1}})
			}
		}
	}
}

// tally counts the batches since the last call: those that only their home was sent, only a stand-in, and both.
func (p *pairs) tally() (home, away, both int) {
	for _, shards := range p.sentTo {
		switch {
		case len(shards) > 1:
			both++
		case shards[0] == 0:
			home++
		default:
			away++
		}
	}
	clear(p.sentTo)
	return home, away, both
}

func TestBatchesGoRoundAMemberOfAPairThatIsAway(t *testing.T) {
	for name, c := range map[string]struct {
		harm     func(*pairs, bool)
		bytes    int
		mostBoth int
	}{
		"paused":                   {func(p *pairs, on bool) { p.paused[1] = on }, 100, 6},
		"paused, with full window": {func(p *pairs, on bool) { p.paused[1] = on }, windowBytes / 2, 6},
		"dead":                     {func(p *pairs, on bool) { p.dead[1] = on }, 100, 0},
		"unproven": {func(p *pairs, on bool) {
			if clear(p.refusal); on {
				p.refusal[1] = msg.ReasonUnproven
			}
		}, 100, 25},
	} {
		p := newPairs()
		for range 3 {
			c.harm(p, true)
			p.run(5*time.Second, c.bytes)
			if _, away, both := p.tally(); both > c.mostBoth || away+both < 250 {
				t.Errorf("%s: %d batches went to a stand-in alone, and %d home as well", name, away, both)
			}
			c.harm(p, false)
			p.run(3*time.Second, 0)
			p.run(time.Second, c.bytes)
			if _, away, both := p.tally(); away+both > 0 {
				t.Errorf("%s: %d batches were diverted after the member's return", name, away+both)
			}
		}
		if len(p.took) != 900 || slices.Max(p.took) > stallAfter+3*TickEvery {
			t.Errorf("%s: %d of 900 batches were saved, and one took %v", name, len(p.took), slices.Max(p.took))
		}
	}
}

func TestAPairThatIsOnlySlowOrBusyKeepsItsBatches(t *testing.T) {
	p := newPairs()
	p.delay[1] = 3 * stallAfter
	for warm := range 2 {
		for range 20 {
			p.start(1)
			p.run(time.Second, 0)
		}
		if _, away, both := p.tally(); away+both > 6 || warm > 0 && away+both > 0 {
			t.Errorf("%d of a slow node's 20 batches were diverted", away+both)
		}
	}

	p = newPairs()
	p.refusal[1] = msg.ReasonBusy
	p.run(2*time.Second, 1)
	p.refusal[1], p.paused[2] = 0, true
	for range 50 {
		p.router.Reply(p.now, 2, 0, &msg.Throttled{})
		p.run(2*TickEvery, 1)
	}
	if _, away, both := p.tally(); away+both > 0 {
		t.Errorf("%d batches left nodes that are busy", away+both)
	}
}

func TestFrequentStallsCauseFewSecondCopies(t *testing.T) {
	const pauses, lasts = 1000, 1000 * time.Second
	p := newPairs()
	for range pauses {
		p.paused[1] = true
		p.run(lasts/pauses/4, 1)
		p.paused[1] = false
		p.run(lasts/pauses/4, 1)
		p.run(lasts/pauses/2, 0)
	}
	if home, away, both := p.tally(); both > copiesAtOnce+int(lasts/copyEvery)+2*pauses/100 || away < pauses || len(p.took) != home+away+both {
		t.Errorf("%d batches stayed, %d went to a stand-in alone, %d to both, and %d were saved", home, away, both, len(p.took))
	}
}

func TestANodeWhoseStallsAreShortCausesSecondCopiesOnlyInALongOne(t *testing.T) {
	p := newPairs()
	stall := func(lasts time.Duration) (away, both int) {
		p.paused[1] = true
		p.run(lasts, 1)
		p.paused[1] = false
		p.run(3*time.Second, 1)
		_, away, both = p.tally()
		return away, both
	}
	stall(3 * stallAfter)
	for range 20 {
		if away, both := stall(3 * stallAfter); away == 0 || both > 0 {
			t.Fatalf("in a short stall, %d batches went to a stand-in alone, and %d home as well", away, both)
		}
	}
	if _, both := stall(5 * time.Second); both == 0 || slices.Max(p.took) > 5*stallAfter+TickEvery {
		t.Errorf("in a long stall, %d batches were sent again, and one took %v", both, slices.Max(p.took))
	}
	p.run(hiccupsFor, 0)
	if _, both := stall(3 * stallAfter); both == 0 {
		t.Error("batches waited for a node that had long been well")
	}
}

func TestAReceiptWaitsOutNoStall(t *testing.T) {
	p := newPairs()
	p.dataset = line.Receipts
	for range 3 {
		p.paused[1] = true
		p.run(8*stallAfter, 1)
		p.paused[1] = false
		p.run(3*time.Second, 1)
	}
	if longest := slices.Max(p.took); longest > stallAfter+3*TickEvery || p.router.copiesPaidAt != 0 {
		t.Errorf("one took %v, and their copies were charged %v", longest, p.router.copiesPaidAt)
	}
}

func TestAHomeIsToldOfEachBatchThatIsDivertedOnceItCanUnderstand(t *testing.T) {
	for version, members := range map[shardmap.ClusterVersion]int{shardmap.VersionDivertingNotices - 1: 0, shardmap.VersionDivertingNotices: 2} {
		p, told := newPairs(), 0
		p.router.layout.ClusterVersion, p.paused[1] = version, true
		p.router.TellHome = func(member shardmap.NodeID, m *msg.Diverting) {
			if member <= 2 && m.Home == 0 {
				told++
			}
		}
		p.run(time.Second, 1)
		if _, away, both := p.tally(); away == 0 || told != members*(away+both) {
			t.Errorf("at version %d, %d batches were diverted, with %d notices", version, away+both, told)
		}
	}
}

func TestNoNodeStallsForTheGatewaysOwnTrouble(t *testing.T) {
	p := newPairs()
	p.start(1)
	p.now += time.Second // The gateway was paused, and its tick comes before the replies.
	p.run(TickEvery, 0)
	if home, _, _ := p.tally(); home != 1 {
		t.Error("a pause of the gateway diverted a batch")
	}
	for node := range shardmap.NodeID(len(p.router.layout.Nodes)) {
		p.paused[node+1] = true
	}
	p.run(time.Second, 1)
	if _, away, both := p.tally(); away+both > 12 {
		t.Errorf("%d of 50 batches were diverted while every node was silent", away+both)
	}
}

func TestAnArbiterIsShownThePairsMarks(t *testing.T) {
	p := newPairs()
	var shown []shardmap.NodeID
	p.router.Saved = new(replica.SavedMarks)
	p.router.ShowMarks = func(arbiter shardmap.NodeID, m *msg.ShowMarks) {
		if m.Shard == 0 && len(m.Marks) == 2 {
			shown = append(shown, arbiter)
		}
	}
	p.start(1)
	p.start(1)
	p.run(time.Second, 0)
	next := p.router.layout.Clone()
	next.Shards[0].Arbitration.Arbiter, next.Shards[0].Arbitration.Term = 5, 4
	p.router.SetMap(next)
	p.run(time.Second, 0)
	if !slices.Equal(shown, []shardmap.NodeID{3, 5}) || len(p.router.Greetings(5)) != 1 || len(p.router.Greetings(3)) != 0 {
		t.Errorf("the marks went to %v, and the new arbiter is greeted with %v", shown, p.router.Greetings(5))
	}
}

package diverted

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// world is a few shards that hold batches, and a gateway that runs several counts on them at once. A reply's
// table has one row for each batch that it includes, so the parts of a sum say how often each batch was counted.
type world struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	m      *shardmap.Map
	memory Memory
	now    Time

	batches []*batch
	counts  []*count
	// mostApart is how many batches a stand-in can count apart, and silence how often a shard stops answering.
	mostApart int
	silence   float64
	// met counts the rare cases, over all worlds.
	met map[string]int
}

type batch struct {
	ref  line.BatchRef
	home line.ShardID
	// saved has the shards that always show it. A shard in unsaved has it on only some replicas.
	saved, unsaved []line.ShardID
}

// count drives a Ledger as a sum does.
type count struct {
	ledger   *Ledger
	deadline Time
	// must has the shards on which each batch was saved when the count began.
	must   [][]line.ShardID
	rounds []round
	// undisturbed lasts while no shard falls silent, none overflows, and the deadline has not come.
	undisturbed bool
}

// round is wanted, then open while its reply is on the way, and then neither.
type round struct {
	wanted, silent bool
	reply          *msg.Counts
}

const timeout = 2 * time.Second

func TestEachBatchIsCountedOnce(t *testing.T) {
	t.Parallel()
	first, met := rand.Uint64(), map[string]int{}
	for seed := range uint64(4000) {
		runWorld(t, first+seed, met)
	}
	for _, rare := range []string{
		"complete", "partial", "a complete count has a batch of two shards", "a conflict", "a count starts over", "a batch is omitted",
		"a home answers by its dated batches", "a reply is dropped", "a stand-in is late", "a node lacks the lists", "a shard stops short",
	} {
		if met[rare] == 0 {
			t.Errorf("never met: %s", rare)
		}
	}
	t.Log(met)
}

func FuzzEachBatchIsCountedOnce(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { runWorld(t, seed, map[string]int{}) })
}

func runWorld(t *testing.T, seed uint64, met map[string]int) {
	random := rand.New(rand.NewPCG(seed, 0))
	w := &world{t: t, seed: seed, random: random, met: met, now: time.Hour}
	w.m = &shardmap.Map{ClusterVersion: shardmap.SupportedClusterVersion, Shards: make([]shardmap.Shard, 2+random.IntN(3))}
	w.mostApart, w.silence = []int{2, 1000}[random.IntN(2)], []float64{0, 0.05, 0.2}[random.IntN(3)]
	for step := 0; step < 300 || len(w.counts) > 0; step++ {
		w.now += time.Duration(random.Int64N(int64(time.Millisecond << random.IntN(10))))
		switch n := random.IntN(20); {
		case step < 300 && n < 2:
			w.write()
		case step < 300 && n < 4 && len(w.batches) > 0:
			w.copyTo(w.batches[random.IntN(len(w.batches))])
		case step < 300 && (len(w.counts) == 0 || n == 4 && len(w.counts) < 3):
			w.begin()
		default:
			w.advance(w.counts[random.IntN(len(w.counts))])
		}
	}
}

func (w *world) anyShard() line.ShardID { return line.ShardID(w.random.IntN(len(w.m.Shards))) }

const datedWithin = time.Minute

// write adds a batch, which is dated within or before the times that homes name.
func (w *world) write() {
	b := &batch{ref: numberedRef(len(w.batches)), home: w.anyShard()}
	b.ref.MinTime = int64(w.now) - w.random.Int64N(int64(2*datedWithin))
	w.batches = append(w.batches, b)
	w.copyTo(b)
}

func (w *world) copyTo(b *batch) {
	if w.random.IntN(4) == 0 {
		b.unsaved = append(b.unsaved, w.anyShard())
	} else {
		b.saved = append(b.saved, w.anyShard())
	}
}

func (w *world) begin() {
	config := Config{Map: w.m, Shards: len(w.m.Shards), Request: &msg.Count{To: 1 << 62}, Halfway: w.now + timeout/2}
	c := &count{ledger: w.memory.Open(config, w.now), deadline: w.now + timeout, rounds: make([]round, config.Shards), undisturbed: true}
	for _, b := range w.batches {
		c.must = append(c.must, slices.Clone(b.saved))
	}
	c.askAll()
	w.counts = append(w.counts, c)
}

func (c *count) askAll() {
	for i := range c.rounds {
		c.askIfOwed(line.ShardID(i))
	}
}

func (c *count) askIfOwed(id line.ShardID) {
	if r := &c.rounds[id]; c.ledger.Owes(id) && !c.ledger.Overflowed(id) && r.reply == nil {
		c.ledger.Ask(id)
		r.wanted = !r.silent
	}
}

// advance moves one of a count's rounds on, or ends the count.
func (w *world) advance(c *count) {
	var busy []line.ShardID
	for i, r := range c.rounds {
		if r.wanted || r.reply != nil {
			busy = append(busy, line.ShardID(i))
		}
	}
	switch {
	case len(busy) == 0 && c.ledger.StartOver(w.now):
		w.met["a count starts over"]++
		c.askAll()
	case len(busy) == 0 || w.now > c.deadline:
		c.undisturbed = c.undisturbed && len(busy) == 0
		w.end(c)
	default:
		w.advanceRound(c, busy[w.random.IntN(len(busy))])
	}
}

func (w *world) advanceRound(c *count, id line.ShardID) {
	switch r := &c.rounds[id]; {
	case w.random.Float64() < w.silence:
		*r, c.undisturbed = round{silent: true}, false
		c.ledger.Exclude(id)
	case r.wanted:
		var request msg.Count
		c.ledger.Fill(id, &request)
		*r = round{reply: w.answer(id, &request, c.ledger.WholeLists(id))}
	default:
		reply, named := r.reply, len(r.reply.Held)
		r.reply, c.undisturbed = nil, c.undisturbed && reply.Outcome != msg.ManyDiverted
		if err := c.ledger.Check(id, reply); err != nil {
			w.t.Fatalf("seed %d: %v", w.seed, err)
		}
		for _, concerned := range c.ledger.Add(id, reply, w.now) {
			c.askIfOwed(concerned)
		}
		if len(reply.Held) > named {
			w.met["a home answers by its dated batches"]++
		}
	}
}

// answer is a node's reply, from one snapshot. The node may have the whole lists from an earlier request.
func (w *world) answer(id line.ShardID, request *msg.Count, lists msg.Diversions) *msg.Counts {
	if request.Known.Listed() < lists.Listed() && w.random.IntN(2) == 0 {
		w.met["a node lacks the lists"]++
		return &msg.Counts{Outcome: msg.LacksLists}
	}
	reply := new(msg.Counts)
	if request.Volunteer && w.random.IntN(2) == 0 {
		reply.Dated = msg.DatedBatches{First: int64(w.now - datedWithin), Last: int64(w.now), Seed: 1}
		for _, b := range w.batches {
			if w.random.IntN(2) == 0 { // Notices may be lost, or false.
				reply.Dated.Single(b.ref.ID)
			}
		}
	}
	for number, b := range w.batches {
		if !slices.Contains(b.saved, id) && (!slices.Contains(b.unsaved, id) || w.random.IntN(2) == 0) {
			continue
		}
		if i := slices.Index(request.Holds, b.ref); i >= 0 {
			reply.Held = append(reply.Held, i)
		}
		if i := slices.Index(lists.Away, b.ref); i >= 0 {
			reply.HeldAway = append(reply.HeldAway, i)
		}
		if reply.Dated.Covers(b.ref) {
			reply.Dated.Add(b.ref.ID)
		}
		switch cells := []msg.Cell{{Step: int64(number), Count: 1}}; {
		case slices.Contains(request.Omit, b.ref):
			w.met["a batch is omitted"]++
		case b.home == id || request.Fold && slices.Contains(lists.Sole, b.ref):
			reply.Table = reply.Table.AppendRow("", false, cells)
		default:
			reply.Diverted = append(reply.Diverted, msg.DivertedCounts{Ref: b.ref, Home: b.home, Table: msg.Table(nil).AppendRow("", false, cells)})
		}
	}
	if len(reply.Diverted) > w.mostApart {
		return &msg.Counts{Outcome: msg.ManyDiverted, Diverted: reply.Diverted}
	}
	return reply
}

// end settles a count, and holds its parts to the package's guarantee.
func (w *world) end(c *count) {
	w.counts = slices.DeleteFunc(w.counts, func(other *count) bool { return other == c })
	l, replies := c.ledger, 0
	for i := range c.rounds {
		if l.Reply(line.ShardID(i)) != nil {
			replies++
		}
	}
	l.Settle()
	// A shard that stops between its pages gives only some of its own part, and the sum makes it missing.
	short := w.anyShard()
	if w.random.IntN(4) > 0 {
		short = line.ShardID(len(c.rounds))
	}
	l.SettleShort(func(id line.ShardID) bool { return id == short })

	surely, possibly := make([]int, len(w.batches)), make([]int, len(w.batches))
	add := func(table msg.Table, whole bool) {
		_ = table.Rows(new([]msg.Cell), func(_ []byte, _ bool, cells []msg.Cell) {
			if possibly[cells[0].Step]++; whole {
				surely[cells[0].Step]++
			}
		})
	}
	var missing []line.ShardID
	for i := range c.rounds {
		id := line.ShardID(i)
		if reply := l.Reply(id); reply != nil {
			add(reply.Table, id != short)
			replies--
		}
		if l.Owes(id) || id == short {
			missing = append(missing, id)
		}
		w.meet("a stand-in is late", l.shards[i].late)
	}
	for _, d := range l.Apart {
		add(d.Table, true)
	}
	for number, b := range w.batches {
		describe := func() string {
			return fmt.Sprintf("seed %d, with %v missing: batch %d, %+v,", w.seed, missing, number, *b)
		}
		if possibly[number] > 1 {
			w.t.Fatalf("%s is counted %d times", describe(), possibly[number])
		}
		if number >= len(c.must) {
			continue
		}
		if surely[number] == 0 && slices.ContainsFunc(c.must[number], func(id line.ShardID) bool { return !slices.Contains(missing, id) }) {
			w.t.Fatalf("%s is not counted, though a shard that had saved it has answered", describe())
		}
		w.meet("a complete count has a batch of two shards", missing == nil && len(slices.Compact(c.must[number])) > 1)
	}
	if c.undisturbed && !l.has(short) && missing != nil {
		w.t.Fatalf("seed %d: %v are missing, though every shard answered in time", w.seed, missing)
	}
	w.meet("complete", missing == nil)
	w.meet("partial", missing != nil)
	w.meet("a conflict", len(l.conflicts) > 0)
	w.meet("a reply is dropped", replies > 0)
	w.meet("a shard stops short", l.has(short))
}

func (w *world) meet(rare string, met bool) {
	if met {
		w.met[rare]++
	}
}

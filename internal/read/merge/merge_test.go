package merge

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/model/line"
)

// account is a Memory of fixed size.
type account struct{ size, used, peak int }

func (a *account) Take(n int) bool {
	if a.used+n > a.size {
		return false
	}
	a.Force(n)
	return true
}
func (a *account) Force(n int) { a.used += n; a.peak = max(a.peak, a.used) }
func (a *account) Give(n int)  { a.used -= n }
func (a *account) Share() int  { return a.size }

func key(time int64, batch byte, index uint32) line.Key {
	return line.Key{Time: time, ID: line.ID{Batch: line.BatchID{0: 1, 23: batch}, Index: index}}
}

func sortKeys(keys []line.Key, order Order) []line.Key {
	slices.SortFunc(keys, line.Key.Compare)
	if order == Descending {
		slices.Reverse(keys)
	}
	return slices.Compact(keys)
}

func whole(order Order) (start, end line.Key) {
	if order == Descending {
		return line.MaxKey, line.MinKey
	}
	return line.MinKey, line.MaxKey
}

// fakeShard answers grants from a sorted list, as a node does.
type fakeShard struct {
	keys []line.Key
	body func(line.Key) []byte
}

// answer stops early, as a scan does when its time is up, after most lines.
func (s fakeShard) answer(g Grant, order Order, most int) (f Frame) {
	f.Watermark = g.Start
	first, _ := slices.BinarySearchFunc(s.keys, g.Start, func(k, start line.Key) int {
		if order.Before(&start, &k) {
			return 1
		}
		return -1
	})
	for n, k := range s.keys[first:] {
		if !order.Before(&k, &g.End) {
			break
		}
		start := len(f.Data)
		data := append(BeginLine(f.Data, k), s.body(k)...)
		if n > 0 && g.LeastBytes > 0 && len(data) > g.LeastBytes && order.Before(&g.Horizon, &k) {
			f.Watermark, f.HeldBack = order.Previous(k), true
			return f
		}
		if tooLarge := len(data) > g.Bytes && (n > 0 || !g.Overdraw); tooLarge || n == most {
			f.Watermark = order.Previous(k)
			if tooLarge {
				f.NextBytes = len(data) - start
			}
			f.HeldBack = !tooLarge && k.ID.Index%2 == 0
			return f
		}
		EndLine(data, start)
		f.Data, f.Watermark = data, k
		if n+1 == g.Lines {
			return f
		}
	}
	f.Done = true
	return f
}

const smallBufferBytes = 2048

// received moves a frame into a reused buffer, as a connection does.
func received(f Frame) Frame {
	f.Buffer = scratch.Bytes(max(len(f.Data), smallBufferBytes))
	f.Data = append(f.Buffer[:0], f.Data...)
	return f
}

// spoilFreeBuffers does to the buffers that were freed last what their next users would.
func spoilFreeBuffers() {
	a, b := scratch.Bytes(smallBufferBytes), scratch.Bytes(smallBufferBytes)
	clear(a)
	clear(b)
	scratch.Free(a)
	scratch.Free(b)
}

// The merge must equal a plain sort, whatever the order of the replies, with
// ties, copies on several shards, overlapping frames and too little memory.
func TestMergeEqualsSort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		config := Config{
			Shards: rapid.IntRange(1, 40).Draw(t, "shards"),
			Order:  Order(rapid.Bool().Draw(t, "descending")),
			Limit:  rapid.OneOf(rapid.Int64Range(0, 300), rapid.Just[int64](0), rapid.Just[int64](MaxNarrowLines+1)).Draw(t, "limit"),
		}
		config.Start, config.End = whole(config.Order)
		times := rapid.SampledFrom([]int64{1, 5, 1000}).Draw(t, "times")
		large := rapid.SampledFrom([]int{0, 9000}).Draw(t, "large")
		body := func(k line.Key) []byte {
			if b := k.AppendBytes(nil); k.ID.Index%7 != 0 {
				return b
			}
			return append(k.AppendBytes(nil), make([]byte, large)...)
		}

		shards := make([]fakeShard, config.Shards)
		for batch := range rapid.IntRange(0, 40).Draw(t, "batches") {
			var keys []line.Key
			for i := range rng.IntN(60) {
				keys = append(keys, key(rng.Int64N(times)-2, byte(batch), uint32(i)))
			}
			for range 1 + rng.IntN(3)/2 { // some batches were diverted
				s := &shards[rng.IntN(len(shards))]
				s.keys = append(s.keys, keys...)
			}
		}
		for i := range shards {
			shards[i] = fakeShard{sortKeys(shards[i].keys, config.Order), body}
		}

		memory := &account{size: rapid.SampledFrom([]int{0, 20_000, 1 << 30}).Draw(t, "memory")}
		excluding := rapid.Bool().Draw(t, "excluding")
		var m Merge
		m.Reset(config, memory)
		var got []line.Key
		var asked []line.ShardID
		previous := make([]Frame, len(shards))
		for {
			for b, ok := m.Next(); ok; b, ok = m.Next() {
				spoilFreeBuffers()
				got = append(got, m.Last())
				if !bytes.Equal(b, body(m.Last())) {
					t.Fatalf("line %v has another's body", m.Last())
				}
			}
			if m.Finished() {
				break
			}
			asked = m.Ask(asked)
			if len(asked) == 0 {
				t.Fatal("the merge waits, but has asked nobody")
			}
			i := rng.IntN(len(asked))
			shard := asked[i]
			asked = slices.Delete(asked, i, i+1)
			grant := *m.Grant(shard)
			if rng.IntN(2) == 0 && m.Revise(shard) && rng.IntN(2) == 0 { // a hedge, which wins
				grant = *m.Grant(shard)
			}
			if rng.IntN(3) == 0 { // a shard that sizes its own frame
				grant.Lines, grant.Bytes = grant.Lines+80, grant.Bytes+1<<20
			}
			f := shards[shard].answer(grant, config.Order, rng.IntN(80))
			if excluding && rng.IntN(20) == 0 {
				m.Exclude(shard) // and its frame arrives too late
			}
			repeated := f
			if rng.IntN(4) == 0 { // a replica that started from an older watermark
				repeated.Data = slices.Concat(previous[shard].Data, f.Data)
			}
			previous[shard] = f
			if _, err := m.Add(shard, received(repeated)); err != nil {
				t.Fatal(err)
			}
		}

		if !slices.Equal(got, sortKeys(slices.Clone(got), config.Order)) {
			t.Fatalf("out of order, or repeated: %v", got)
		}
		through := config.End
		if config.Limit > 0 && int64(len(got)) == config.Limit {
			through = m.Last()
		}
		var want []line.Key
		for i, s := range shards {
			if !m.Gave(line.ShardID(i), through) {
				if !excluding {
					t.Fatalf("shard %d is said to owe lines", i)
				}
				continue
			}
			for _, k := range s.keys {
				if !config.Order.Before(&through, &k) {
					want = append(want, k)
					if !slices.Contains(got, k) {
						t.Fatalf("shard %d is said to have answered, but %v is absent", i, k)
					}
				}
			}
		}
		if !excluding && !slices.Equal(got, sortKeys(want, config.Order)) || config.Limit > 0 && int64(len(got)) > config.Limit {
			t.Fatalf("got %d lines, want %d", len(got), len(want))
		}
		m.Close()
		if memory.used != 0 {
			t.Fatalf("%d bytes were not given back", memory.used)
		}
	})
}

func frameOf(watermark int64, times ...int64) (f Frame) {
	for _, time := range times {
		start := len(f.Data)
		f.Data = BeginLine(f.Data, key(time, 0, 0))
		EndLine(f.Data, start)
	}
	f.Watermark = line.LastKey(watermark)
	return f
}

func drain(m *Merge) (times []int64) {
	for _, ok := m.Next(); ok; _, ok = m.Next() {
		times = append(times, m.Last().Time)
	}
	return times
}

// This is the example in the package's comment.
func TestSilentShardHoldsBackUntilExcluded(t *testing.T) {
	var m Merge
	m.Reset(Config{Shards: 3, Start: line.MinKey, End: line.MaxKey}, &account{size: 1 << 20})
	m.Ask(nil)
	for shard, f := range []Frame{frameOf(7, 1, 4, 7), frameOf(9, 2), frameOf(5)} {
		if _, err := m.Add(line.ShardID(shard), f); err != nil {
			t.Fatal(err)
		}
	}
	if got := drain(&m); !slices.Equal(got, []int64{1, 2, 4}) || m.Position().Key != line.LastKey(5) {
		t.Fatalf("emitted %v, up to %v", got, m.Position())
	}
	m.Ask(nil)
	m.Exclude(2)
	if lines, _ := m.Add(2, frameOf(6, 6)); lines != 0 {
		t.Error("an excluded shard's line was taken")
	}
	if got := drain(&m); !slices.Equal(got, []int64{7}) || m.Gave(2, m.Last()) || !m.Gave(1, m.Last()) {
		t.Fatalf("emitted %v after the exclusion", got)
	}
}

func TestAHedgeAsksForJustTheLinesThatCanCount(t *testing.T) {
	var m Merge
	m.Reset(Config{Shards: 8, Order: Ascending, Start: line.MinKey, End: line.MaxKey, Limit: 7}, &account{size: 1 << 30})
	m.Ask(nil)
	for shard := range line.ShardID(7) {
		if m.Revise(7) {
			t.Fatalf("the grant was revised after %d replies", shard)
		}
		if _, err := m.Add(shard, frameOf(100, 10+int64(shard))); err != nil {
			t.Fatal(err)
		}
	}
	if revised, g := m.Revise(7), m.Grant(7); !revised || g.End != key(16, 0, 0) || g.Lines != 7 {
		t.Errorf("revised: %v, to %+v", revised, g)
	}
}

func TestMalformedFramesAreRefused(t *testing.T) {
	var m Merge
	m.Reset(Config{Shards: 1, Start: line.MinKey, End: line.MaxKey}, &account{})
	m.Ask(nil)
	for _, f := range []Frame{frameOf(9, 2, 1), {Data: frameOf(9, 1).Data[:20]}} {
		if _, err := m.Add(0, f); err == nil {
			t.Errorf("took %x", f.Data)
		}
	}
}

func TestPreviousIsAdjacent(t *testing.T) {
	for _, k := range []line.Key{key(5, 0, 0), key(5, 1, 256), line.FirstKey(5), line.LastKey(5)} {
		for _, order := range []Order{Ascending, Descending} {
			if p := order.Previous(k); !order.Before(&p, &k) || (!order).Previous(p) != k {
				t.Errorf("descending=%v: %v is not just before %v", order, p, k)
			}
		}
	}
}

// fleet has shards that got batches of so many matches, each from one second.
func fleet(shards, batches, matches, lineBytes int, order Order, rng *rand.Rand) []fakeShard {
	const second = 1e9
	body := make([]byte, lineBytes)
	fleet := make([]fakeShard, shards)
	perSecond := max(1, min(batches/30, 4000))
	for b := range batches {
		s, start := &fleet[rng.IntN(shards)], int64(b)*second/int64(perSecond)
		for i := range matches {
			s.keys = append(s.keys, key(start+rng.Int64N(second), byte(b), uint32(i)))
		}
	}
	for i := range fleet {
		fleet[i] = fakeShard{sortKeys(fleet[i].keys, order), func(line.Key) []byte { return body }}
	}
	return fleet
}

type traffic struct{ trips, requests, moved, emitted int }

// run answers every grant of a round trip before the merge goes on.
func run(m *Merge, config Config, shards []fakeShard, memory Memory) (t traffic) {
	config.Shards = len(shards)
	config.Start, config.End = whole(config.Order)
	m.Reset(config, memory)
	defer m.Close()
	for !m.Finished() {
		t.trips++
		for _, shard := range m.Ask(nil) {
			lines, _ := m.Add(shard, shards[shard].answer(*m.Grant(shard), config.Order, -1))
			t.requests++
			t.moved += lines
		}
		for _, ok := m.Next(); ok; _, ok = m.Next() {
			t.emitted++
		}
	}
	return t
}

// spreads are how 600 shards may hold a query's matches: evenly, as one
// service's errors do, or a batch at a time, as one host's lines do.
var spreads = []struct {
	name             string
	batches, matches int
}{{"even", 60_000, 1}, {"storm", 20_000, 15}, {"host", 100, 300}, {"hosts", 1000, 300}}

func TestNewest500MovesFewLines(t *testing.T) {
	for _, spread := range spreads {
		shards := fleet(600, spread.batches, spread.matches, 300, Descending, rand.New(rand.NewPCG(1, 2)))
		got := run(new(Merge), Config{Order: Descending, Limit: 501}, shards, &account{size: 20 << 20})
		if got.emitted != 501 || got.moved > 8000 || got.trips > 4 {
			t.Errorf("%s: %+v", spread.name, got)
		}
	}
}

func TestAMergeHoldsAFewPagesHoweverMuchTheShardsSend(t *testing.T) {
	const shards, limit, lineBytes = 200, 501, 200
	config, memory, rng := Config{Shards: shards, Limit: limit}, &account{size: 1 << 30}, rand.New(rand.NewPCG(1, 2))
	config.Start, config.End = whole(config.Order)
	var m Merge
	m.Reset(config, memory)
	defer m.Close()
	for _, shard := range m.Ask(nil) {
		keys, grant := make([]line.Key, limit), *m.Grant(shard)
		for i := range keys {
			keys[i] = key(rng.Int64N(1e9), byte(shard), uint32(i))
		}
		grant.Lines, grant.Bytes = limit, 1<<20
		all := fakeShard{sortKeys(keys, config.Order), func(line.Key) []byte { return make([]byte, lineBytes) }}
		if _, err := m.Add(shard, received(all.answer(grant, config.Order, limit))); err != nil {
			t.Fatal(err)
		}
	}
	if pages, emitted := memory.used/(limit*lineBytes), len(drain(&m)); pages > 12 || emitted != limit {
		t.Errorf("it held %d pages, and gave %d lines", pages, emitted)
	}
}

func TestMemoryStaysWithinTheAccount(t *testing.T) {
	for _, lineBytes := range []int{300, 100_000} {
		shards := fleet(600, 6000, 1+3000/lineBytes, lineBytes, Ascending, rand.New(rand.NewPCG(1, 2)))
		memory := &account{size: 4 << 20}
		run(new(Merge), Config{}, shards, memory)
		if memory.peak > memory.size+len(shards)*minFrameBytes+lineBytes {
			t.Errorf("lines of %d bytes: held %d of %d", lineBytes, memory.peak, memory.size)
		}
	}
}

// roomy is an account that would give more than the merge's share.
type roomy struct {
	*account
	share int
}

func (r roomy) Share() int { return r.share }

// Shards that ran far ahead would use up the pool, and leave the one that holds
// the merge back with the least credit, one round trip at a time.
func TestALongStreamKeepsToItsShare(t *testing.T) {
	shards := fleet(100, 4000, 300, 300, Ascending, rand.New(rand.NewPCG(1, 2)))
	memory := roomy{&account{size: 1 << 30}, 4 << 20}
	run(new(Merge), Config{}, shards, memory)
	if memory.peak > memory.share {
		t.Errorf("held %d bytes, with a share of %d", memory.peak, memory.share)
	}
}

// BenchmarkCredit reports the traffic of "newest 500" over 600 shards.
func BenchmarkCredit(b *testing.B) {
	for _, spread := range spreads {
		b.Run(spread.name, func(b *testing.B) {
			var sum traffic
			var m Merge
			for i := range b.N {
				shards := fleet(600, spread.batches, spread.matches, 300, Descending, rand.New(rand.NewPCG(uint64(i), 2)))
				t := run(&m, Config{Order: Descending, Limit: 501}, shards, &account{size: 20 << 20})
				sum = traffic{sum.trips + t.trips, sum.requests + t.requests, sum.moved + t.moved, 0}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(sum.trips)/float64(b.N), "trips")
			b.ReportMetric(float64(sum.requests)/float64(b.N), "requests")
			b.ReportMetric(float64(sum.moved)/float64(b.N), "lines")
		})
	}
}

// BenchmarkStream includes the making of the frames.
func BenchmarkStream(b *testing.B) {
	for _, n := range []int{3, 600} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			shards, lines := fleet(n, 3000, 300, 0, Ascending, rand.New(rand.NewPCG(1, 2))), 0
			for b.Loop() {
				lines += run(new(Merge), Config{}, shards, &account{size: 64 << 20}).emitted
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(lines), "ns/line")
		})
	}
}

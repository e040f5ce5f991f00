package merge

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// layout says where a stream's lines lie: it gives the shard and the time of line i of a batch.
type layout struct {
	name       string
	batchLines int
	shard      func(batch int, rng *rand.Rand) int
	time       func(batch, i int) int
}

const modelShards, modelLines, modelLineBytes = 200, 200_000, 500

func anyShard(_ int, rng *rand.Rand) int { return rng.IntN(modelShards) }

var layouts = []layout{
	{"even", 1, anyShard, func(batch, _ int) int { return batch }},
	{"one batch at a time", 500, anyShard, func(batch, i int) int { return batch*500 + i }},
	{"20 batches at a time", 500, anyShard, func(batch, i int) int { return batch*500 + i*20 }},
	{"400 batches at a time", 100, anyShard, func(batch, i int) int { return batch*100 + i*400 }},
	{"one timestamp", 300, anyShard, func(int, int) int { return 0 }},
	{"a hot shard", 1, func(batch int, rng *rand.Rand) int { return min(batch%4, 1) * rng.IntN(modelShards) }, func(batch, _ int) int { return batch }},
	{"half of the shards come later", 1, func(batch int, rng *rand.Rand) int {
		return rng.IntN(modelShards/2) + batch/(modelLines*3/4)*modelShards/2
	}, func(batch, _ int) int { return batch }},
}

func (l layout) shards() []fakeShard {
	rng, body, shards := rand.New(rand.NewPCG(1, 2)), make([]byte, modelLineBytes-headerBytes), make([]fakeShard, modelShards)
	for batch := range modelLines / l.batchLines {
		s := &shards[l.shard(batch, rng)]
		for i := range l.batchLines {
			k := key(int64(l.time(batch, i)), byte(batch), uint32(i))
			k.ID.Batch[22] = byte(batch >> 8)
			s.keys = append(s.keys, k)
		}
	}
	for i := range shards {
		shards[i] = fakeShard{sortKeys(shards[i].keys, Ascending), func(line.Key) []byte { return body }}
	}
	return shards
}

// runDelayed runs a stream in virtual time. Each reply takes a round trip, or up to a quarter more, and the reader takes perLine for each line.
func runDelayed(shards []fakeShard, memory Memory, roundTrip, perLine time.Duration) (t traffic, took time.Duration) {
	type reply struct {
		shard line.ShardID
		due   time.Duration
	}
	var m Merge
	m.Reset(Config{Shards: len(shards), Start: line.MinKey, End: line.MaxKey}, memory)
	defer m.Close()
	rng := rand.New(rand.NewPCG(3, 4))
	for open := []reply(nil); !m.Finished(); {
		for _, shard := range m.Ask(nil) {
			open = append(open, reply{shard, took + roundTrip + time.Duration(rng.Int64N(int64(roundTrip/4)))})
			t.requests++
		}
		slices.SortFunc(open, func(a, b reply) int { return cmp.Compare(a.due, b.due) })
		before := t.emitted
		for range 256 {
			if _, ok := m.Next(); ok {
				t.emitted++
				took += perLine
			}
		}
		if t.emitted == before && !m.Finished() {
			took = max(took, open[0].due)
		}
		for ; len(open) > 0 && open[0].due <= took; open = open[1:] {
			shard := open[0].shard
			_, _ = m.Add(shard, shards[shard].answer(*m.Grant(shard), Ascending, -1))
		}
	}
	return t, took
}

// Equal credit for each shard would move only one shard's part of the share in a round trip, where few shards hold the next lines.
func TestAStreamMovesMuchOfItsShareInEachRoundTrip(t *testing.T) {
	const share, roundTrip = 8 << 20, 20 * time.Millisecond
	for _, l := range layouts {
		memory := roomy{&account{size: 1 << 30}, share}
		got, took := runDelayed(l.shards(), memory, roundTrip, 100*time.Nanosecond)
		moved := float64(got.emitted*modelLineBytes) / float64(took/roundTrip) / share
		t.Logf("%s: %.1f%% of the share a round trip, %d lines a request, peak %d%%", l.name, 100*moved, got.emitted/got.requests, 100*memory.peak/share)
		if moved < 0.1 || memory.peak > share {
			t.Errorf("%s: too little moved, or too much was held", l.name)
		}
	}
}

func TestASlowReaderHoldsLittle(t *testing.T) {
	for _, l := range layouts[:2] {
		memory := roomy{&account{size: 1 << 30}, 128 << 20}
		runDelayed(l.shards(), memory, 20*time.Millisecond, time.Millisecond)
		if memory.peak > 12<<20 {
			t.Errorf("%s: held %d bytes", l.name, memory.peak)
		}
	}
}

package serve

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// This file plays the reach on the generator's own batches, whose sizes, lulls and late lines a reachScene lacks.

const (
	fleetShards, fleetCredit = 480, 6
	// fleetLinesAtMost is how many container lines of one batch fit a shard's part of the first round's bytes, once compressed.
	fleetLinesAtMost = sceneLimit
	// fleetBatchLines is how many fit a batch.
	fleetBatchLines = 750
	fleetSeconds    = 9
	// No search needs a line that is older than fleetReaches.
	fleetReaches = 2 * time.Second
)

type fleetBatch struct {
	due     int64
	service string
	times   []int64 // the latest first
}

// fleetBatches returns some seconds of a fleet's batches, in the order in which they are due. If even is set, the senders' turns are shuffled.
func fleetBatches(rng *rand.Rand, even bool) (batches []fleetBatch, end int64) {
	config := gen.Workload(gen.Fleet, 2000*fleetShards)
	config.Seed = rng.Uint64()
	g, start := gen.New(config), time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)
	var made gen.Batch
	for sender := range g.Config().Senders {
		var shift int64
		if even {
			shift = -rng.Int64N(int64(time.Second))
		}
		for slot := range int64(fleetSeconds + 2) {
			made.Reset()
			g.Append(&made, sender, g.SlotAt(start)+slot)
			for records := range slices.Chunk(made.Records, fleetBatchLines) {
				b := fleetBatch{due: g.Due(sender, g.SlotAt(start)+slot) + shift}
				b.service, _ = records[0].Field("service")
				for i := range records {
					b.times = append(b.times, records[i].Time+shift)
				}
				slices.Sort(b.times)
				slices.Reverse(b.times)
				batches = append(batches, b)
			}
		}
	}
	slices.SortFunc(batches, func(a, b fleetBatch) int { return cmp.Compare(a.due, b.due) })
	return batches, start.Add(fleetSeconds * time.Second).UnixNano()
}

// fleetRound is what came of one first round. askedAgain counts the shards that owed more, when seven in eight had replied.
type fleetRound struct{ lines, askedAgain int }

// playFleet searches up to a time for a share of the lines of a service, or of all if that is "".
func playFleet(rng *rand.Rand, batches []fleetBatch, to int64, service string, share float64) (round fleetRound) {
	keys, recent := make([][]line.Key, fleetShards), make([][]store.RecentBatch, fleetShards)
	// Most delays are short, and some are several times as long, as on machines that their hosts rob.
	delay := func() int64 { return int64(15e6 * math.Exp(rng.NormFloat64())) }
	snapshots := make([]int64, fleetShards)
	for shard := range snapshots {
		snapshots[shard] = to + delay()
	}
	var sum, squares float64
	for number, b := range batches {
		shard, arrival := rng.IntN(fleetShards), b.due+delay()
		if arrival+delay() > snapshots[shard] {
			continue
		}
		recent[shard] = append(recent[shard], store.RecentBatch{Arrival: arrival, MaxTime: b.times[0], Lines: uint32(len(b.times)), Span: 2 * float64(b.times[0]-b.times[len(b.times)/2])})
		if service != "" && b.service != service {
			continue
		}
		matches := share * float64(len(b.times))
		sum, squares = sum+matches, squares+matches*(matches+1-share)
		var id line.ID
		binary.LittleEndian.PutUint64(id.Batch[:], uint64(number))
		skipped := func() int { return int(rng.ExpFloat64() / -math.Log1p(-share)) }
		for i, taken := skipped(), 0; i < len(b.times) && taken <= fleetLinesAtMost && b.times[i] > to-int64(fleetReaches); i += 1 + skipped() {
			if b.times[i] < to {
				keys[shard], taken = append(keys[shard], line.Key{Time: b.times[i], ID: id}), taken+1
			}
		}
	}
	perStep := sceneStep / (float64(to-batches[0].due) / 1e9) / fleetShards
	count := &msg.Count{From: to - sceneRange*1e9, To: to, Step: sceneStep * 1e9}
	scan := &msg.Scan{Descending: true, Limit: sceneLimit, Shards: fleetShards}
	var heard, next []int64
	for shard, keys := range keys {
		counts, cells := new(msg.Counts), []msg.Cell(nil)
		for step := count.From / count.Step; step < count.To/count.Step; step++ {
			lines := uint64(max(0, sum*perStep+math.Sqrt(squares*perStep)*rng.NormFloat64()))
			cells, counts.Total = append(cells, msg.Cell{Step: step, Count: lines}), counts.Total+lines
		}
		counts.Table = counts.Table.AppendRow("", false, cells)
		slices.SortFunc(keys, func(a, b line.Key) int { return cmp.Compare(b.Time, a.Time) })
		last := recent[shard][max(0, len(recent[shard])-store.MaxRecentBatches):]
		r, given := estimateReach(scan, count, counts, snapshots[shard]+int64(20e6*rng.NormFloat64()), last), 0
		for ; given < min(len(keys), fleetLinesAtMost) && !r.holdsBack(keys[given], given, fleetCredit); given++ {
			if shard < fleetShards/8*7 {
				heard = append(heard, keys[given].Time)
			}
		}
		round.lines += given
		if given < len(keys) {
			next = append(next, keys[given].Time)
		}
	}
	slices.Sort(heard)
	for _, t := range next {
		if len(heard) < sceneLimit || t > heard[len(heard)-sceneLimit] {
			round.askedAgain++
		}
	}
	return round
}

func TestBusyQueriesMostlyTakeOneRoundOnTheGeneratorsBatches(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	const searches = 40
	rng := rand.New(rand.NewPCG(3, 4))
	batches, end := fleetBatches(rng, false)
	var lines, second int
	for i := range int64(searches) {
		round := playFleet(rng, batches, end-i*int64(time.Second)/searches, "", 0.012)
		lines, second = lines+round.lines, second+min(round.askedAgain, 1)
	}
	if lines > 3200*searches || second > searches/8 {
		t.Errorf("%d searches moved %d lines, and %d took a second round", searches, lines, second)
	}
}

// BenchmarkFleetReach gives the first round's lines, and the share of searches that ask some shard again, for queries of rising rates.
func BenchmarkFleetReach(b *testing.B) {
	for _, even := range []bool{false, true} {
		rng := rand.New(rand.NewPCG(3, 4))
		made := sync.OnceValues(func() ([]fleetBatch, int64) { return fleetBatches(rng, even) })
		for _, q := range []struct {
			ofService bool
			share     float64
		}{{false, 0.001}, {false, 0.004}, {false, 0.012}, {false, 0.04}, {false, 0.1}, {false, 1}, {true, 0.04}, {true, 0.3}, {true, 1}} {
			b.Run(fmt.Sprintf("even=%t/service=%t/%g", even, q.ofService, q.share), func(b *testing.B) {
				const searches = 100
				batches, end := made()
				var lines, again, second float64
				for i := range int64(searches) {
					service := ""
					for q.ofService && service == "" {
						if drawn := batches[rng.IntN(len(batches))]; len(drawn.times) > 100 {
							service = drawn.service
						}
					}
					round := playFleet(rng, batches, end-i*int64(time.Second)/searches, service, q.share)
					lines, again, second = lines+float64(round.lines), again+float64(round.askedAgain), second+float64(min(round.askedAgain, 1))
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(lines/searches, "lines")
				b.ReportMetric(again/searches, "asked-again")
				b.ReportMetric(100*second/searches, "second-round-%")
			})
		}
	}
}

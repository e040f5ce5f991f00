package explore_test

import (
	"flag"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
)

var shardSpread = flag.Int("shard-spread", 1, "take the lines from the workload of so many shards; a trace's lines then lie on different shards, as in a fleet")

var shardLinesSeed = flag.Uint64("shard-lines-seed", 1, "draws the lines")

// spreadLines returns the generator of all the shards' lines, and a name for the directory of one shard's.
func spreadLines(b *testing.B, shape gen.Shape) (_ *gen.Generator, name string) {
	lines, err := gen.Shard(shape)
	if err != nil {
		b.Skip(err)
	}
	config := gen.Workload(shape, lines.Config().Rate*float64(*shardSpread))
	config.Seed = *shardLinesSeed
	lines = gen.New(config)
	// The name has a checksum of some lines, so that a store of other lines is not reused.
	sum := crc32.NewIEEE()
	for batch := range lines.Batches(shardEnd.Add(-time.Second), shardEnd) {
		sum.Write(batch.AppendJSON(nil))
	}
	return lines, fmt.Sprintf("%s-%08x", shape, sum.Sum32())
}

// generated is gen.Generator.Batches, for those that land on this shard.
func (s *benchShard) generated(from, to time.Time) iter.Seq[*gen.Batch] {
	return func(yield func(*gen.Batch) bool) {
		var batch gen.Batch
		for slot := s.lines.SlotAt(from); slot < s.lines.SlotAt(to); slot++ {
			shards := rand.New(rand.NewPCG(uint64(slot), 1))
			for sender := s.lines.Config().Senders - 1; sender >= 0; sender-- {
				if shards.IntN(*shardSpread) != 0 {
					continue
				}
				batch.Reset()
				s.lines.Append(&batch, sender, slot)
				if len(batch.Records) > 0 && !yield(&batch) {
					return
				}
			}
		}
	}
}

package explore_test

import (
	"flag"
	"iter"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
)

var shardSpread = flag.Int("shard-spread", 1, "take the lines from the workload of so many shards; a trace's lines then lie on different shards, as in a fleet")

// spreadLines returns the generator of all the shards' lines, and a name for the directory of one shard's.
func spreadLines(b *testing.B, shape gen.Shape) (_ *gen.Generator, name string) {
	lines, err := gen.Shard(shape)
	if err != nil {
		b.Skip(err)
	}
	if *shardSpread == 1 {
		return lines, string(shape)
	}
	return gen.New(gen.Workload(shape, lines.Config().Rate*float64(*shardSpread))), string(shape) + strconv.Itoa(*shardSpread)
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

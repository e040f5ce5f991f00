package explore_test

import (
	"encoding/binary"
	"flag"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var shardDiverted = flag.Int("shard-diverted", 0, "divert one in so many of the batches that arrive with -shard-live, as while other shards lack a majority")

// standIn is what a gateway knows of the shard's diverted batches.
type standIn struct {
	// every is 0 while the history is stored.
	every, diverted int
	known           msg.Diversions
	sent            bool
}

// divert marks some batches. The gateway has most of those folded, but the home of every fourth has it too.
func (s *standIn) divert(batch *line.Batch, pos line.Pos) {
	if s.every == 0 || batch.Dataset != 0 || int(pos)/2%s.every != 0 {
		return
	}
	batch.Diverted, batch.Home = true, 1
	s.diverted++
	if s.diverted%4 != 0 {
		s.known.Sole, s.sent = append(s.known.Sole, batch.BatchRef), false
		binary.LittleEndian.PutUint64(s.known.Digest[:], uint64(s.diverted))
	}
}

// foldDiverted has the counts of a request fold the known batches.
func (s *benchShard) foldDiverted(parts []msg.Request) {
	for _, part := range parts {
		count, ok := part.(*msg.Count)
		if !ok || len(s.standIn.known.Sole) == 0 {
			continue
		}
		count.Known, count.Fold = s.standIn.known, true
		if s.standIn.sent {
			count.Known = count.Known.Named()
		}
		s.standIn.sent = true
	}
}

// divertedLines returns the lines that a reply counts apart.
func divertedLines(b *testing.B, reply *msg.Counts) (lines uint64) {
	for _, d := range reply.Diverted {
		must(b, d.Table.Rows(&digestCells, func(_ []byte, _ bool, cells []msg.Cell) {
			for _, c := range cells {
				lines += c.Count
			}
		}))
	}
	return lines
}

package segment

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A build moves its patterns to a larger room once they take 8 MiB. These take 18, and a group's pattern is met before and after the move.
func TestLinesSurviveWhenTheirPatternsOutgrowTheUsualRoom(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	var tables, sealed []Source
	for pos := line.Pos(1); pos <= 6; pos++ {
		records := make([]line.Record, 4000)
		for i := range records {
			name := make([]byte, 10)
			for k := range name {
				name[k] = byte('g' + r.IntN(20))
			}
			records[i] = line.Record{Time: int64(i), Message: string(name) + strings.Repeat(".", 980) + " 17"}
			if i%5 == 0 {
				records[i].Message = "took 30 ms"
			}
		}
		table := memtableOf(t, pos, []*line.Batch{newBatch(uint64(pos), records)}).Snapshot()
		tables, sealed = append(tables, table), append(sealed, segmentOf(t, table))
	}
	checkDigest(t, segmentOf(t, sealed...), tables...)
}

package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Only the commonest levels get sections, and those differ between the inputs. So an input's group
// is divided among the result's sections, in some of which too few of its lines are left to make a group.
func TestLinesSurviveWhenAMergeDividesTheirGroups(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 2))
		var tables, inputs []Source
		for pos := line.Pos(1); pos <= 4; pos++ {
			records := make([]line.Record, 3000)
			for i := range records {
				level, message := 15*int(pos)+r.IntN(15), fmt.Sprintf("order %d-%d took %dms", r.IntN(100), r.IntN(1e4), r.IntN(50))
				if i%4 == 0 {
					level, message = r.IntN(80), fmt.Sprintf("disk %c has %03d of %x", 'p'+pos, r.IntN(200), r.Uint32()|1<<31)
				}
				records[i] = line.Record{Time: r.Int64N(1e6), Message: message, Fields: []line.Field{{Name: "level", Value: fmt.Sprint(level)}}}
			}
			batch := newBatch(uint64(pos), records)
			batch.Diverted = pos == 2
			input := memtableOf(t, pos, []*line.Batch{batch}).Snapshot()
			tables = append(tables, input)
			if r.IntN(5) > 0 {
				input = segmentOf(t, input)
			}
			inputs = append(inputs, input)
		}
		merged, plain := segmentOf(t, inputs...), segmentOf(t, tables...)
		checkDigest(t, merged, tables...)
		useTable(t, merged, func(c table.Cursor, info *Info) { checkDictionaries(t, c, info) })
		if got, want := merged.Info(), plain.Info(); got.MessageBytes != want.MessageBytes || got.SafeRows != want.SafeRows {
			t.Errorf("seed %d: merged as %+v, and written as %+v", seed, got, want)
		}
	}
}

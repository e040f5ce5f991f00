package segment

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A memory table passes over a column of IDs until one of its values has other letters, whatever their place or spelling.
func TestAWordIsFoundAmongIDs(t *testing.T) {
	t.Parallel()
	for _, odd := range []string{"gone", "GONE", "0-gone", `\u0067\u006fne`, "%67%6f%6e%65", "ǵóńe", `["gone"]`} {
		for _, before := range []int{300, 301, 307} {
			memory := NewMemtable(1)
			var all []line.Record
			for pos, count := range []int{before, 1, 50} {
				var records []line.Record
				for i := range count {
					id := fmt.Sprintf("%017x", 0xfade*(len(all)+i))
					if pos == 1 {
						id = odd
					}
					records = append(records, line.Record{Message: "sent", Fields: []line.Field{{Name: "id", Value: id}}})
				}
				if err := memory.Add(line.Pos(pos+1), newBatch(uint64(pos), records)); err != nil {
					t.Fatal(err)
				}
				all = append(all, records...)
				for _, source := range []string{"gone", "id:gone", "*one*", "/go.e/", "*fade*", "-gone", "id:/fade|gone/", "/fade(gone)?/"} {
					checkCountIn(t, map[string]Source{odd: memory.Snapshot()}, all, source)
				}
			}
		}
	}
}

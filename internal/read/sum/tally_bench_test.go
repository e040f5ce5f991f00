package sum

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// BenchmarkTally sums and lists the replies of 600 shards.
func BenchmarkTally(b *testing.B) {
	for _, c := range []struct{ values, steps int64 }{{5, 60}, {40, 60}, {20, 0}, {4000, 0}} {
		cells := make([]msg.Cell, max(c.steps, 1))
		for i := range cells {
			cells[i] = msg.Cell{Step: int64(i), Count: 7}
		}
		var table msg.Table
		for i := range c.values {
			table = table.AppendRow(fmt.Sprint("host-", i), true, cells)
		}
		b.Run(fmt.Sprintf("%+v", c), func(b *testing.B) {
			for b.Loop() {
				sum := newTally(nil, nil, func(int) bool { return false })
				sum.expectSteps(0, c.steps, min(c.steps, 1))
				for range 600 {
					if _, err := sum.add(table); err != nil {
						b.Fatal(err)
					}
				}
				sum.finish()
				if err := new(Counted).list(sum, 10, 0); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

package search

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/merge"
)

// Lines come and go between the scans, and most tie in time.
func TestMarksEqualASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := make([]line.Key, rapid.IntRange(0, 10*metRunLines).Draw(t, "lines"))
		ties := rapid.IntRange(1, 5*metRunLines).Draw(t, "ties")
		for i := range keys {
			keys[i] = line.Key{Time: int64(i / ties), ID: line.ID{Index: uint32(i % ties)}}
		}
		first := merge.Order(rapid.Bool().Draw(t, "descending"))
		if first == merge.Descending {
			slices.Reverse(keys)
		}
		var m metLines
		met := map[line.Key]bool{}
		for _, key := range keys {
			met[key] = rapid.Bool().Draw(t, "in the first scan")
			if met[key] {
				m.add(key)
			}
		}
		oneIn := rapid.IntRange(1, 3*metRunLines).Draw(t, "the second scan meets one in")
		for i, key := range slices.Backward(keys) {
			if i%oneIn == 0 && m.has(key, !first) != met[key] {
				t.Fatalf("%v: want %t", key, met[key])
			}
		}
	})
}

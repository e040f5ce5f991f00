package merge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
)

// keysAt returns a key for each distinct time, in order, and a frame's data with them.
func keysAt(times []int64, order Order) (keys []line.Key, data []byte) {
	times = slices.Compact(slices.Sorted(slices.Values(times)))
	if order == Descending {
		slices.Reverse(times)
	}
	for _, at := range times {
		keys, data = append(keys, line.Key{Time: at}), BeginLine(data, line.Key{Time: at})
	}
	return keys, data
}

func TestCutoffKeepsTheFirstDistinctKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		order, size, time := Order(rapid.Bool().Draw(t, "order")), rapid.IntRange(0, 30).Draw(t, "size"), rapid.Int64Range(0, 60)
		var c cutoff
		c.reset(order, size)
		var all []int64
		for _, times := range rapid.SliceOf(rapid.SliceOf(time)).Draw(t, "frames") {
			_, data := keysAt(times, order)
			c.offer(data)
			all = append(all, times...)
			want, _ := keysAt(all, order)
			want = want[:min(len(want), size)]
			if !slices.Equal(c.keys, want) {
				t.Fatalf("kept %v, want %v", c.keys, want)
			}
			k := line.Key{Time: time.Draw(t, "k")}
			upTo := slices.DeleteFunc(want, func(kept line.Key) bool { return order.Before(&k, &kept) })
			if room := c.room(&k); room != size-len(upTo) {
				t.Fatalf("room for %d, want %d", room, size-len(upTo))
			}
		}
	})
}

// BenchmarkCutoff offers the first replies of 600 shards, of 8 lines each, to a search for 500.
func BenchmarkCutoff(b *testing.B) {
	random, frames, times := rand.New(rand.NewPCG(1, 2)), make([][]byte, 600), make([]int64, 8)
	for i := range frames {
		for k := range times {
			times[k] = random.Int64()
		}
		_, frames[i] = keysAt(times, Descending)
	}
	var c cutoff
	for b.Loop() {
		c.reset(Descending, 500)
		for _, frame := range frames {
			c.offer(frame)
		}
	}
}

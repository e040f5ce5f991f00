package merge

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// What is taken from a frame is whole lines, in order, past the watermark.
func FuzzFrame(f *testing.F) {
	var data []byte
	for _, time := range []int64{1, 5, 9} {
		start := len(data)
		data = append(BeginLine(data, line.FirstKey(time)), "body"...)
		EndLine(data, start)
	}
	f.Add(data, false, int64(3))
	f.Fuzz(func(t *testing.T, data []byte, descending bool, time int64) {
		order, at := Order(descending), line.FirstKey(time)
		fresh, lines, last, err := unseen(data, order, at)
		if err != nil {
			return
		}
		for ; len(fresh) > 0; fresh, lines = fresh[lineBytes(fresh):], lines-1 {
			key := line.KeyFromBytes(fresh)
			if !order.Before(&at, &key) {
				t.Fatalf("%v follows %v", key, at)
			}
			at = key
		}
		if lines != 0 || at != last {
			t.Fatalf("%d lines are unaccounted for, and the last is %v, not %v", lines, at, last)
		}
	})
}

package explore

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestABusyTailShowsALateDivertedLine(t *testing.T) {
	known.Bug(t, "bug-busy-tail-skips-late-diverted.md", func(t *testing.T) {
		w := newWorld(t)
		home := w.shards[0][0]
		w.drain(0, home)
		w.drain(1, w.shards[1][0])
		const batches = pastBatches + 200
		for range batches {
			w.now = w.now.Add(time.Second)
			w.write(w.batch("error", 0), home)
			w.pullAll(w.shards[0][:]...)
			w.drain(0, home)
		}
		w.divert(w.batch("error", (batches-10)*time.Second))
		w.expect(batches + 1)
	})
}

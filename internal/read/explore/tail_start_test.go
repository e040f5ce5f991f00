package explore

import (
	"fmt"
	"testing"
	"time"
)

// A write that is diverted can leave copies on two shards, of which only one need be saved before its acknowledgement.
// A tail shows the other, once, if that is saved after the tail began.
func TestTailBeginsBetweenTwoCopiesOfABatch(t *testing.T) {
	for _, lateIsDiverted := range []bool{false, true} {
		for holders := range 3 {
			t.Run(fmt.Sprintf("diverted=%v,holders=%d", lateIsDiverted, holders), func(t *testing.T) {
				w := newWorld(t)
				first, second := w.shards[0][:], w.shards[1][:]
				saved := w.batch("error", time.Minute)
				late := *saved
				if lateIsDiverted {
					late.Diverted, late.Home = true, 0
				} else {
					saved.Diverted, saved.Home = true, 1
				}
				w.now = w.now.Add(4 * time.Second)
				w.write(saved, first...)
				w.write(&late, second[:holders]...)

				w.now = w.now.Add(2 * time.Second)
				w.pull(second[2], second[1]) // the barrier
				w.drain(0, first[0])
				w.drain(1, second[2])

				w.write(&late, second[0])
				w.pullAll(second...)
				for i := 2; i >= 0; i-- {
					w.drain(0, first[i])
					w.drain(1, second[i])
				}
				if want := holders < 2; w.shown[late.ID] != want || len(w.gaps) > 0 {
					t.Errorf("shown = %v, want %v; gaps: %q", w.shown[late.ID], want, w.gaps)
				}
			})
		}
	}
}

package replica

import (
	"testing"
	"time"
)

func TestAVerdictSaysWhetherAnEarlySnapshotWillDo(t *testing.T) {
	for _, test := range []struct {
		name string
		// before runs before the read. What it returns, if anything, reaches the reader during its barrier.
		before func(*world) *writing
		want   bool
	}{
		{"nothing is missing", func(w *world) *writing { w.save(a, b, c); return nil }, true},
		{"the barrier fetches", func(w *world) *writing { w.save(a, b); return nil }, false},
		{"a new batch arrives", func(w *world) *writing { return w.write() }, true},
		{"a saved batch arrives late", func(w *world) *writing {
			wr := w.write(a, b)
			w.await("saved", func() bool { return wr.saved })
			return wr
		}, false},
	} {
		w := newWorld(t, 1)
		arriving := test.before(w)
		w.run(time.Millisecond)
		end := w.nodes[c].store.End()
		if arriving != nil {
			arriving.send(c)
		}
		v, _ := w.read(c)
		if v.Refusal != 0 || v.HadAll != test.want || arriving != nil && w.nodes[c].store.End() == end {
			t.Errorf("%s: %+v, and the log went from %d to %d", test.name, v, end, w.nodes[c].store.End())
		}
	}
}

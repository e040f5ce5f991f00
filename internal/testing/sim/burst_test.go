package sim

import (
	"testing"
	"time"
)

const burstRefused = "a search of a burst is refused as busy"

// askInBurst sometimes puts more questions to one gateway than its window takes, a moment apart.
func (w *world) askInBurst() {
	if w.plan.burst == 0 || !w.oneIn(6) {
		return
	}
	g := pick(w, w.gateways)
	for range w.rand.IntN(w.plan.burst) {
		w.after(w.upTo(time.Millisecond), func() {
			if !w.healing {
				w.ask(w.newQuestion(), g, w.turnPage)
			}
		})
	}
}

// These histories have many searches at once, which contend for admission and memory. Every
// promise holds for each, none is refused in fair weather, and afterwards the gateways hold nothing.
func TestBurstsOfSearches(t *testing.T) {
	refused := false
	simulate(t, func() {
		for i := range max(seeds()/5, 1) {
			w := newWorld(*first+i, func(p *plan) { p.burst = 100 })
			w.live()
			for _, g := range w.gateways {
				if left := g.run.service.Load(); left.Waiting != 0 || left.OpenRequests != 0 || left.MemoryBytes != 0 {
					w.failf("%s is idle, and its admission has %+v", g.name, left)
				}
			}
			w.close()
			if w.violation != "" {
				t.Errorf("seed %d: %s", *first+i, w.violation)
			}
			refused = refused || w.paths[burstRefused]
		}
	})
	if !refused && seeds() >= 60 {
		t.Error("no burst was large enough to be refused")
	}
}

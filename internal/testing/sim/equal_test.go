package sim

import (
	"bytes"
	"maps"
	"os/exec"
	"testing"
	"time"
)

// lateJoin lets a search join an equal one that has already asked the shards.
var lateJoin = plant("a search joins a flight that has left", "read/search/equal_calls.go",
	"last != nil && !last.closed && last.followers < maxFollowers", "last != nil && last.followers < maxFollowers",
	"if c.followers > 0 {", "if true {")

// keepAskingAlike fills a gateway's window, and then asks it one question again and again, while lines are being saved.
// Some of those come while an equal one waits for admission, and others while it runs.
func (w *world) keepAskingAlike() {
	if w.healing {
		return
	}
	g, model := pick(w, w.gateways), w.everything(pick(w, []string{"search", "count"}))
	if model.path == "search" {
		model.limit, model.descending, model.reversed = 1000, true, true
		model.form.Set("newest", "1000")
	}
	for range pick(w, []int{0, 70}) {
		w.ask(w.newQuestion(), g, w.turnPage)
	}
	for range 24 {
		w.after(w.upTo(pick(w, []time.Duration{8 * w.plan.hop, w.plan.writeGap})), func() {
			q := *model
			q.form, q.delivered = maps.Clone(model.form), map[*sent]bool{}
			if !w.healing {
				w.ask(&q, g, w.turnPage)
			}
		})
	}
	w.after(w.between(0, 4*w.plan.searchGap), w.keepAskingAlike)
}

// Equal searches share answers, and each still has every line that was saved before it began.
func TestEqualSearches(t *testing.T) {
	var shared int64
	simulate(t, func() {
		for i := range max(seeds()/16, 1) {
			w := newWorld(*first+i, func(p *plan) { p.burst, p.hop, p.fsync = 200, 2*time.Millisecond, time.Millisecond })
			w.after(time.Second, w.keepAskingAlike)
			w.live()
			for _, g := range w.gateways {
				shared += g.run.service.Shared()
			}
			w.close()
			if w.violation != "" {
				t.Errorf("seed %d: %s", *first+i, w.violation)
			}
		}
	})
	if shared == 0 && seeds() >= 60 {
		t.Error("no answer was shared")
	}
	t.Logf("%d answers were shared", shared)
}

func TestALateJoinIsCaught(t *testing.T) {
	lateJoin.apply(t)
	if *mutantSeeds == 0 {
		t.Skip("give -mutants")
	}
	out, err := exec.Command(lateJoin.build(t), "-test.run", "^TestEqualSearches$").CombinedOutput()
	if err == nil || !bytes.Contains(out, []byte("promise")) {
		t.Fatalf("it was not caught: %v\n%s", err, out)
	}
	t.Logf("%.1000s", out)
}

package ship

import (
	"fmt"
	"testing"
)

func TestMoreFilesThanDescriptors(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*.log")
	r.prepare = func(t *tracker) { t.descriptors.free = 3 }
	p := r.start()
	for round := range 3 {
		for n := range 20 {
			name := fmt.Sprint(n, ".log")
			r.log(name, fmt.Sprint(name, round))
			if round == 1 {
				r.rename(name, name+".1")
			}
		}
		p.poll()
		kept := 0
		for _, f := range p.s.tracker.files {
			if f.handle.kept != nil {
				kept++
			}
		}
		if kept > 3 {
			t.Errorf("%d files are open", kept)
		}
	}
	r.sendOutbox()
	r.checkInAnyOrder()
}

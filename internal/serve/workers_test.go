package serve

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
)

func TestQuickWorkGoesFirstButStarvesNothing(t *testing.T) {
	broad := &request{message: &msg.Scan{Ask: msg.Ask{Broad: true}}, session: &session{}}
	costly := &request{message: &msg.Count{}, session: &session{worked: 10 * time.Millisecond}}
	quick := &request{message: &msg.Scan{}, session: &session{}}
	var w workers
	w.push(broad)
	w.push(costly)
	var turns []*request
	for r := quick; len(turns) < 100; {
		r, _ = w.next(r, false)
		turns = append(turns, r)
	}
	share := func(of *request) int {
		return len(slices.DeleteFunc(slices.Clone(turns), func(r *request) bool { return r != of }))
	}
	if turns[0] != quick || share(quick) < 75 || share(costly) < 5 || share(broad) < 5 {
		t.Errorf("turns: %d quick, %d costly, %d broad", share(quick), share(costly), share(broad))
	}
}

package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestALegacyCountsOnlyIfMostOfControlHaveRunSince(t *testing.T) {
	const ours, forked = 1, 2
	holds := func(id, term uint64, sum uint32) msg.Standing {
		return msg.Standing{EtcdID: id, Heirloom: msg.Heirloom{Legacy: msg.Legacy{Term: term}, Sum: sum}}
	}
	for name, c := range map[string]struct {
		other msg.Standing
		want  bool
	}{
		"has run throughout":          {holds(2, 5, ours), true},
		"has restarted":               {holds(2, 0, ours), false},
		"holds another controller's":  {holds(2, 6, ours), false},
		"has applied another history": {holds(2, 5, forked), false},
		"does not vote":               {holds(4, 5, ours), false},
		"is the same member again":    {holds(1, 5, ours), false},
	} {
		members, voters := []msg.Standing{holds(1, 5, ours), c.other}, map[uint64]string{1: "", 2: "", 3: ""}
		if _, got := soundLegacy(members, voters, 3, func(h msg.Heirloom) bool { return h.Sum == ours }); got != c.want {
			t.Errorf("beside a member that %s: %t", name, got)
		}
	}
}

// It may have restarted, and so hold none itself.
func TestANewControllerOverwritesNoLegacyBeforeItCanTakeThatUp(t *testing.T) {
	w := listingWorld(t, 3)
	w.elect(w.c.current)
	w.c.term = 7
	w.run(3 * modelTick)
	early := w.c.legacy()
	w.run(regroupTime)
	if late := w.c.legacy(); early.Term != 0 || late.Term != 7 {
		t.Errorf("it left %+v, and later %+v", early, late)
	}
}

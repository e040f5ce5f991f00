package placement

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// interrupt silences some nodes for long enough to be dropped, but not replaced, and lets them catch up.
func (w *world) interrupt(which func(shardmap.Node) bool) {
	w.setUp(false, which)
	w.run(8 * time.Second)
	w.setUp(true, which)
	w.run(4 * time.Second)
}

func inFirstZone(n shardmap.Node) bool { return n.Zone == "z0" }

func TestShortOutagesOfAZoneMoveNothing(t *testing.T) {
	for _, c := range []struct{ machines, zones int }{{6, 3}, {7, 3}, {9, 3}, {8, 4}, {18, 6}} {
		w := worldOf(c.machines, c.zones)
		for range 2 * unreliableAfter {
			w.interrupt(inFirstZone)
		}
		if w.copies > 0 || w.unhealthy() > 0 {
			t.Errorf("%+v: there were %d copies, and %d shards are unhealthy", c, w.copies, w.unhealthy())
		}
	}
}

func TestAvoidingANodeCostsNoShardAZone(t *testing.T) {
	for name, harm := range map[string]func(*world, nodeID){
		"unreliable": func(w *world, n nodeID) {
			for range unreliableAfter + 1 {
				w.interrupt(only(n))
			}
		},
		"slow": func(w *world, n nodeID) { w.Nodes[n].Slow = true },
	} {
		t.Run(name, func(t *testing.T) {
			const first, second = 1, 4 // all of one zone
			w := sickWorldOf(6, 3)
			harm(w.world, first)
			w.run(time.Minute)
			w.expect(t, "while its zone has a sound node", first, 0)
			harm(w.world, second)
			w.run(time.Minute)
			w.expect(t, "when its zone has none", second, 6)
		})
	}
}

func TestARepairPrefersASlowNodeToLosingAZone(t *testing.T) {
	const dead, slow = 1, 4 // all of one zone
	w := sickWorldOf(6, 3)
	w.Nodes[slow].Slow = true
	w.setUp(false, only(dead))
	w.run(2 * time.Minute)
	w.expect(t, "after the repair", slow, 6)
}

func TestASlowNodeThatReturnsGivesItsShardsTheirZoneBack(t *testing.T) {
	const lone = 3 // in its zone
	w := sickWorldOf(5, 3)
	w.setUp(false, only(lone))
	w.run(2 * time.Minute)
	w.setUp(true, only(lone))
	w.Nodes[lone].Slow = true
	w.run(2 * time.Minute)
	copies := w.copies
	w.run(10 * time.Minute)
	w.expect(t, "once it is back", lone, 5)
	if w.copies != copies {
		t.Errorf("replicas go on moving: %d copies, after %d", w.copies, copies)
	}
}

package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func (w *world) isMember(n nodeID) bool {
	return slices.ContainsFunc(w.Map.Shards, func(s shardmap.Shard) bool { return s.IsMember(n) })
}

func TestANodeThatNoPeerReachesIsReplaced(t *testing.T) {
	const isolated = 4
	w := worldOf(9, 3)
	w.reaches = func(from, to nodeID) bool { return from != isolated && to != isolated }
	w.run(time.Minute)
	copies := w.copies
	w.run(time.Hour)
	if w.isMember(isolated) || w.unhealthy() > 0 || w.copies != copies {
		t.Fatalf("after an hour it is a member: %t; %d shards are not healthy, and %d more copies were made", w.isMember(isolated), w.unhealthy(), w.copies-copies)
	}

	w.reaches = nil
	w.setUp(false, only(isolated))
	w.run(time.Second)
	w.setUp(true, only(isolated))
	w.run(time.Minute)
	if !w.isMember(isolated) {
		t.Error("it gets no replica after it has been mended and restarted")
	}
}

func TestSomeCutsBetweenPeersMoveNothing(t *testing.T) {
	for name, test := range map[string]struct {
		nodes   int
		lasting time.Duration
		cut     func(w *world, from, to nodeID) bool
	}{
		"a short one":        {9, 20 * time.Second, func(_ *world, from, to nodeID) bool { return from == 1 || to == 1 }},
		"with no node spare": {3, time.Hour, func(_ *world, from, to nodeID) bool { return from == 1 || to == 1 }},
		"between two zones":  {9, time.Hour, func(w *world, from, to nodeID) bool { return w.Map.Node(from).Zone+w.Map.Node(to).Zone == "z0z1" }},
		"around a zone": {9, time.Hour, func(w *world, from, to nodeID) bool {
			return (w.Map.Node(from).Zone == "z0") != (w.Map.Node(to).Zone == "z0")
		}},
	} {
		w := worldOf(test.nodes, 3)
		w.reaches = func(from, to nodeID) bool { return !test.cut(w, from, to) }
		w.run(test.lasting)
		w.reaches = nil
		w.run(time.Minute)
		if w.changes != 0 {
			t.Errorf("%s: %d changes", name, w.changes)
		}
	}
}

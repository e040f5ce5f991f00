package placement

import (
	"testing"
	"time"
)

// grown is repairedWhileSmall once the replicas have reached that size.
func grown(t *testing.T, final uint64) *world {
	t.Helper()
	w := repairedWhileSmall(t)
	for size := uint64(100); size <= final; size += 10 {
		w.fill(t, sized(size))
	}
	return w
}

func (w *world) narrowShards() (narrow int) {
	for i := range w.Map.Shards {
		narrow += count(surveyOf(w.Map.Nodes, w.Map.Shards[i:i+1]).minZones < 3)
	}
	return narrow
}

func TestACrowdedNodeShedsNoMoreThanItMustAndThenRests(t *testing.T) {
	for size, want := range map[uint64]int{600: 0, 630: 1, 750: 2} {
		w := grown(t, size)
		copies := w.copies
		for i := range uint64(20) { // as merges and retention make sizes waver
			w.fill(t, sized(size-i%2*25))
		}
		if w.narrowShards() != want || w.copies != copies {
			t.Errorf("at %d, %d shards have lost a zone, and %d more copies were made", size, w.narrowShards(), w.copies-copies)
		}
	}
}

func TestShedReplicasReturnWhenTheirZoneHasRoom(t *testing.T) {
	w := grown(t, 750)
	w.addNode(fleet(7, 1, 3)[6])
	w.fill(t, sized(750))
	if got := w.survey(); got.minZones != 3 || w.unhealthy() > 0 {
		t.Errorf("%d shards are not healthy: %+v", w.unhealthy(), got)
	}
}

func TestNewNodesInOneZoneOfACrowdedClusterCostNoShardAZone(t *testing.T) {
	w := worldOf(6, 3)
	w.fill(t, sized(1250))
	for _, n := range fleet(9, 1, 1)[6:] {
		w.addNode(n)
	}
	for range 5 {
		w.fill(t, sized(1250))
		if got := w.survey(); got.minZones != 3 {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestACrowdedNodeKeepsReplicasOfUnknownSize(t *testing.T) {
	w := repairedWhileSmall(t)
	w.ShardBytes, w.Nodes[4].Crowded, w.Nodes[4].SpareBytes = nil, true, 0
	w.run(time.Minute)
	if w.narrowShards() > 0 {
		t.Errorf("got %+v", w.survey())
	}
}

// The disk never shows a replica gone, as when another program fills it.
func TestSheddingIsPacedAndEndsAtTheFellowsLoad(t *testing.T) {
	w := repairedWhileSmall(t)
	w.Nodes[4].Crowded, w.Nodes[4].SpareBytes = true, 0
	w.run(diskLag + copyTime)
	if n := w.narrowShards(); n != 1 {
		t.Errorf("before the disk could show a change, %d shards have lost a zone", n)
	}
	w.run(10 * time.Minute)
	if got := w.survey(); got.minZones != 2 || w.narrowShards() != 2 {
		t.Errorf("%d shards have lost a zone: %+v", w.narrowShards(), got)
	}
}

// For some seconds after a move, control still hears of the old files, as if the copy back would take no room.
func TestAShedReplicaIsNotMovedBackOntoItsOwnFiles(t *testing.T) {
	w := grown(t, 600)
	w.LeftBytes = []map[int]uint64{4: {0: 630, 1: 630, 2: 630, 3: 630, 4: 630, 5: 630}}
	before := w.copies
	w.fill(t, sized(630))
	if w.narrowShards() != 1 || w.copies != before+1 {
		t.Errorf("%d shards have lost a zone, after %d copies", w.narrowShards(), w.copies-before)
	}
}

// A small replica can move between two of the rounds that start copies.
func TestSheddingIsPacedThoughMovesAreQuick(t *testing.T) {
	w := repairedWhileSmall(t)
	w.Nodes[4].Crowded, w.Nodes[4].SpareBytes = true, 0
	for range diskLag / round100ms {
		for range 10 { // a whole move, with no time passing
			for i, s := range w.Map.Shards {
				if s.Learner != 0 {
					w.readyAt[i][s.Learner] = 0
				}
			}
			w.run(round100ms)
			w.now -= round100ms
		}
		w.now += round100ms
	}
	if n := w.narrowShards(); n != 1 {
		t.Errorf("before the disk could show a change, %d shards have lost a zone", n)
	}
}

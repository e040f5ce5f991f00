package control

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// belowFloor returns a world whose members have all stopped, at cluster version 3, and whose nodes have been given this program.
func belowFloor(t *testing.T) *settingsWorld {
	w := newSettingsWorld(t, formedMap(t, 3))
	old := w.c.current.Clone()
	old.ClusterVersion = shardmap.VersionRestores
	for _, n := range w.nodes {
		w.stop(n)
		n.saved = old
	}
	w.elect(old)
	return w
}

func TestAMapBelowTheFloorIsRaisedOnlyOnceTheEarlierClusterHasStopped(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		upgraded, old int
		lostState     bool
		after         time.Duration
		raised        bool
	}{
		"every node":                 {upgraded: 3, after: time.Second, raised: true},
		"some nodes, at first":       {upgraded: 2, after: regroupTime - time.Second},
		"some nodes":                 {upgraded: 2, after: regroupTime + time.Second, raised: true},
		"no node":                    {after: time.Minute},
		"an old node":                {upgraded: 2, old: 1, after: time.Second},
		"control has lost its state": {upgraded: 3, lostState: true, after: regroupTime, raised: true},
		"it has, beside an old node": {upgraded: 2, old: 1, lostState: true, after: time.Second},
	} {
		w := belowFloor(t)
		stored := w.c.current
		if c.lostState {
			w.elect(nil)
		}
		for i, n := range w.nodes[:c.upgraded+c.old] {
			if i >= c.upgraded {
				n.supports = stored.ClusterVersion
			}
			w.start(n)
		}
		w.run(c.after)
		if m := w.c.current; c.raised && m.ClusterVersion != shardmap.FloorClusterVersion || !c.raised && m != stored && m != nil {
			t.Errorf("%s: the map is %+v", name, m)
		}
		if stops := errors.Is(w.c.wrongRelease, shardmap.ErrBelowFloor); stops != (c.old > 0) {
			t.Errorf("%s: the controller stops with %v", name, w.c.wrongRelease)
		}
	}
}

func TestAMemberBelowTheFloorIsRefused(t *testing.T) {
	t.Parallel()
	w := newSettingsWorld(t, formedMap(t, 3))
	w.nodes[0].supports = shardmap.FloorClusterVersion - 1
	w.start(w.nodes[0])
	w.run(time.Second)
	if !strings.Contains(w.nodes[0].refusal, "stop every member first") || w.c.wrongRelease != nil {
		t.Errorf("the node is told %q, and the controller stops with %v", w.nodes[0].refusal, w.c.wrongRelease)
	}
}

package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// dismissedFor dismisses a term whose members never report, and returns how long it then lasts, up to an hour.
func (w *settingsWorld) dismissedFor(step func()) (took time.Duration) {
	m := w.c.current.Clone()
	m.Version++
	s := &m.Shards[0]
	s.Arbitration = shardmap.Arbitration{Arbiter: s.Members[2], Term: s.Epoch, Pair: [2]shardmap.NodeID(s.Members), Dismissed: true}
	s.Epoch++
	for w.c.install(m); took < time.Hour && w.c.current.Shards[0].Arbitration.Exists(); took += modelTick {
		step()
	}
	return took
}

func TestADismissedTermLastsWhileAGatewayMayGoByIt(t *testing.T) {
	t.Parallel()
	const slack = 5 * time.Second
	for name, c := range map[string]struct {
		nodesDown int
		// gateway changes its heartbeat. If nil, it is silent.
		gateway   func(*msg.Heartbeat)
		fullDisks bool
		least     time.Duration
	}{
		"heard, with few nodes":          {nodesDown: 4, gateway: func(*msg.Heartbeat) {}, least: msg.LeaseTime},
		"heard, and without the map":     {gateway: func(b *msg.Heartbeat) { b.Version = 1 }, least: shardmap.MinorityTime},
		"silent, with a minority":        {nodesDown: 2, least: msg.LeaseTime},
		"silent, with half of the nodes": {nodesDown: 3, least: time.Hour},
		"silent, and no node has saved":  {fullDisks: true, least: shardmap.MinorityTime},
	} {
		w := listingWorld(t, 6)
		for i, n := range w.nodes {
			if n.diskFull = c.fullDisks; i < c.nodesDown {
				w.stop(n)
			}
		}
		step := func() { w.run(modelTick) }
		if c.gateway != nil {
			step = func() { w.runWithGateway(modelTick, c.gateway) }
		}
		if took := w.dismissedFor(step); took <= min(c.least, time.Hour-1) || took > c.least+slack+2*modelTick {
			t.Errorf("%s: the term lasted %v, want a little over %v", name, took, c.least)
		}
	}
}

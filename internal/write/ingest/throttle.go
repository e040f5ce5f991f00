package ingest

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

type replicaID struct {
	shard line.ShardID
	node  shardmap.NodeID
}

// throttle paces the batches that one replica has refused as busy. Were each to be
// retried on its own, an overloaded node would spend its time reading them only
// to refuse them again. So one goes as a probe, and each confirmation lets two
// more follow.
type throttle struct {
	credit  int
	probeAt time.Duration
	delay   time.Duration
}

func (g *throttle) refused() { g.credit = 0 }

func (g *throttle) confirmed() { g.credit, g.delay = g.credit+2, 0 }

// pass reports whether a batch may be sent again now, and counts it if so.
func (g *throttle) pass(now time.Duration) bool {
	if g.credit > 0 {
		g.credit--
		return true
	}
	if now < g.probeAt {
		return false
	}
	g.delay = probeDelays.Next(g.delay)
	g.probeAt = now + g.delay
	return true
}

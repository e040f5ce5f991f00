package ingest

import (
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/shardmap"
)

type replicaID struct {
	shard line.ShardID
	node  shardmap.NodeID
}

// gate paces the batches that one replica has refused as busy. Were each to be
// retried on its own, an overloaded node would spend its time reading them only
// to refuse them again. So one goes as a probe, and each confirmation lets two
// more follow.
type gate struct {
	credit  int
	probeAt time.Duration
	delay   time.Duration
}

func (g *gate) refused() { g.credit = 0 }

func (g *gate) confirmed() { g.credit, g.delay = g.credit+2, 0 }

// pass reports whether a batch may be sent again now, and counts it if so.
func (g *gate) pass(now time.Duration) bool {
	if g.credit > 0 {
		g.credit--
		return true
	}
	if now < g.probeAt {
		return false
	}
	g.delay = min(max(2*g.delay, minRetry), maxProbeDelay)
	g.probeAt = now + g.delay
	return true
}

package ingest

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Greetings returns what to send first on a new connection to a node. A rollback
// breaks every connection, so this shows it up even while the gateway is idle.
func (r *Router) Greetings(node shardmap.NodeID) (greetings []*msg.ShowMarks) {
	if r.layout == nil {
		return nil
	}
	for i := range r.layout.Shards {
		shard := &r.layout.Shards[i]
		m, arbitrates := r.marksOf(shard), shard.Arbitration.Stands() && shard.Arbitration.Arbiter == node
		if m.Marks.Of(node).Node != 0 || m.WithEnded.Of(node).Node != 0 || arbitrates && len(m.Marks)+len(m.WithEnded) > 0 {
			greetings = append(greetings, m)
		}
		for _, marks := range r.Saved.OfOtherDatasets(shard.ID) {
			if shard.IsMember(node) {
				greetings = append(greetings, &msg.ShowMarks{Shard: shard.ID, WithEnded: marks})
			}
		}
	}
	if r.GatewayID != 0 {
		greetings = append(greetings, &msg.ShowMarks{Gateway: r.GatewayID})
	}
	return greetings
}

// Opened implements wire.Opener.
func (w replies) Opened(c *wire.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	node, known := w.links.nodeAt[c.Link()]
	if !known {
		return
	}
	for _, m := range w.router.Greetings(node) {
		_ = c.Send(0, m) // if the connection has closed, the next one gets them
	}
}

package sim

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// positionsEvery is how often control acts as it does when a gateway has gone silent.
const positionsEvery = 7 * time.Second

// awaitWitnesses has a node hear its last witness within half a second.
func (r *nodeRun) awaitWitnesses() {
	r.replicas.AwaitWitnesses()
	r.after(time.Duration(r.node.id%3)*250*time.Millisecond, r.replicas.Witnessed)
}

// recordPositions puts the members' marks in the map, where they stay until their replicas restart.
func (c *control) recordPositions() {
	if !c.w.positions || c.listened%positionsEvery != 0 {
		return
	}
	view := c.view()
	c.edit(func(m *shardmap.Map) {
		for _, n := range c.w.nodes {
			if !view.Nodes[n.id].Up {
				continue
			}
			for _, shown := range c.sessions[n.id].marks {
				if s, mark := &m.Shards[shown.Shard], shown.Marks.Of(n.id); s.IsMember(n.id) && mark.Epoch == s.Epoch {
					s.Seen, _ = s.Seen.With(mark)
				}
			}
		}
	})
}

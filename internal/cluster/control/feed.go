package control

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// lazyUpdateInterval is how often a node hears of changes that do not touch
	// its own shards or peers. So a step in one shard's repair wakes 4 nodes and
	// the gateways, not the whole cluster.
	lazyUpdateInterval = 5 * time.Second
	// sumsKept is how far behind a member that reconnects may be, in versions,
	// and still be sent a delta.
	sumsKept = 1024
)

// feed makes the deltas that bring members' maps up to date.
type feed struct {
	current *shardmap.Map
	history shardmap.History
	recent  map[uint64]issued // by version
	encoded map[uint64][]byte // deltas to current, by base
}

// issued is what a feed remembers of a map.
type issued struct {
	sum            uint32
	commonSum      uint64
	latestSettings settings.Revision
}

// restart forgets the past, when the next map does not descend from it.
func (f *feed) restart() { *f = feed{} }

// advance takes the next map, and returns whom its changes concern.
func (f *feed) advance(m *shardmap.Map) (concerned func(shardmap.NodeID) bool) {
	old := f.current
	if old == nil {
		old, f.recent = &shardmap.Map{}, map[uint64]issued{}
	}
	everyone := f.current == nil || old.CommonSum() != m.CommonSum() || !old.SameGateways(m)
	f.current, f.encoded = m, map[uint64][]byte{}
	f.recent[m.Version] = issued{m.Sum(), m.CommonSum(), m.Settings.Latest()}
	delete(f.recent, m.Version-sumsKept)
	f.history.Advance(m)

	nodeChanged := make([]bool, len(m.Nodes)+1)
	for i, n := range m.Nodes {
		nodeChanged[n.ID] = i >= len(old.Nodes) || n != old.Nodes[i]
	}
	touched := slices.Clone(nodeChanged)
	for i := range m.Shards {
		keepers := m.Shards[i].Involved()
		changed := i >= len(old.Shards) || !m.Shards[i].Same(&old.Shards[i])
		if changed && i < len(old.Shards) {
			keepers = append(keepers, old.Shards[i].Involved()...)
		}
		for _, n := range keepers {
			changed = changed || nodeChanged[n]
		}
		for _, n := range keepers {
			touched[n] = touched[n] || changed
		}
	}
	return func(n shardmap.NodeID) bool { return everyone || touched[n] }
}

// delta returns the encoded change from version base, or the whole map for 0.
func (f *feed) delta(base uint64) []byte {
	if f.encoded[base] == nil {
		d := f.history.Since(base)
		if old, ok := f.recent[base]; ok && base != 0 {
			d.Changed.Settings = f.current.Settings.Since(old.latestSettings)
		}
		f.encoded[base] = pb.Append(nil, &d)
	}
	return f.encoded[base]
}

// update sends the member the current map, if it is due one.
func (c *controller) update(s *session) {
	m := c.feed.current
	if m == nil || !s.up || s.beat.Version > m.Version || s.version == m.Version {
		return
	}
	// A node cannot use a map until it is in it, at its present address.
	if n := m.Node(s.node); !s.beat.Gateway && (n == nil || n.Address != s.beat.Address) {
		return
	}
	if s.concerned || c.roster.now-s.updatedAt >= lazyUpdateInterval {
		delta := c.feed.delta(s.version)
		_ = s.conn.Send(0, &msg.MapUpdate{Delta: delta}) // a new connection starts over
		s.version, s.updatedAt, s.concerned = m.Version, c.roster.now, false
		c.member.metrics.mapBytes.Add(float64(len(delta)))
	}
}

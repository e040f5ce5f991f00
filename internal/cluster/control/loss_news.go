package control

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Nodes that are given up may be running beyond a cut, and a gateway there would answer in full without the lines that are saved here.
// So a shard that starts over stays forming until every gateway has heard of the loss, or has lost its standing.

// lossNews follows the news of the losses whose shards are forming.
type lossNews struct {
	// doubted has each shard's Doubted, as the map of that version does.
	doubted []shardmap.Epoch
	version uint64
	// awaitedAt is when some gateway could last renew its standing without that map.
	awaitedAt time.Duration
}

// lossIsUntold reports whether some gateway may still answer in full from a shard that has started over.
func (c *controller) lossIsUntold() bool {
	m, news := c.current, &c.lossNews
	if !slices.ContainsFunc(m.Shards, shardmap.Shard.StartsOver) {
		return false
	}
	if !slices.EqualFunc(m.Shards, news.doubted, func(s shardmap.Shard, e shardmap.Epoch) bool { return s.Doubted == e }) {
		*news = lossNews{version: m.Version, awaitedAt: c.roster.now}
		for _, s := range m.Shards {
			news.doubted = append(news.doubted, s.Doubted)
		}
	}
	if len(c.unaware(news.version)) > 0 {
		news.awaitedAt = c.roster.now
	}
	return c.roster.now-max(news.awaitedAt, leadTime) <= leaseEnd
}

// unaware lists the gateways that could keep their standing without the map of that version.
// One that has the present list of nodes cannot, once half of those have that map.
func (c *controller) unaware(version uint64) []shardmap.Gateway {
	m := c.current
	has := func(s *session) bool { return s != nil && s.beat.Version >= version }
	told := m.CountNodes(func(id shardmap.NodeID) bool { return has(c.roster.nodes[m.Name(id)]) })
	return slices.DeleteFunc(slices.Clone(m.Gateways), func(g shardmap.Gateway) bool {
		return has(c.roster.sessionOf(g)) || c.hasLapsed(g) || g.Behind == 0 && 2*told >= m.NodesInUse()
	})
}

// awaitedByLoss returns the gateways for which shards that have started over are waiting.
func (c *controller) awaitedByLoss() []shardmap.Gateway {
	if !slices.ContainsFunc(c.current.Shards, shardmap.Shard.StartsOver) {
		return nil
	}
	return c.unaware(c.lossNews.version)
}

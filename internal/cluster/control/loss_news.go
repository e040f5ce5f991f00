package control

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Nodes that are given up may be running beyond a cut, and a gateway there would answer in full without the lines that are saved here.
// So a shard that starts over stays forming until every gateway has heard of the loss, or has lost its standing.

// news follows one map on its way to the gateways.
type news struct {
	version uint64
	// awaitedAt is when some gateway could last renew its standing without that map.
	awaitedAt time.Duration
}

// lossNews follows the news of the losses whose shards are forming.
type lossNews struct {
	news
	// doubted has each shard's Doubted, as the map of that version does.
	doubted []shardmap.Epoch
}

// lossIsUntold reports whether some gateway may still answer in full from a shard that has started over.
func (c *controller) lossIsUntold() bool {
	m, losses := c.current, &c.lossNews
	if !slices.ContainsFunc(m.Shards, shardmap.Shard.StartsOver) {
		return false
	}
	if !slices.EqualFunc(m.Shards, losses.doubted, func(s shardmap.Shard, e shardmap.Epoch) bool { return s.Doubted == e }) {
		*losses = lossNews{news: news{version: m.Version, awaitedAt: c.roster.now}}
		for _, s := range m.Shards {
			losses.doubted = append(losses.doubted, s.Doubted)
		}
	}
	return c.isUntold(&losses.news)
}

// isUntold reports whether some gateway may still have its standing without a map. It must be called at every tick.
func (c *controller) isUntold(news *news) bool {
	if len(c.unaware(news.version)) > 0 {
		news.awaitedAt = c.roster.now
	}
	patience := leaseEnd
	if len(c.unheardOf(news.version)) > 0 {
		patience += shardmap.MinorityTime
	}
	return c.roster.now-max(news.awaitedAt, leadTime) <= patience
}

func (s *session) has(version uint64) bool { return s != nil && s.beat.Version >= version }

func (c *controller) mostNodesHave(version uint64) bool {
	m := c.current
	return 2*m.CountNodes(func(id shardmap.NodeID) bool { return c.roster.nodes[m.Name(id)].has(version) }) > m.NodesInUse()
}

// unheardOf lists the gateways that may have their standing, and not the map of that version.
func (c *controller) unheardOf(version uint64) []shardmap.Gateway {
	return slices.DeleteFunc(slices.Clone(c.current.Gateways), func(g shardmap.Gateway) bool {
		return c.roster.sessionOf(g).has(version) || c.hasLapsed(g)
	})
}

// unaware lists those of them that could keep it for good. One that has the present list of nodes cannot, once most of those have that map.
func (c *controller) unaware(version uint64) []shardmap.Gateway {
	told := c.mostNodesHave(version)
	return slices.DeleteFunc(c.unheardOf(version), func(g shardmap.Gateway) bool { return told && g.Behind == 0 })
}

// awaitedByLoss returns the gateways for which shards that have started over, or have given up a member, are waiting.
func (c *controller) awaitedByLoss() []shardmap.Gateway {
	if !slices.ContainsFunc(c.current.Shards, shardmap.Shard.StartsOver) {
		return c.awaitedByDismissal()
	}
	return c.unaware(c.lossNews.version)
}

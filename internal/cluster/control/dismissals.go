package control

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A dismissed term usually ends on its members' reports. One that cannot report may be running beyond a cut, and would
// answer alone for any gateway that has missed the dismissal. So the term then lasts until no such gateway can answer in full.

// reportsFirst is how long the members have to report, before every node is sent the map for the sake of the gateways' leases.
const reportsFirst = time.Second

// dismissals follows the news of the terms that one map has dismissed. Later ones wait their turn.
type dismissals struct {
	news
	terms map[line.ShardID]shardmap.Epoch
	since time.Duration
	// leasedAt is when some gateway could last get a lease without that map.
	leasedAt time.Duration
}

// outwaitedTerms returns the dismissed terms that no gateway can still go by.
func (c *controller) outwaitedTerms() map[line.ShardID]shardmap.Epoch {
	m, d, now := c.current, &c.dismissals, c.roster.now
	followed := func(s shardmap.Shard) bool { return s.Arbitration.Dismissed && d.terms[s.ID] == s.Arbitration.Term }
	if !slices.ContainsFunc(m.Shards, followed) || d.version < c.recoveredVersion || c.isBehind() {
		*d = dismissals{news: news{version: m.Version, awaitedAt: now}, terms: dismissedTerms(m), since: now, leasedAt: now}
	}
	if len(d.terms) == 0 {
		return nil
	}
	if now-d.since >= reportsFirst {
		c.spread(d.version)
	}
	if !c.stopsLeases(d.version) {
		d.leasedAt = now
	}
	// Either will do. A lease runs out sooner than a dead gateway's standing, but that it does rests on most of the nodes.
	if c.isUntold(&d.news) && now-d.leasedAt <= leaseEnd {
		return nil
	}
	return d.terms
}

func dismissedTerms(m *shardmap.Map) map[line.ShardID]shardmap.Epoch {
	terms := map[line.ShardID]shardmap.Epoch{}
	for i := range m.Shards {
		if a := m.Shards[i].Arbitration; a.Dismissed {
			terms[m.Shards[i].ID] = a.Term
		}
	}
	return terms
}

// stopsLeases reports whether no gateway can get a new lease without the map of that version. A node saves a dismissal before it follows it.
func (c *controller) stopsLeases(version uint64) bool {
	has := func(beat *msg.Heartbeat) bool {
		return beat.Followed >= version || beat.Gateway && beat.Version >= version
	}
	saved := func(id shardmap.NodeID) bool {
		s := c.roster.nodes[c.current.Name(id)]
		return s != nil && has(s.beat)
	}
	return 2*c.current.CountNodes(saved) > c.current.NodesInUse() && c.roster.awaitedBy(has) == nil
}

// spread sends the map to every member that has not been sent that version.
func (c *controller) spread(version uint64) {
	for _, s := range c.roster.byConn {
		if s.version < version {
			s.concerned = true
			c.update(s)
		}
	}
}

// awaitedByDismissal returns the gateways that keep a dismissed term from ending.
func (c *controller) awaitedByDismissal() []shardmap.Gateway {
	if d := &c.dismissals; len(d.terms) > 0 && c.roster.now-d.since > regroupTime {
		return c.unaware(d.version)
	}
	return nil
}

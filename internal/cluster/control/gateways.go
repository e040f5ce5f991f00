package control

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// excuseAfter is how long a gateway must have been silent, for every node that is up to have reported since its last write.
const excuseAfter = 2 * quietAfter

// sessionOf returns a listed gateway's, or nil if this controller has not heard it lately.
func (r *roster) sessionOf(g shardmap.Gateway) *session {
	return r.gateways[gatewayKey(&msg.Heartbeat{Name: g.Name, Address: g.Address})]
}

func (s *session) serving() bool { return s != nil && s.up && !s.beat.Stopping }

// listGateways brings the map's gateways into line with what has been heard. It follows any change to the draft's nodes.
func (c *controller) listGateways(d *draft) {
	if d.base == nil {
		return
	}
	sameNode := func(a, b shardmap.Node) bool {
		return a.Address == b.Address && (a.State == shardmap.Removed) == (b.State == shardmap.Removed)
	}
	sameNodes := d.changed == nil || slices.EqualFunc(d.base.Nodes, d.changed.Nodes, sameNode)
	list, leaving := c.withServing(d.read()), map[uint64]departure{}
	for i := range list {
		g := &list[i]
		s := c.roster.sessionOf(*g)
		if !sameNodes {
			g.Behind = d.base.Version + 1
		} else if s != nil && s.beat.Version >= g.Behind {
			g.Behind = 0
		}
		if s != nil && s.beat.Stopping && !g.Stopped && !g.Gone {
			g.Stopped, g.Excused = true, true
			takeLastMarks(d, s.beat)
		}
		if g.Stopped || g.Gone {
			leaving[g.ID] = c.seeOff(g)
		}
		silent := s == nil && c.roster.now > regroupTime || s != nil && c.roster.now-s.heard > excuseAfter
		g.Excused = g.Excused || silent && c.recordPositions(d)
	}
	c.leaving = leaving
	list = slices.DeleteFunc(list, c.hasLapsed)
	if c.positionsDue != 0 && c.roster.now > c.positionsDue && c.recordPositions(d) {
		c.positionsDue = 0
	}
	if !slices.Equal(list, d.read().Gateways) {
		d.edit().Gateways = list
	}
}

// withServing returns the map's gateways and those that serve. Each takes the place of one with its name and address, or else its directory.
func (c *controller) withServing(m *shardmap.Map) []shardmap.Gateway {
	list := slices.Clone(m.Gateways)
	for _, key := range slices.Sorted(maps.Keys(c.roster.gateways)) {
		s := c.roster.gateways[key]
		if !s.serving() {
			continue
		}
		entry := shardmap.Gateway{ID: s.beat.GatewayID, Name: s.beat.Name, Address: s.beat.Address, Behind: m.Version}
		i := slices.IndexFunc(list, func(g shardmap.Gateway) bool { return c.roster.sessionOf(g) == s })
		if i < 0 {
			i = slices.IndexFunc(list, func(g shardmap.Gateway) bool { return g.ID == entry.ID && !c.roster.sessionOf(g).serving() })
		}
		if i >= 0 {
			if list[i].ID != entry.ID && !list[i].Excused { // Its marks went with its directory.
				c.positionsDue = c.roster.now + quietAfter
			}
			entry.Behind = list[i].Behind
			list[i] = entry
		} else if len(list) < shardmap.MaxGateways {
			list = append(list, entry)
		}
	}
	return list
}

// departure is since when a gateway has been in its present state, and the version of the first map that may say so.
type departure struct {
	gone    bool
	since   time.Duration
	version uint64
}

// seeOff takes a gateway that has stopped, or is gone, towards leaving the list. One that stopped by itself may have
// started again out of control's reach. So its time runs only once it cannot ask half of the nodes without learning that it is gone.
func (c *controller) seeOff(g *shardmap.Gateway) departure {
	state, known := c.leaving[g.ID]
	g.Gone = g.Gone || known && c.roster.now-state.since > shardmap.StandingTime
	if !known || state.gone != g.Gone {
		state = departure{g.Gone, c.roster.now, c.current.Version + 1}
	}
	if g.Gone && g.Stopped && !c.mostNodesHave(state.version) {
		state.since = c.roster.now
	}
	return state
}

// hasLapsed reports whether a gateway has been gone for so long that it has no standing, and would start without.
func (c *controller) hasLapsed(g shardmap.Gateway) bool {
	state := c.leaving[g.ID]
	return g.Gone && state.gone && c.roster.now-state.since > shardmap.StandingTime
}

func takeLastMarks(d *draft, beat *msg.Heartbeat) {
	for i := range d.read().Shards {
		shard := &d.edit().Shards[i]
		for _, mark := range shard.Current(beat.MarksOf(shard.ID)) {
			mark.Saved = shardmap.SavedBatch{} // Every search would carry it.
			shard.Seen, _ = shard.Seen.With(mark)
		}
	}
}

// recordPositions puts the end of every member's log in its shard's Seen, and reports whether it could.
// The map then shows any rollback that the marks of a gateway which has stopped writing would.
func (c *controller) recordPositions(d *draft) bool {
	m := d.read()
	seen := make([]shardmap.Marks, len(m.Shards))
	for i, shard := range m.Shards {
		seen[i] = shard.Seen
		for _, id := range shard.Sources() {
			s := c.roster.nodes[m.Name(id)]
			if s == nil || !s.up {
				return false
			}
			mark := s.beat.MarksOf(shard.ID).Of(id)
			if mark.Epoch != shard.Epoch {
				return false
			}
			seen[i], _ = seen[i].With(mark)
		}
	}
	for i := range seen {
		d.edit().Shards[i].Seen = seen[i]
	}
	return true
}

// removeGateways takes an operator's word that some silent gateways have stopped.
func removeGateways(c *controller, d *draft, request api.AdminRequest) (string, error) {
	if len(request.Names) == 0 {
		return "", badRequest{errors.New("name at least one gateway")}
	}
	list := slices.Clone(d.read().Gateways)
	for _, name := range request.Names {
		var refusal error = badRequest{fmt.Errorf("there is no gateway named %q", name)}
		for i, g := range list { // Several may have one name.
			if g.Name == name && !c.roster.sessionOf(g).serving() {
				list[i].Gone, list[i].Stopped, list[i].Excused, refusal = true, false, true, nil
			} else if g.Name == name && refusal != nil {
				refusal = fmt.Errorf("gateway %s is running; stop it first", name)
			}
		}
		if refusal != nil {
			return "", refusal
		}
	}
	d.edit().Gateways, c.positionsDue = list, c.roster.now+quietAfter
	return diagnose.Subject("gateway", request.Names) + ": removed. An accepted loss stops waiting in a minute. Until then, start no removed gateway where it cannot reach control.", nil
}

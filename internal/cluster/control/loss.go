package control

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const acceptLossOperation = "accept-loss"

func acceptLoss(c *controller, d *draft, request api.AdminRequest) (string, error) {
	doubt := c.newDoubt("an operator accepted that lines may have been lost")
	archived, source := d.read().Settings.HasArchive(), "what the nodes that are up still hold"
	if archived {
		doubt, source = shardmap.Doubt{Until: doubt.Until, Kind: shardmap.DoubtRecovery}, "the archive, and "+source
	}
	// A shard that the planner has just changed may be on its way back.
	changes := slices.DeleteFunc(c.planner.AcceptLoss(c.roster.view(), doubt, c.mayKnowMore(d.base)...), func(s shardmap.Shard) bool {
		return d.read().Shards[s.ID].Epoch != d.base.Shards[s.ID].Epoch
	})
	changes, refusals := c.withoutDisputed(d.read(), changes)
	if len(changes) == 0 && len(refusals) > 0 {
		return "", fmt.Errorf("nothing was changed: %s", strings.Join(refusals, "; "))
	}
	if len(changes) == 0 {
		if effect, err := c.giveUpRecords(d, request.Confirm); effect != "" || err != nil {
			return effect, err
		}
		if effect, err := c.giveUpSegments(d, request.Confirm); effect != "" || err != nil {
			return effect, err
		}
		return "No shard is waiting for that. Nothing was changed. " +
			"A shard waits once its lost nodes have been silent for about 10 s, and the others have opened their replicas.", nil
	}
	var whole, answering, doubted, left []string
	for _, s := range changes {
		if s.Forming {
			doubted = append(doubted, fmt.Sprint(s.ID))
			for _, node := range s.GivenUp {
				left = append(left, d.read().Name(node))
			}
		} else {
			whole = append(whole, fmt.Sprint(s.ID))
		}
		if d.base.Shards[s.ID].Arbitration.Stands() {
			answering = append(answering, fmt.Sprint(s.ID))
		}
	}
	var effects []string
	if len(whole) > 0 {
		effects = append(effects, diagnose.Subject("shard", whole)+" will go on from a replica that holds every saved line")
	}
	if len(answering) > 0 {
		effects = append(effects, diagnose.Subject("shard", answering)+" will no longer answer through an arbiter, so searches are partial until a second node has a whole copy")
	}
	if len(doubted) > 0 {
		effects = append(effects, diagnose.Subject("shard", doubted)+" will start over from "+source+". "+
			"Other lines are lost for good, unless a node returns with them. Every answer stays partial until you run `shardlight admin acknowledge`")
	}
	if len(left) > 0 {
		slices.Sort(left)
		effects = append(effects, diagnose.Subject("node", slices.Compact(left))+" will be left out")
	}
	effects = append(effects, refusals...)
	if !request.Confirm {
		return "", unconfirmed("%s", strings.Join(effects, ". "))
	}
	for _, s := range changes {
		if archived && s.Forming {
			s.RecoverBefore = max(s.LastDoubt().Until, s.RecoverBefore+1)
		}
		d.edit().Shards[s.ID] = s
	}
	if len(doubted) > 0 {
		d.edit().UncheckNodes(d.base.Version + 1)
	}
	return strings.Join(effects, ". ") + ".", nil
}

// withoutDisputed leaves out each shard in which two folders deny each other, and says why. Starting over would merge their lines.
func (c *controller) withoutDisputed(m *shardmap.Map, changes []shardmap.Shard) (_ []shardmap.Shard, refusals []string) {
	for _, s := range m.Shards[:min(len(m.Shards), len(c.roster.reports))] {
		reports, keepers := c.roster.reports[s.ID], s.Keepers()
		at := slices.IndexFunc(keepers, func(node shardmap.NodeID) bool { return reports[node].Denied })
		if at < 0 {
			continue
		}
		changes = slices.DeleteFunc(changes, func(change shardmap.Shard) bool { return change.ID == s.ID })
		refusals = append(refusals, fmt.Sprintf("shard %d cannot start over, since its folder on %s or the one on %s is another cluster's. "+
			"Stop that node, move its shards/%[1]d away, and restart both nodes", s.ID, m.Name(keepers[at]), m.Name(reports[keepers[at]].Awaiting)))
	}
	return changes, refusals
}

// keepLosses remembers the entries of a map whose losses a merge could undo.
func (c *controller) keepLosses(m *shardmap.Map) {
	for _, s := range m.Shards {
		same := func(o shardmap.Shard) bool { return o.ID == s.ID && o.Epoch == s.Epoch && o.Doubted == s.Doubted }
		if s.Doubted != 0 && !slices.ContainsFunc(c.offeredLosses, same) {
			c.offeredLosses = append(c.offeredLosses, s)
		}
	}
}

// rejoinRivals keeps a recovered map from replacing a shard's history with one that may not know of its loss.
func (c *controller) rejoinRivals(m *shardmap.Map) {
	if c.current != nil {
		c.keepLosses(c.current)
		// Where control's own entry stands, so does its doubt. The others' nodes report their lines as they return.
		c.offeredLosses = slices.DeleteFunc(c.offeredLosses, func(s shardmap.Shard) bool {
			return int(s.ID) < len(c.current.Shards) && m.Shards[s.ID].Epoch == c.current.Shards[s.ID].Epoch
		})
	}
	view := placement.View{Map: m, Nodes: make([]placement.Condition, len(m.Nodes)+1), Reports: make([]shardmap.Reports, len(m.Shards))}
	for _, beat := range c.roster.heard(nil) {
		if n := m.NodeNamed(beat.Name); n != nil && n.ID == beat.Node {
			view.Nodes[n.ID].Up = true
		}
	}
	doubt := c.newDoubt("control lost its state, and found nodes that may have missed an accepted loss")
	for _, s := range placement.Rejoin(view, c.offeredLosses, doubt) {
		s.Refilled = doubt.Until
		m.Shards[s.ID] = s
		m.UncheckNodes(m.Version + 1)
	}
}

// checkNodes notes each node whose disk, since the last loss, has turned out to hold nothing that the map overlooks.
func (c *controller) checkNodes(d *draft) {
	if d.base.HasUnnotedLoss() {
		d.edit().UncheckNodes(d.base.Version + 1)
		d.edit().OldLossNoted = true
	}
	m := d.read()
	for _, id := range m.Unchecked() {
		s := c.roster.nodes[m.Name(id)]
		if s == nil || !s.up || s.node != id || s.beat.Followed < m.Node(id).Unchecked {
			continue
		}
		overlooked := func(r shardmap.Report) bool {
			return int(r.Shard) < len(m.Shards) && m.Shards[r.Shard].Overlooks(id, c.roster.reports[r.Shard])
		}
		if !slices.ContainsFunc(s.beat.Reports, overlooked) {
			d.edit().Nodes[id-1].Unchecked = 0
		}
	}
}

// acknowledge makes answers complete again, once the operator has been told what they may lack.
func acknowledge(c *controller, d *draft, request api.AdminRequest) (string, error) {
	now := c.newDoubt("").Until
	var changes []shardmap.Shard
	for _, s := range d.read().Shards {
		if next, ok := s.Acknowledge(now); ok {
			changes = append(changes, next)
		}
	}
	if len(changes) == 0 {
		return c.giveUpRestores(d, request.Confirm)
	}
	account := describeDoubts(d.read(), changes)
	if gap := diagnose.RecoveryGap(d.read(), c.roster.heard(nil)); gap != "" {
		account += gap + "\n"
	}
	if !request.Confirm {
		return "", unconfirmed("%sAcknowledging makes answers complete without those lines", account)
	}
	for _, s := range changes {
		d.edit().Shards[s.ID] = s
	}
	return account + "Acknowledged. Answers are complete again, and those that cover such times carry a hint.", nil
}

// describeDoubts says which shards may lack which lines, in a line of text for each kind of doubt.
func describeDoubts(m *shardmap.Map, shards []shardmap.Shard) string {
	var doubts []shardmap.Doubt
	var away []string
	byDoubt := map[shardmap.Doubt][]string{}
	for _, s := range shards {
		doubt := s.LastDoubt()
		if byDoubt[doubt] == nil {
			doubts = append(doubts, doubt)
		}
		byDoubt[doubt] = append(byDoubt[doubt], fmt.Sprint(s.ID))
		for _, node := range s.GivenUp {
			away = append(away, m.Name(node))
		}
	}
	var text strings.Builder
	for _, doubt := range doubts {
		fmt.Fprintf(&text, "%s may lack lines saved before %s, whatever their timestamps: %s.\n",
			diagnose.Subject("shard", byDoubt[doubt]), time.Unix(0, doubt.Until).UTC().Format(time.RFC3339), doubt.Explain())
	}
	if len(away) > 0 {
		slices.Sort(away)
		fmt.Fprintf(&text, "%s may hold some of them, which are copied back on a return. Make sure that no given-up node is still running "+
			"beyond a cut: two of them can go on saving lines there, which answers here would lack.\n", diagnose.Subject("node", slices.Compact(away)))
	}
	return text.String()
}

// forgetRemoved stops the shards from looking for given-up nodes that have been removed.
func forgetRemoved(m *shardmap.Map) {
	var removed []shardmap.NodeID
	for _, n := range m.Nodes {
		if n.State == shardmap.Removed {
			removed = append(removed, n.ID)
		}
	}
	for i, s := range m.Shards {
		m.Shards[i], _ = s.Forget(removed...)
	}
}

// noteRefills dates each event that may have brought a shard lines with old arrivals. A backup since a time before that must read the whole shard.
func (c *controller) noteRefills(d *draft) {
	if d.base == nil || d.changed == nil {
		return
	}
	for i, before := range d.base.Shards {
		after := &d.changed.Shards[i]
		returned := slices.ContainsFunc(before.GivenUp, func(n shardmap.NodeID) bool { return !slices.Contains(after.GivenUp, n) })
		// After a loss, any node that starts or joins may do so on a disk that has the lost lines.
		restarted := len(after.Doubts) > 0 && !slices.Equal(before.Seen, after.Seen)
		if returned || restarted || after.Acknowledged > before.Acknowledged {
			after.Refilled = c.newDoubt("").Until
		}
	}
}

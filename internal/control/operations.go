package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/diagnose"
	"github.com/shardlight/shardlight/internal/identity"
	"github.com/shardlight/shardlight/internal/placement"
	"github.com/shardlight/shardlight/internal/shardmap"
)

// maxRevoked bounds a list that every delta carries whole.
const maxRevoked = 10_000

const maxTokenIDBytes = 40

func createCluster(c *controller, d *draft, request api.AdminRequest) (string, error) {
	if request.Shards < 0 || request.Shards > MaxShards {
		return "", badRequest{fmt.Errorf("a cluster has 1 to %d shards", MaxShards)}
	}
	if m := d.read(); m != nil {
		if request.Shards != 0 && request.Shards != len(m.Shards) {
			return "", fmt.Errorf("the cluster already exists, with %d shards, and that number cannot change", len(m.Shards))
		}
		return fmt.Sprintf("Cluster %s already exists, with %d shards.", m.Cluster, len(m.Shards)), nil
	}
	if err := c.create(d, request.Shards); err != nil {
		return "", err
	}
	m := d.read()
	return fmt.Sprintf("Created cluster %s, with %d shards on %d nodes.", m.Cluster, len(m.Shards), len(m.Nodes)), nil
}

// withState returns the map's nodes, with the named ones in a new state.
func withState(m *shardmap.Map, names []string, state shardmap.NodeState) ([]shardmap.Node, error) {
	if len(names) == 0 {
		return nil, badRequest{errors.New("name at least one node")}
	}
	nodes := slices.Clone(m.Nodes)
	for _, name := range names {
		n := m.NodeNamed(name)
		if n == nil {
			return nil, badRequest{fmt.Errorf("there is no node named %q", name)}
		}
		nodes[n.ID-1].State = state
	}
	return nodes, nil
}

func drainNodes(_ *controller, d *draft, request api.AdminRequest) (string, error) {
	nodes, err := withState(d.read(), request.Names, shardmap.Draining)
	if err != nil {
		return "", err
	}
	if left := placement.Machines(nodes); left < shardmap.Copies {
		return "", fmt.Errorf("that would leave %d machines for %d replicas; add a node first", left, shardmap.Copies)
	}
	d.edit().Nodes = nodes
	return diagnose.Subject("node", request.Names) + ": draining. `shardlight status` says when that is done.", nil
}

func undrainNodes(_ *controller, d *draft, request api.AdminRequest) (string, error) {
	nodes, err := withState(d.read(), request.Names, shardmap.Active)
	if err != nil {
		return "", err
	}
	d.edit().Nodes = nodes
	return diagnose.Subject("node", request.Names) + ": active again.", nil
}

func removeNodes(c *controller, d *draft, request api.AdminRequest) (string, error) {
	m := d.read()
	nodes, err := withState(m, request.Names, shardmap.Removed)
	if err != nil {
		return "", err
	}
	conditions := c.roster.view().Nodes
	for _, s := range m.Shards {
		for _, id := range s.Keepers() {
			// The old files on a dead machine are not worth keeping its name for.
			givenUp := int(id) < len(conditions) && !conditions[id].Up && slices.Contains(s.Retired, id) && s.Learner != id
			if name := m.Name(id); nodes[id-1].State != m.Node(id).State && !givenUp {
				return "", fmt.Errorf("%s still holds shard %d; run `shardlight admin drain %s`, and wait until it is drained", name, s.ID, name)
			}
		}
	}
	d.edit().Nodes = nodes
	return diagnose.Subject("node", request.Names) + ": removed.", nil
}

func acceptLoss(c *controller, d *draft, request api.AdminRequest) (string, error) {
	doubt := c.newDoubt("an operator accepted that lines may have been lost")
	// A shard that the planner has just changed may be on its way back.
	changes := slices.DeleteFunc(c.planner.AcceptLoss(c.roster.view(), doubt), func(s shardmap.Shard) bool {
		return !d.read().Shards[s.ID].Same(&d.base.Shards[s.ID])
	})
	if len(changes) == 0 {
		return "No shard is waiting for that. Nothing was changed. " +
			"A shard waits once its lost nodes have been silent for about 10 s, and the others have opened their replicas.", nil
	}
	var whole, doubted []string
	for _, s := range changes {
		if s.Forming {
			doubted = append(doubted, fmt.Sprint(s.ID))
		} else {
			whole = append(whole, fmt.Sprint(s.ID))
		}
	}
	var effects []string
	if len(whole) > 0 {
		effects = append(effects, diagnose.Subject("shard", whole)+" will go on from a replica that holds every saved line")
	}
	if len(doubted) > 0 {
		effects = append(effects, fmt.Sprintf("%s will start over from what the nodes that are up still hold: other lines are lost for good, and searches that reach back before %s stay partial",
			diagnose.Subject("shard", doubted), time.Unix(0, doubt.Until).UTC().Format(time.RFC3339)))
	}
	if !request.Confirm {
		return "", unconfirmed("%s", strings.Join(effects, ". "))
	}
	for _, s := range changes {
		d.edit().Shards[s.ID] = s
	}
	return strings.Join(effects, ". ") + ".", nil
}

// recordRestore runs before a restore writes anything.
func recordRestore(c *controller, d *draft, request api.AdminRequest) (string, error) {
	m := d.read()
	if request.Shards != len(m.Shards) {
		return "", fmt.Errorf("the backup needs a cluster created with --shards %d, and this one has %d", request.Shards, len(m.Shards))
	}
	if !request.Confirm {
		return "", unconfirmed("lines saved after the backup may be missing, so after a restore, every search that reaches back before it stays partial")
	}
	doubt := c.newDoubt("restored from a backup, which may lack later lines")
	shards := make([]shardmap.Shard, len(m.Shards))
	for i, s := range m.Shards {
		if s.Leaving != 0 || !s.Forming && !s.Available(c.roster.reports[i]) {
			return "", fmt.Errorf("shard %d is out of service or changing; see `shardlight status`, and try again", i)
		}
		// Those that are proven hold every saved line between them.
		up := slices.DeleteFunc(slices.Clone(s.Members), func(n shardmap.NodeID) bool { return !s.Forming && !c.roster.reports[i][n].Proven })
		shards[i], _ = s.Accept(up, doubt)
	}
	revoked, err := withRevoked(m.Revoked, request.Revoked...)
	if err != nil {
		return "", err
	}
	d.edit().Shards, d.edit().Revoked = shards, revoked
	return "Recorded the restore.", nil
}

// newDoubt takes the later clock, since any may have stamped the lost lines.
func (c *controller) newDoubt(reason string) shardmap.Doubt {
	median, _ := c.roster.medianClock()
	return shardmap.Doubt{Until: max(time.Now().UnixNano(), median), Reason: reason}
}

func unconfirmed(format string, args ...any) error {
	return fmt.Errorf(format+`. To go ahead, add --yes (in the API, "confirm": true)`, args...)
}

// setRetention is the only way in which the horizon jumps.
func setRetention(c *controller, d *draft, request api.AdminRequest) (string, error) {
	retention, err := ParseRetention(request.Retention)
	if err != nil {
		return "", badRequest{err}
	}
	if retention == 0 {
		d.edit().Retention = 0
		return "Lines are now kept for good.", nil
	}
	if m := d.read(); retention != m.Retention {
		present, ok := c.roster.agreedTime()
		if !ok {
			return "", errors.New("too few nodes are up to agree on the time; try again when more are")
		}
		horizon := present - int64(retention)
		if horizon > max(m.Horizon, m.Created) && !request.Confirm {
			return "", unconfirmed("that would at once delete the lines that arrived before %s", time.Unix(0, horizon).UTC().Format(time.RFC3339))
		}
		d.edit().Retention = retention
		moveHorizon(d, horizon)
	}
	return fmt.Sprintf("Lines are now kept for %s after they arrive.", request.Retention), nil
}

func revokeToken(_ *controller, d *draft, request api.AdminRequest) (string, error) {
	revoked, err := withRevoked(d.read().Revoked, request.ID)
	if err != nil {
		return "", err
	}
	d.edit().Revoked = revoked
	return "Revoked " + request.ID + ".", nil
}

func withRevoked(revoked []string, ids ...string) ([]string, error) {
	for _, id := range ids {
		if identity.CheckName("", id) != nil || len(id) > maxTokenIDBytes { // never echoed: it may be the token itself
			return nil, badRequest{errors.New(`"id" must be a token's ID, as "shardlight token list" shows it`)}
		}
	}
	revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(revoked, ids))))
	if len(revoked) > maxRevoked {
		return nil, fmt.Errorf("at most %d tokens can be revoked", maxRevoked)
	}
	return revoked, nil
}

package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const maxTokenIDBytes = 40

// errNoTokenID does not echo what was given, which may be the token itself.
var errNoTokenID = badRequest{errors.New(`"id" must be a token's ID, as "shardlight token list" shows it`)}

func createCluster(c *controller, d *draft, request api.AdminRequest) (string, error) {
	if request.Shards < 0 || request.Shards > MaxShards {
		return "", badRequest{fmt.Errorf("a cluster has 1 to %d shards", MaxShards)}
	}
	if m := d.read(); m != nil {
		if request.Shards != 0 && request.Shards != len(m.Shards) {
			return "", fmt.Errorf("the cluster already exists, with %d shards, which only `shardlight admin shards` can raise", len(m.Shards))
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
			givenUp := int(id) < len(conditions) && !conditions[id].Up && !slices.Contains(s.Sources(), id) && s.Learner != id
			if name := m.Name(id); nodes[id-1].State != m.Node(id).State && !givenUp {
				return "", fmt.Errorf("%s still holds shard %d; run `shardlight admin drain %s`, and wait until it is drained", name, s.ID, name)
			}
		}
	}
	d.edit().Nodes = nodes
	forgetRemoved(d.edit())
	return diagnose.Subject("node", request.Names) + ": removed.", nil
}

// newDoubt takes the latest of the controller's clock, the nodes' upper median and the time that the map
// knows to have passed. Any of them may have stamped the lost lines.
func (c *controller) newDoubt(reason string) shardmap.Doubt {
	until := time.Now().UnixNano()
	if clocks := c.roster.sorted(c.roster.clockOf); len(clocks) > 0 {
		until = max(until, clocks[len(clocks)/2])
	}
	doubt := shardmap.Doubt{Until: until, Reason: reason}
	if m := c.current; m != nil && until < max(m.Present, m.RetentionClock.Counted) {
		passed := max(m.Present, m.RetentionClock.Counted)
		doubt.Until = passed + max(0, until)%int64(time.Second) // The fraction sets two losses apart.
	}
	return doubt
}

func unconfirmed(format string, args ...any) error {
	return fmt.Errorf(format+`. To go ahead, add --yes (in the API, "confirm": true)`, args...)
}

func revokeToken(c *controller, d *draft, request api.AdminRequest) (string, error) {
	if !creds.IsGrantID(request.ID) {
		return "", errNoTokenID
	}
	id := strings.ToLower(request.ID)
	change, err := revocations(id)
	if err == nil {
		err = c.changeSettings(d, false, change...)
	}
	if err != nil {
		return "", err
	}
	return "Any token with the ID or the name " + id + " is now refused. `shardlight token list` shows whether there is one.", nil
}

func revocations(ids ...string) (change []settings.Entry, err error) {
	for _, id := range ids {
		if identity.CheckName("", id) != nil || len(id) > maxTokenIDBytes {
			return nil, errNoTokenID
		}
		change = append(change, settings.Revoked.Put(id, struct{}{}))
	}
	return change, nil
}

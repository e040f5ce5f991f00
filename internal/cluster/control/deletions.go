package control

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var errTooSoon = errors.New("a shard is being repaired, and the last delete was only a moment ago")

var errNoNodes = errors.New("control hears too few nodes")

// administerDelete answers msg.DeleteOperation and msg.AdoptDeleteOperation.
func (c *controller) administerDelete(t ticket, m *msg.Admin) *msg.AdminReply {
	status, err := c.listDeletion(t, m)
	if err != nil {
		return jsonReply(status, api.Error{Error: err.Error()})
	}
	return c.awaitDeletes()
}

// foldDeletes answers msg.FoldDeletesOperation.
func (c *controller) foldDeletes(t ticket, data []byte) *msg.AdminReply {
	volume, err := deletion.Decode(bytes.Clone(data))
	if err == nil {
		err = c.member.deletions.Store(volume)
	}
	fold := func(c *controller, d *draft, _ api.AdminRequest) (string, error) {
		if c.isBehind() {
			return "", errRecovering
		}
		folded := *d.read()
		if err := folded.Fold(volume); err != nil {
			return "", err
		}
		d.edit().Deletions = folded.Deletions
		return "", nil
	}
	if err == nil {
		err = c.perform(&adminCall{name: msg.FoldDeletesOperation, run: fold, ticket: &t})
	}
	if err != nil {
		return jsonReply(http.StatusServiceUnavailable, api.Error{Error: err.Error()})
	}
	return jsonReply(http.StatusOK, api.AdminReply{})
}

// awaitDeletes answers msg.AwaitDeletesOperation.
func (c *controller) awaitDeletes() *msg.AdminReply {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.awaitedByDeletions(); err != nil {
		return jsonReply(http.StatusAccepted, api.Error{Error: err.Error()})
	}
	return jsonReply(http.StatusOK, api.AdminReply{})
}

// listDeletion stores a record, so that it outlives the nodes' disks, and then commits a map that lists it.
// That map's horizon is at least that of any replica whose lines the record lists.
func (c *controller) listDeletion(t ticket, m *msg.Admin) (status int, err error) {
	add := (*shardmap.Map).AddDeletion
	if m.Operation == msg.AdoptDeleteOperation {
		add = (*shardmap.Map).AdoptDeletion
	}
	r, err := deletion.Decode(bytes.Clone(m.Request))
	if err != nil {
		return http.StatusBadRequest, err
	}
	if err := c.member.deletions.Store(r); err != nil {
		return http.StatusServiceUnavailable, err
	}
	list := func(c *controller, d *draft, _ api.AdminRequest) (string, error) {
		// Its search has not seen that restore's lines, and they may arrive anew, too late for its rule.
		if m.RestoresBefore != 0 && d.read().Settings.LastRestore() >= m.RestoresBefore && !d.read().InForce(r.ID()) {
			return "", errors.New("a restore has begun or ended meanwhile; run the delete again")
		}
		return addDeletion(c, d, r, add)
	}
	call := &adminCall{name: m.Operation, run: list, ticket: &t}
	if !c.submit(call) {
		return http.StatusServiceUnavailable, errors.New("the controller changed")
	}
	if errors.Is(call.err, errTooSoon) || errors.Is(call.err, errNoNodes) || errors.Is(call.err, errRecovering) || errors.Is(call.err, errLate) {
		return http.StatusServiceUnavailable, call.err
	}
	if call.err == nil {
		c.member.env.Log.Info("operator request", "operation", call.name, "id", r.ID(), "lines", r.Lines())
	}
	return http.StatusConflict, call.err
}

func addDeletion(c *controller, d *draft, r *deletion.Record, add func(*shardmap.Map, *deletion.Record, int64)) (string, error) {
	m := d.read()
	if m.InForce(r.ID()) {
		return "", nil
	}
	if len(m.Unheard()) > 0 || c.isBehind() {
		return "", errors.New("control has yet to hear from nodes that may know of other deletes; `shardlight status` names them")
	}
	// Gateways would demand the delete of nodes that cannot hear of it.
	if !m.IsQuorum(func(id shardmap.NodeID) bool { s := c.roster.nodes[m.Name(id)]; return s != nil && s.up }) {
		return "", errNoNodes
	}
	if err := m.RoomForDeletion(r); err != nil && !m.HasDeletion(r.ID()) {
		return "", err
	}
	now := time.Now().UnixNano()
	if m.DeletionMustWait(now, c.roster.reports) {
		return "", errTooSoon
	}
	add(d.edit(), r, now)
	return "", nil
}

// giveUpRecords lets the cluster go on without the records that no member has. It returns "" if there are none.
func (c *controller) giveUpRecords(d *draft, confirm bool) (string, error) {
	lost := slices.DeleteFunc(diagnose.LostRecords(c.roster.heard(nil)), func(id deletion.ID) bool {
		return !d.read().InForce(id) || !slices.Contains(c.member.deletions.Lacking(), id)
	})
	// Until every shard serves, no restore has had the chance to supply them.
	unavailable := func(s shardmap.Shard) bool { return !s.Available(c.roster.reports[s.ID]) }
	if len(lost) == 0 || slices.ContainsFunc(d.base.Shards, unavailable) {
		return "", nil
	}
	entries := slices.DeleteFunc(slices.Clone(d.read().Deletions), func(each shardmap.Deletion) bool { return !slices.Contains(lost, each.ID) })
	effect := fmt.Sprintf("The cluster will go on without the records of %d of its deletes. Their lines can come back from an older backup or a sender, "+
		"until you delete them again or restore a backup that was taken after those deletes", shardmap.CountDeletes(entries))
	if !confirm {
		return "", unconfirmed("%s", effect)
	}
	d.edit().SetLost(true, lost...)
	return effect + ".", nil
}

// awaitedByDeletions says why some member might still answer with deleted lines, or is nil if none can.
func (c *controller) awaitedByDeletions() error {
	if c.current == nil || c.offered != nil || c.isBehind() {
		return errRecovering
	}
	count := c.current.DeleteCount()
	if !c.current.DeletionsInForce(count, c.roster.reports) {
		return errors.New("some shard lacks two working replicas")
	}
	if count == 0 {
		return nil
	}
	// A gateway that knows of a delete takes no answer from a replica that does not, and dates new lines after it.
	return c.roster.awaitedBy(func(beat *msg.Heartbeat) bool { return beat.Deletions >= count })
}

// advanceDeletions makes new shards, and those of a recovered map, demand every delete. It also notes which are erased.
func (c *controller) advanceDeletions(d *draft) {
	m := d.read()
	if m == nil || len(m.Deletions) == 0 || c.isBehind() {
		return
	}
	if !m.DeletionsFenced() {
		d.edit().FenceDeletions()
	}
	if !slices.ContainsFunc(m.Deletions, func(each shardmap.Deletion) bool { return !each.Erased }) {
		return
	}
	count := m.DeleteCount()
	for _, n := range m.Nodes {
		s := c.roster.nodes[n.Name]
		if n.State != shardmap.Removed && (s == nil || !s.up || s.beat.Erased < count) {
			return
		}
	}
	erased := slices.Clone(m.Deletions)
	for i := range erased {
		erased[i].Erased = true
	}
	d.edit().Deletions = erased
	c.member.env.Log.Info("deleted lines have left every disk", "deletes", count)
}

package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A change of settings is in force once etcd has it. It is confirmed to the operator only once most of the
// nodes that hold replicas have saved it, and have shown by their sums that they know of nothing else.
//
// So a confirmed change outlives control's disks. And any two such majorities share a node, so a control
// that has missed one confirmed change cannot confirm another before it has caught up, whatever its clock says.

const (
	// confirmPatience is well within a gateway's wait for the reply.
	confirmPatience = 6 * time.Second
	confirmInterval = 10 * time.Millisecond
)

var errCaughtUp = errors.New("control was behind the other members, and has caught up; check `shardlight admin settings`, and repeat the request")

// changeSettings sets entries as an operator asks. confirm is as in api.AdminRequest.
func (c *controller) changeSettings(d *draft, confirm bool, change ...settings.Entry) error {
	next, err := d.read().Settings.Change(c.changeTime(), change...)
	if err != nil {
		return badRequest{err}
	}
	return c.putSettings(d, next, confirm)
}

// changeTime dates a revision. A clock that is behind would let the change lose to an earlier one that was never confirmed.
func (c *controller) changeTime() int64 {
	median, _ := c.roster.medianClock()
	return max(time.Now().UnixNano(), median)
}

// putSettings is the one way in which settings change, so that every command has the same safeguards.
func (c *controller) putSettings(d *draft, next settings.Set, confirm bool) error {
	if d.ticket != nil {
		if err := d.ticket.mayChange(d.read().Settings, next); err != nil {
			return err
		}
	}
	if err := shardmap.RefuseEarlyChanges(d.read().ClusterVersion, d.read().Settings, next); err != nil {
		return err
	}
	for _, changed := range next.Since(d.read().Settings.Latest()).EachDataset {
		if changed.Retention != 0 && !confirm && !c.knowsConfirmed() {
			return errNoQuorum // It could outrank a longer retention.
		}
	}
	expiring, err := c.expiryBy(d, next)
	if err != nil {
		return err
	}
	if expiring != nil && !confirm {
		return expiring
	}
	next = d.read().WithPreludes(next, c.changeTime())
	next = withRemovals(next, d.read(), c.changeTime()).WithoutOrphanedRestores(c.changeTime())
	if !next.Equal(d.read().Settings) {
		c.claimEra(d)
	}
	d.edit().Settings, d.stated = next, true
	if !next.HasArchive() {
		d.edit().EndRecoveries()
	}
	if expiring != nil {
		c.expireNow(d, expiring)
	}
	return nil
}

// withRemovals records those that only a horizon shows, before their names are used again.
func withRemovals(next settings.Set, m *shardmap.Map, now int64) settings.Set {
	for name, before := range m.Removals() {
		recorded, _ := settings.Removals.Get(next, name)
		if _, isUsed := settings.Datasets.Get(next, name); isUsed && recorded < before {
			next = next.With(now, settings.Removals.Put(name, before))
		}
	}
	return next
}

// awaitConfirmation waits for the members to take the settings of the map of that version.
func (c *controller) awaitConfirmation(version uint64) error {
	awaited := confirmation{version: version}
	for deadline := time.Now().Add(confirmPatience); ; {
		c.mu.Lock()
		err := awaited.check(c)
		c.mu.Unlock()
		if err == nil || errors.Is(err, errCaughtUp) || !awaited.saved && time.Now().After(deadline) || !sleep.For(c.member.ctx, confirmInterval) {
			return err
		}
		select {
		case <-c.done:
			return err
		default:
		}
	}
}

// confirmation is a change on its way to being both durable, and in force at every gateway.
type confirmation struct {
	version uint64
	// saved says that the nodes have it, since savedAt. No lease on an earlier map has been given since then.
	saved   bool
	savedAt time.Duration
}

func (w *confirmation) check(c *controller) error {
	if err := c.confirm(w.version); err != nil {
		w.saved = false
		return err
	}
	if !w.saved {
		w.saved, w.savedAt = true, c.roster.now
	}
	err := c.roster.awaitedBy(func(beat *msg.Heartbeat) bool { return c.known[beat.CommonSum] >= w.version })
	if err == nil || c.roster.now-w.savedAt > leadTime+leaseEnd {
		return nil
	}
	return fmt.Errorf("the change is in force, but is not confirmed, since %w. It is safe to repeat the request", err)
}

// confirm returns nil if the settings of the map of that version can no longer be lost or outranked.
func (c *controller) confirm(version uint64) error {
	if c.recoveredVersion > version {
		return errCaughtUp
	}
	err := c.savedByMost(max(version, c.era.openedIn))
	if err == nil && c.era.pending() {
		return errors.New("the change is in force, but is not confirmed yet. It is safe to repeat the request")
	}
	return err
}

// savedByMost returns nil if most nodes have saved the map of that version or a later one, and know of nothing else.
func (c *controller) savedByMost(version uint64) error {
	holds := map[shardmap.NodeID]bool{}
	for _, s := range c.current.Shards {
		for _, id := range s.Sources() {
			holds[id] = true
		}
	}
	saved := func(id shardmap.NodeID) bool {
		s := c.roster.nodes[c.current.Name(id)]
		return s != nil && c.known[s.beat.SavedSum] >= version
	}
	var lacking []string
	for id := range holds {
		if !saved(id) {
			lacking = append(lacking, c.current.Name(id))
		}
	}
	if 2*len(lacking) >= len(holds) || !c.current.IsQuorum(saved) {
		slices.Sort(lacking)
		return fmt.Errorf("the change is in force, but is not confirmed until most nodes have saved it, and a loss of control's disks could undo it. "+
			"%s: down, or unable to write. It is safe to repeat the request", diagnose.Subject("node", lacking))
	}
	if c.offered != nil {
		return errRecovering
	}
	return nil
}

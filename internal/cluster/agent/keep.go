package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// MapFile is the name of the saved map in a member's directory.
const MapFile = "map"

const (
	keepInterval = 5 * time.Second
	// A node saves changes to other nodes' shards only this often: all of a
	// large cluster would otherwise write the whole map at each step of a repair.
	lazySaveInterval = time.Minute
)

type diskSpace struct {
	used, total, stored, unconverted uint64
	sizes                            []msg.ReplicaSize
	holdings                         []msg.Holding
}

// load reads the member's identity and map from its directory.
func (a *Agent) load() error {
	c := &a.config
	id, err := identity.Load(c.Dir, a.role())
	if err != nil {
		return err
	}
	if id.Node != 0 && id.Name != c.Name {
		return fmt.Errorf("%s belongs to node %s, not %s; start it with --name %s", c.Dir, id.Name, c.Name, id.Name)
	}
	a.identity.Store(&id)
	if a.isGateway() {
		a.loadStanding()
	}
	a.disk.Store(&diskSpace{})

	data, err := os.ReadFile(filepath.Join(c.Dir, MapFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if vfs.IsUnreadable(err) {
		data = nil // which is as damaged as any
	} else if err != nil {
		return err
	}
	m, err := shardmap.Decode(data)
	if errors.Is(err, shardmap.ErrDamagedMap) {
		c.Log.Warn("the saved shard map is damaged; fetching it again")
		return nil
	} else if err != nil {
		return err
	}
	if a.admit(m) {
		a.received.Store(m)
		a.current.Store(a.usable())
		a.published.Store(a.usable())
		a.savedSum.Store(m.CommonSum())
		a.grants.ends = time.Now().Add(msg.LeaseTime) // The last run may have given some.
	}
	return nil
}

// usable returns the newest map, or nil while that is below the floor. The member then only offers it
// to control, and leaves its directory as it is, so that the release which wrote it can still come back.
func (a *Agent) usable() *shardmap.Map {
	if m := a.received.Load(); !m.IsBelowFloor() {
		return m
	}
	return nil
}

// admit reports whether the member has a place in m. The first such map
// settles the member's identity.
func (a *Agent) admit(m *shardmap.Map) bool {
	id := *a.identity.Load()
	if id.Cluster != "" && id.Cluster != m.Cluster {
		return false
	}
	found := identity.Identity{Role: a.role(), Cluster: m.Cluster, Name: a.config.Name}
	if !a.isGateway() {
		n := m.NodeNamed(a.config.Name)
		// A newcomer may only take a name once control has given it that address.
		if n == nil || id.Node != 0 && id.Node != n.ID || id.Node == 0 && n.Address != a.config.Address {
			return false
		}
		found.Node = n.ID
	}
	a.identity.Store(&found)
	return true
}

// receive takes an encoded shardmap.Delta, from control or from a node. It never blocks for the disk.
func (a *Agent) receive(encoded []byte, fromControl bool) error {
	var delta shardmap.Delta
	if err := pb.Decode(encoded, &delta); err != nil {
		return err
	}
	a.receiving.Lock()
	defer a.receiving.Unlock()
	old := a.received.Load()
	if delta.Changed.Version <= versionOf(old) {
		return nil
	}
	m, err := delta.Apply(old)
	if err != nil || !a.admit(m) {
		return err
	}
	if err := m.ClusterVersion.SupportedBy(shardmap.SupportedClusterVersion); err != nil {
		a.exitf("%v", err)
		return err
	}
	if old != nil && !fromControl && m.MayUndo(old) {
		return nil // Only control can join two histories.
	}
	if old != nil && delta.Base == 0 {
		// If control has lost its state, this member may be the only one left
		// that knows of an epoch.
		m = shardmap.Merge(m, old)
	}
	a.stopwatch.received(m)
	a.received.Store(m)
	signal(a.arrived)
	return nil
}

// publishAtOnce publishes a gateway's maps, and then passes them on to be saved. A gateway
// serves on while its disk hangs, so it must not wait for that to learn of a move or a revocation.
func (a *Agent) publishAtOnce(published chan struct{}) {
	for {
		select {
		case <-a.ctx.Done():
			return
		case <-a.arrived:
			if m := a.usable(); m != a.Current() {
				a.publish(m)
			}
			signal(published)
		}
	}
}

// keep saves the maps received, and publishes a node's. It is the only part of the agent
// that touches the disk, so a slow disk never holds up a heartbeat.
func (a *Agent) keep() {
	saved, savedAt, arrived := a.Current(), time.Now(), a.arrived
	if a.isGateway() {
		arrived = make(chan struct{}, 1)
		a.wg.Go(func() { a.publishAtOnce(arrived) })
	}
	savedIdentity, _ := identity.Load(a.config.Dir, a.role()) // load has reported any error
	failing := false
	save := func(m *shardmap.Map) {
		var err error
		if id := *a.identity.Load(); id != savedIdentity {
			if err = id.Save(a.config.Dir); err == nil {
				savedIdentity = id
			}
		}
		if err = errors.Join(err, vfs.ReplaceFile(vfs.OS, filepath.Join(a.config.Dir, MapFile), m.Encode())); err == nil {
			saved, savedAt = m, time.Now()
			a.savedSum.Store(m.CommonSum())
		} else if !failing {
			a.config.Log.Error("cannot save the shard map", "error", err)
		}
		failing = err != nil
	}

	ticker := time.NewTicker(keepInterval)
	defer ticker.Stop()
	standingSaved := a.saveStanding(time.Time{})
	for a.measureDisk(); a.ctx.Err() == nil; {
		a.counted() // no heartbeat does, while control is down
		select {
		case <-a.ctx.Done():
		case <-arrived:
		case <-ticker.C:
			a.measureDisk()
		}
		m := a.usable()
		if saved == nil && m != nil {
			if err := identity.ShutOutEarlierPrograms(a.config.Dir, a.role()); err != nil {
				a.exitf("%v", err)
				return
			}
		}
		if m != saved && !a.isGateway() && a.concerns(saved, m) {
			save(m) // first, so that a node never forgets a map that it acted on
		}
		if m != a.Current() && !a.isGateway() && a.ctx.Err() == nil {
			a.publish(m)
		}
		if m != saved && (a.isGateway() || a.ctx.Err() != nil || time.Since(savedAt) > lazySaveInterval) {
			save(m)
		}
		standingSaved = a.saveStanding(standingSaved)
	}
}

// concerns reports whether the change from old to m touches this node's
// shards, its peers, or what is common to every member.
func (a *Agent) concerns(old, m *shardmap.Map) bool {
	if old == nil || old.CommonSum() != m.CommonSum() || !old.SameGateways(m) || len(old.Shards) != len(m.Shards) {
		return true
	}
	self := a.identity.Load().Node
	for i := range m.Shards {
		before, after := &old.Shards[i], &m.Shards[i]
		if after.Arbitration.Dismissed && after.Arbitration != before.Arbitration {
			return true // After a restart, it must give no gateway a lease on a map without that.
		}
		if !before.Involves(self) && !after.Involves(self) {
			continue
		}
		if !before.Same(after) {
			return true
		}
		for _, peer := range after.Involved() {
			if old.Node(peer).Address != m.Node(peer).Address {
				return true
			}
		}
	}
	return false
}

// measureDisk leaves out the blocks reserved for root, as df does.
func (a *Agent) measureDisk() {
	var stat syscall.Statfs_t
	if syscall.Statfs(a.config.Dir, &stat) == nil {
		used := (stat.Blocks - stat.Bfree) * uint64(stat.Bsize)
		disk := &diskSpace{used: used, total: used + stat.Bavail*uint64(stat.Bsize)}
		if a.config.Stored != nil {
			disk.sizes, disk.unconverted = a.config.Stored()
		}
		if a.config.Holdings != nil {
			disk.holdings = a.config.Holdings()
		}
		for _, size := range disk.sizes {
			disk.stored += size.Bytes
		}
		a.disk.Store(disk)
	}
}

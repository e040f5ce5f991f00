package sim

import (
	"context"
	"slices"

	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

const ourCluster, theirCluster = "ours", "theirs"

func init() {
	faults = append(faults,
		fault{"reuse an address", true, (*world).reuseAddress},
		fault{"misplace folders", true, (*world).misplaceFolders},
		fault{"rotate the addresses", false, (*world).rotateAddresses},
		fault{"share a machine", false, (*world).shareMachine},
	)
	rarePaths = append(rarePaths, "another node answers at an address", "another cluster answers at an address",
		"two folders are swapped", "another cluster's folder is put in")
}

// whereabouts is what can be wrong about where a node is.
type whereabouts struct {
	usurper *occupant // unless nil, answers at the node's address
	machine string    // unless empty, another node's machine that it runs on
}

// occupant is whoever answers at an address.
type occupant struct {
	*site
	wire.Identity
}

func (n *node) occupant() *occupant {
	return &occupant{&n.site, wire.Identity{Cluster: ourCluster, Node: n.id}}
}

// answerer returns the site that a link reaches now, or nil if the greeting shows it to be the wrong one.
func (w *world) answerer(l *link) *site {
	i := slices.IndexFunc(w.nodes, func(n *node) bool { return &n.site == l.to })
	if first := w.firstProcessAt(l); first != nil {
		return &first.site
	}
	if i < 0 || w.nodes[i].usurper == nil {
		return l.to
	}
	wanted, found := w.nodes[i].occupant(), w.nodes[i].usurper
	w.tookIf(found.Cluster == ourCluster, "another node answers at an address")
	w.tookIf(found.Cluster != ourCluster, "another cluster answers at an address")
	if (wire.Target{Identity: wanted.Identity}).Check(found.Identity) != nil {
		return nil
	}
	return found.site
}

// usurp has another answer at n's address. Connections that are made meanwhile outlast the fault.
func (w *world) usurp(n *node, by *occupant) (end func()) {
	n.usurper = by
	for _, e := range w.ends {
		if e.link != nil && e.link.to == &n.site {
			e.owner.after(0, e.close)
		}
	}
	return func() { n.usurper = nil }
}

func (w *world) reuseAddress(n *node) func() {
	if w.oneIn(2) {
		return w.usurp(n, pick(w, w.nodes).occupant())
	}
	// The stranger has n's ID in its own cluster. It keeps a connection alive, and has nothing of ours to say.
	stranger := &site{name: "stranger", index: n.index}
	stranger.launch(w).accept = func(_ wire.Lane, e *end) { e.onMessage = func(uint64, msg.Message) {} }
	return w.usurp(n, &occupant{stranger, wire.Identity{Cluster: theirCluster, Node: n.id}})
}

func (w *world) rotateAddresses(*node) func() {
	var ends []func()
	for i, n := range w.nodes {
		ends = append(ends, w.usurp(n, w.nodes[(i+1)%len(w.nodes)].occupant()))
	}
	return all(ends)
}

func all(ends []func()) func() {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// shareMachine moves a node to another's machine. Control may not hear of it.
func (w *world) shareMachine(n *node) func() {
	heard := w.oneIn(2)
	move := func(machine string) {
		n.machine = machine
		if heard {
			w.control.edit(func(m *shardmap.Map) { m.Nodes[n.id-1].Machine = machine })
		}
	}
	move(pick(w, w.nodes).name)
	return func() { move(n.name) }
}

// stamped returns reply, with the node's machine filled into each confirmation.
func (r *nodeRun) stamped(reply func(msg.Message)) func(msg.Message) {
	return func(m msg.Message) {
		if confirm, ok := m.(*msg.Confirm); ok {
			confirm.Machine = msg.MachineNamed(r.node.name)
			if r.node.machine != "" {
				confirm.Machine = msg.MachineNamed(r.node.machine)
			}
		}
		reply(m)
	}
}

// checkMachines requires the flight that has just been acknowledged to have been confirmed by two machines.
func (r *gatewayRun) checkMachines() {
	confirms := r.w.confirms[flightID{r.process, r.heard}]
	if !slices.ContainsFunc(confirms, func(c *msg.Confirm) bool { return c.Machine != confirms[0].Machine }) {
		r.w.failf("promise 1: %s acknowledged a request that one machine alone had confirmed", r.site.name)
	}
}

// claim follows package node: it sorts the folders once, and checks a replica's before it is opened.
func (r *nodeRun) claim(shard line.ShardID) error {
	if !r.sorted {
		folders := identity.Folders{FS: r.node.files, Dir: "shards", Root: "shards", Record: r.stores.PeekState, Log: r.w.logger(r.site.name)}
		if err := folders.Sort(context.Background(), r.layout, r.node.id); err != nil {
			return err
		}
		r.sorted = true
	}
	return identity.Replica{Cluster: ourCluster, Shard: shard, Node: r.node.id}.Claim(r.node.files, shardDir(shard))
}

// misplaceFolders restarts a node with two of its folders swapped, or with another cluster's in place of one.
func (w *world) misplaceFolders(n *node) func() {
	if !n.running() {
		return nil
	}
	w.kill(n)
	return func() {
		w.kill(n)
		var present []line.ShardID
		for _, s := range w.control.layout.Shards {
			if _, err := n.files.List(shardDir(s.ID)); err == nil {
				present = append(present, s.ID)
			}
		}
		if len(present) > 0 && !n.destroyed && w.mayHurt(n) {
			w.misplace(n, pick(w, present), pick(w, present))
		}
		w.startNode(n)
	}
}

func (w *world) misplace(n *node, a, b line.ShardID) {
	n.files = n.files.Clone() // with no hook
	n.files.SetCapacity(diskBytes)
	check := func(err error) {
		if err != nil {
			panic(err)
		}
	}
	if a != b {
		check(n.files.Rename(shardDir(a), "spare"))
		check(n.files.Rename(shardDir(b), shardDir(a)))
		check(n.files.Rename("spare", shardDir(b)))
		w.noteHurt(n, "two folders are swapped")
		return
	}
	check(n.files.RemoveAll(shardDir(a)))
	check(identity.Replica{Cluster: theirCluster, Shard: a, Node: n.id}.Claim(n.files, shardDir(a)))
	theirs, err := store.NewShared(store.SharedConfig{FS: n.files, Manual: true}).Open(shardDir(a), nil)
	check(err)
	records := []line.Record{{Time: w.wall(&w.control.site), Message: "alpha bravo charlie from another cluster"}}
	for batch := range ingest.Batches(ingest.Request{Records: records}, line.BatchID{0: 0xff}) {
		batch.Home, batch.Arrival = a, records[0].Time
		_, _, err = theirs.Append(batch)
		check(err)
	}
	_, err = theirs.Sync()
	check(err)
	check(theirs.Close())
	w.noteHurt(n, "another cluster's folder is put in")
}

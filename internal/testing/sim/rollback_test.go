package sim

import (
	"encoding/binary"
	"flag"
	"reflect"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

var alwaysRollBack = flag.Bool("rollbacks", false, "give every history the rollback weather")

// relapse records a rollback that goes beyond what a proof alone makes good.
type relapse struct {
	// requests is how many had been made by then. Any of those may be gone from shards,
	// which are those that every rolled-back node held.
	requests int
	shards   map[line.ShardID]bool
	// witnesses hold evidence of it. Their complete answers must still be right.
	witnesses map[witness]bool
}

// witness is a run of a gateway, or else the disk that its later runs load.
type witness struct {
	gateway *gatewayRun
	disk    *gatewayDisk
	shard   line.ShardID
}

func (w *world) atRisk(a ack) bool {
	return w.relapsed != nil && w.relapsed.shards[a.shard] && slices.Contains(w.requests[:w.relapsed.requests], a.request)
}

// lostUnseen reports whether a rollback may have taken a batch, with no evidence at the gateway.
func (w *world) lostUnseen(g *gatewayRun, a ack) bool {
	return w.atRisk(a) && !w.relapsed.witnesses[witness{gateway: g, shard: a.shard}] &&
		!w.relapsed.witnesses[witness{disk: g.gateway.disk, shard: a.shard}]
}

// snapshot is a node's disk at one moment, and the state of each replica that was proven then.
type snapshot struct {
	node *node
	image
	proven map[line.ShardID]shardmap.Mark
	// alone has those that had caught up in a term.
	alone map[line.ShardID]bool
}

func (w *world) takeSnapshot(n *node) snapshot {
	s := snapshot{n, image{n.files.Clone(), n.savedMap}, map[line.ShardID]shardmap.Mark{}, map[line.ShardID]bool{}}
	for _, d := range n.run.replicas.All() {
		if r := d.Report(); r.Proven && n.running() {
			s.proven[d.Shard] = shardmap.Mark{Incarnation: r.Incarnation, Epoch: d.Core.Shard().Epoch, Pos: d.Store.End()}
			s.alone[d.Shard] = r.Cleared && r.Synced
		}
	}
	return s
}

// shownBy reports whether some marks show a later state of the shard than the snapshot's.
func (s snapshot) shownBy(marks shardmap.Marks, shard line.ShardID) bool {
	then, proven := s.proven[shard]
	now := marks.Of(s.node.id)
	return proven && now.Incarnation >= then.Incarnation && (now.Incarnation > then.Incarnation || now.Epoch > then.Epoch || now.Pos > then.Pos)
}

func (s snapshot) putBack() {
	s.node.image = image{s.files.Clone(), s.savedMap}
	s.node.files.SetCapacity(diskBytes)
}

// relapse keeps one of a shard's members away while the other two save lines, and
// then takes those lines from them in one of three ways.
func (w *world) relapse() {
	members := slices.Clone(pick(w, w.control.layout.Shards).Members)
	if len(members) < shardmap.Copies || w.healing {
		return
	}
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	a, b, away := w.nodes[members[0]-1], w.nodes[members[1]-1], w.nodes[members[2]-1]
	first, second := w.takeSnapshot(a), w.takeSnapshot(b)
	absence := 200*time.Millisecond + w.upTo(8*time.Second)
	forgetful := !w.oneIn(4)
	if resume := away.pause(); resume != nil {
		w.endAfter(absence, func() {
			if forgetful {
				w.dropConnections(away)
			}
			resume()
		})
	}
	w.after(absence, func() {
		if w.healing {
			return
		}
		switch w.rand.IntN(3) {
		case 0:
			w.rollBackTwo(first, second)
		case 1:
			w.revertMemory(first, b)
		default:
			w.halveAndEmpty(a, b)
		}
	})
}

// dropConnections loses what waits for a paused node, which would make it a witness.
func (w *world) dropConnections(n *node) {
	for _, e := range w.ends {
		if e.owner == n.process {
			e.inbox = nil
			e.close()
		}
	}
}

func (w *world) rollBackTwo(first, second snapshot) {
	w.took("two disks are rolled back")
	if w.oneIn(2) {
		w.restartGateways()
	}
	w.noteRelapse([]*node{first.node, second.node}, func(g *gatewayRun, shard line.ShardID) bool {
		both := func(marks shardmap.Marks) bool { return first.shownBy(marks, shard) && second.shownBy(marks, shard) }
		known := shardIn(g.layout, shard)
		known.ID = shard
		return both(g.router.Saved.Of(shard)) || both(g.router.Saved.WithEnded(&known)) || both(known.Seen) || pairedSince(known, first, second)
	})
	w.noteStoredEvidence(first, second)
	for _, s := range []snapshot{first, second} {
		w.cutPower(s.node)
		s.putBack()
		w.after(w.upTo(time.Second), func() { w.startNode(s.node) })
	}
}

// pairedSince reports whether a shard has shrunk to the snapshots' two nodes since they
// were taken. Control commits that only once both have reported a later epoch.
func pairedSince(shard shardmap.Shard, snapshots ...snapshot) bool {
	return shard.Settled() && len(shard.Members) == 2 && !slices.ContainsFunc(snapshots, func(s snapshot) bool {
		then, proven := s.proven[shard.ID]
		return !proven || !shard.IsMember(s.node.id) || shard.Epoch < then.Epoch+2
	})
}

// revertMemory puts a node back with its memory, on a machine that shows no sign of it.
func (w *world) revertMemory(s snapshot, other *node) {
	w.took("a node is put back with its memory")
	w.noteRelapse([]*node{s.node}, func(g *gatewayRun, shard line.ShardID) bool {
		return s.shownBy(g.router.Saved.Of(shard), shard) || s.shownBy(shardIn(g.layout, shard).Seen, shard)
	})
	w.noteStoredEvidence(s)
	if resume := other.pause(); resume != nil {
		w.endAfter(w.upTo(4*time.Second), resume)
	}
	w.cutPower(s.node)
	s.putBack()
	w.startNode(s.node)
	s.node.run.reverted = s
}

// resumeAsBefore turns a replica that has just started into the run that its disk
// last held, still proven. Go cannot copy a running process, so it sets the fields.
func resumeAsBefore(r *replica.Replica, before shardmap.Mark, alone bool) {
	field := func(name string) reflect.Value {
		f := reflect.ValueOf(r).Elem().FieldByName(name)
		return reflect.NewAt(f.Type(), unsafe.Pointer(f.UnsafeAddr())).Elem()
	}
	chain := field("chain")
	if n := chain.Len(); n < 2 || chain.Index(n-2).Field(0).Uint() != before.Incarnation || field("lost").Bool() {
		return
	}
	chain.SetLen(chain.Len() - 1)
	field("proven").SetBool(true)
	if alone {
		field("caughtUpAs").SetUint(before.Incarnation)
		field("cleared").SetBool(true)
	}
	field("edits").SetUint(field("edits").Uint() + 1)
}

// halveAndEmpty cuts one node's logs short, and empties another's disk. Each disk is its own evidence.
func (w *world) halveAndEmpty(halved, emptied *node) {
	w.took("a log is halved beside an empty disk")
	w.beyondLimits, w.twoLacked = true, true
	w.restartGateways()
	w.kill(halved)
	w.cutPower(emptied)
	emptied.image = image{files: vfs.NewMem()}
	halved.files = halved.files.Clone()
	halved.files.SetCapacity(diskBytes)
	for _, path := range halved.files.Paths() {
		if data, err := vfs.ReadFile(halved.files, path); err == nil && strings.HasSuffix(path, "/log") {
			w.halveLog(halved.files, path, data)
		}
	}
	w.after(w.upTo(time.Second), func() { w.startNode(halved) })
	w.after(w.upTo(time.Second), func() { w.startNode(emptied) })
}

// halveLog takes up to half of a log's synced bytes.
func (w *world) halveLog(files *vfs.Mem, path string, data []byte) {
	const markAt, alignment = 16, 8
	synced := int(binary.LittleEndian.Uint64(data[markAt:]))
	length := max(0, min(synced, len(data))-alignment-w.rand.IntN(1+synced>>(1+w.rand.IntN(4))))
	file, err := files.Create(path)
	if err == nil {
		_, err = file.WriteAt(data[:length], 0)
	}
	if err != nil || file.Sync() != nil || files.SyncDir(strings.TrimSuffix(path, "/log")) != nil {
		w.failf("cannot halve %s: %v", path, err)
	}
}

// restartGateways makes them forget the marks that they have not stored.
func (w *world) restartGateways() {
	for _, g := range w.gateways {
		if g.running() {
			g.die(true)
			g.run.close()
			w.startGateway(g)
		}
	}
}

func (w *world) noteRelapse(rolledBack []*node, holdsEvidence func(*gatewayRun, line.ShardID) bool) {
	w.tracef("RELAPSE")
	w.beyondLimits, w.twoLacked = true, true
	w.relapsed = &relapse{requests: len(w.requests), shards: map[line.ShardID]bool{}, witnesses: map[witness]bool{}}
	for _, s := range w.control.layout.Shards {
		w.relapsed.shards[s.ID] = !slices.ContainsFunc(rolledBack, func(n *node) bool { return !s.Holds(n.id) })
	}
	for _, g := range w.gateways {
		for _, s := range w.control.layout.Shards {
			if g.running() && g.run.layout != nil && holdsEvidence(g.run, s.ID) {
				w.took("a gateway has evidence of a rollback")
				w.relapsed.witnesses[witness{gateway: g.run, shard: s.ID}] = true
			}
		}
	}
}

package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Every other fault ends by itself, so a cluster that only waited would pass. Those
// that endure starts go on until the cluster has got around them.

func init() {
	faults = append(faults,
		fault{"crawling disk", true, func(_ *world, n *node) func() { return raise(&n.crawling) }},
		fault{"fill two disks", false, func(w *world, n *node) func() {
			return all([]func(){w.fill(n, 16<<10), w.fill(pick(w, w.nodes), 16<<10)})
		}},
	)
	rarePaths = append(rarePaths, "a slow node is replaced", "a slow node is kept", "a crash loop is replaced",
		"one of two full disks is freed", "empty nodes take over from full ones", "an empty node returns during a copy")
}

// care is what a run of package node keeps about its disk.
type care struct {
	pace   vfs.SyncPace
	sorted bool // its folders
}

func (n *node) ballast(bytes int64) vfs.Ballast {
	return vfs.Ballast{FS: n.files, Dir: "ballast", Bytes: bytes}
}

// tendDisk starts the probes of a slow disk, and returns the file system for the stores.
func (r *nodeRun) tendDisk() vfs.FS {
	r.every(time.Second, func() {
		if r.pace.WantsProbe() {
			r.syncTime()
		}
	})
	files := r.node.ballast(0).For(store.IsLog)
	if r.w.plan.noHeadroom {
		return unreserving{files}
	}
	return files
}

// unreserving is a file system that cannot allocate room ahead of a file's end.
type unreserving struct{ vfs.FS }

type unreservingFile struct{ vfs.File }

func (u unreserving) Create(path string) (vfs.File, error) {
	f, err := u.FS.Create(path)
	return unreservingFile{f}, err
}

func (unreservingFile) Reserve(int64, int64) error { return errors.ErrUnsupported }

// syncTime draws how much longer than other operations an fsync takes, and lets the node see that.
func (r *nodeRun) syncTime() (took time.Duration) {
	if r.node.crawling > 0 {
		took = r.w.between(400*time.Millisecond, time.Second)
	}
	r.pace.Note(epoch.Add(r.w.now), took)
	return took
}

// describeDisk adds what a heartbeat says of the node's disk.
func (n *node) describeDisk(c *placement.Condition) {
	space, _ := n.files.Space("") // never fails in memory
	c.Slow, c.Unfit = n.run.pace.Slow(), space.FreeBytes < space.TotalBytes/20
}

// fill takes the last byte of a disk that has had time to lay down its ballast.
func (w *world) fill(n *node, ballastBytes int64) (free func()) {
	if n.running() && n.fuse == 0 {
		_ = n.ballast(ballastBytes).Fill() // a failing disk goes without
	}
	space, _ := n.files.Space("")
	n.files.SetCapacity(space.TotalBytes - space.FreeBytes)
	return func() { n.files.SetCapacity(diskBytes) }
}

// checkCopyKept requires that no learner makes way for a node that control knows to be empty.
func (w *world) checkCopyKept(before, after shardmap.Shard) {
	displaced := before.Learner != 0 && after.Learner != before.Learner && slices.Contains(before.Retired, after.Learner)
	if displaced && w.control.view().Reports[after.ID][after.Learner].Lost {
		w.failf("recovery: shard %d threw away a copy for a node that has lost its own", after.ID)
	}
}

// ordeal is one lasting fault, on one shard of a healthy cluster.
type ordeal struct {
	*world
	id      line.ShardID
	a, b    *node // two of the shard's members
	spare   bool  // another node could take a replica
	ongoing bool
}

// endure gives some of the recovered clusters a fault that does not end by itself.
func (w *world) endure() {
	if w.stopped || w.plan.weather != fair && w.plan.weather != storm || !w.oneIn(3) {
		return
	}
	w.servingSince = never
	w.control.die(true) // its successor holds no grudge against any node
	w.startControl()
	w.run(time.Second)
	w.awaitHealthy("an election")

	s := pick(w, w.control.layout.Shards)
	order := w.rand.Perm(len(s.Members))
	o := &ordeal{world: w, id: s.ID, a: w.nodes[s.Members[order[0]]-1], b: w.nodes[s.Members[order[1]]-1], ongoing: true}
	o.spare = slices.ContainsFunc(w.control.layout.Nodes, o.isSpare)
	o.keepSending()
	twoFull := func() { o.twoFull(w.upTo(16*time.Second), !o.spare || w.oneIn(2)) }
	pick(w, []func(){o.slowForGood, o.crashLoop, o.returnEmpty, twoFull, o.cutZone, o.cutZone, o.pauseDuringMove, o.pauseDuringMove, o.restartBesideFull, o.deadBesideFull})()
	o.ongoing = false
	w.startAll()
	w.awaitHealthy("a lasting fault")
	w.checkRecovery()
}

func (o *ordeal) keepSending() {
	if o.ongoing {
		o.send(o.newRequest(1+o.rand.IntN(8)), pick(o.world, o.gateways))
		o.after(300*time.Millisecond, o.keepSending)
	}
}

func (o *ordeal) shard() shardmap.Shard { return o.control.layout.Shards[o.id] }

func (o *ordeal) whole() bool { return o.shard().Healthy(o.reports(o.shard())) }

func (o *ordeal) replaced() bool { return o.whole() && !o.shard().IsMember(o.a.id) }

// hasSubstitute reports whether another node could have a's place, and the shard span as many zones.
func (o *ordeal) hasSubstitute() bool {
	s, layout := o.shard(), o.control.layout
	addsZone := func(zone string) bool {
		return !slices.ContainsFunc(s.Members, func(id shardmap.NodeID) bool { return id != o.a.id && layout.Node(id).Zone == zone })
	}
	return slices.ContainsFunc(layout.Nodes, func(n shardmap.Node) bool {
		return o.isSpare(n) && (addsZone(n.Zone) || !addsZone(layout.Node(o.a.id).Zone))
	})
}

// zones counts those that the shard spans.
func (o *ordeal) zones() int {
	spanned := map[string]bool{}
	for _, id := range o.shard().Members {
		spanned[o.control.layout.Node(id).Zone] = true
	}
	return len(spanned)
}

func (o *ordeal) isSpare(n shardmap.Node) bool {
	return n.State == shardmap.Active && !o.nodes[n.ID-1].destroyed && !o.shard().IsMember(n.ID)
}

func (o *ordeal) kept() bool { return o.whole() && o.shard().IsMember(o.a.id) }

func (o *ordeal) expect(path string, condition func() bool) {
	o.took(path)
	if !o.runUntil(healthyWithin, condition) {
		o.failf("recovery: %v passed before this, with %s and %s hit: %s:%s", healthyWithin, o.a.name, o.b.name, path, o.status())
	}
}

func (o *ordeal) slowForGood() {
	defer raise(&o.a.crawling)()
	replaceable, zones := o.hasSubstitute(), o.zones()
	if !replaceable || o.oneIn(2) {
		o.kill(o.a)
		o.run(o.upTo(2 * o.plan.policy.ShrinkAfter))
		o.startNode(o.a)
	}
	if replaceable {
		// The substitute may take another member's place, to give the shard a third zone. The slow node then has none.
		o.expect("a slow node is replaced", func() bool { return o.replaced() || o.kept() && !o.hasSubstitute() && o.zones() > zones })
	} else {
		o.expect("a slow node is kept", o.kept)
	}
}

// crashLoop brings a node back each time that it has been dropped, well within its grace.
func (o *ordeal) crashLoop() {
	if !o.spare {
		return
	}
	var rested time.Duration
	path, crashes, done := "a crash loop is replaced", 0, o.replaced
	if !o.hasSubstitute() {
		path, done = "a crash loop is kept for its zone", func() bool { return crashes > 4 && o.kept() }
	}
	o.expect(path, func() bool {
		s := o.shard()
		switch {
		case o.now < rested, crashes > 4 && !o.hasSubstitute() && o.a.running():
		case o.a.running() && s.IsMember(o.a.id):
			o.kill(o.a)
			rested = o.now + time.Second
			crashes++
		case !o.a.running() && !slices.Contains(s.Sources(), o.a.id):
			o.startNode(o.a)
		}
		return done()
	})
}

// returnEmpty brings a dead node back with no files, while its replacement is copying.
func (o *ordeal) returnEmpty() {
	if !o.spare {
		return
	}
	o.kill(o.a)
	o.expect("an empty node returns during a copy", func() bool { return o.shard().Learner != 0 || o.replaced() })
	if learner := o.shard().Learner; learner != 0 {
		o.nodes[learner-1].hungUntil = o.now + 3*time.Second
		o.replaceDisk(o.a)
	}
}

// fillBeyondReserve fills a disk to the last byte. A real disk's reserve is far larger than a piece of ballast.
func (o *ordeal) fillBeyondReserve(n *node) (free func()) {
	// An earlier fault may have left far smaller pieces, which would take the place of this ballast.
	pieces, _ := n.files.List("ballast") // with no directory, there are none
	for _, name := range pieces {
		if err := n.files.Remove("ballast/" + name); err != nil {
			panic(err)
		}
	}
	filler, err := n.files.Create("shards/filler")
	if err == nil {
		_, err = filler.WriteAt(make([]byte, 8<<20), 0)
	}
	if err != nil {
		panic(err)
	}
	return o.fill(n, 1<<20)
}

// twoFull fills two disks to the last byte, gap apart, and perhaps frees the first again.
func (o *ordeal) twoFull(gap time.Duration, free bool) {
	freeA := o.fillBeyondReserve(o.a)
	defer freeA()
	o.run(gap)
	defer o.fillBeyondReserve(o.b)()
	o.run(o.between(time.Second, 10*time.Second))
	path := "empty nodes take over from full ones"
	if free {
		path = "one of two full disks is freed"
		freeA()
	}
	o.expectWrites(path)
}

// The first disk's replica is dropped before the second fills. To take it back, the
// second must store a new epoch.
func TestTheFirstOfTwoFullDisksIsFreed(t *testing.T) {
	script(t, func(w *world) {
		w.awaitHealthy("the start")
		o := &ordeal{world: w, a: w.nodes[0], b: w.nodes[1], ongoing: true}
		o.keepSending()
		const gap = 10 * time.Second
		// The good disk takes this as the second fills. It is more than the zeros at a log's end can hold.
		w.after(gap+time.Nanosecond, func() {
			for range 10 {
				w.send(w.newRequest(2000), w.gateways[0])
			}
		})
		o.twoFull(gap, true)
		o.ongoing = false
	})
}

package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// epoch is what a true wall clock says when a history starts.
var epoch = time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)

// world is one seed's cluster, clients and faults.
type world struct {
	*schedule
	network
	ledger
	watcher
	losses
	keeping
	deleting
	retrying
	terms
	outage   zoneOutage
	relapsed *relapse
	rand     *rand.Rand
	plan     plan

	control  *control
	nodes    []*node // the node with ID i is at i-1
	gateways []*gateway
	agents   map[*process]*agent
	cleanups []func()

	endings   []func() // of the faults so far
	healing   bool
	stuck     *line.ShardID // answers no search, while the others are slow
	positions bool          // control records the ends of the logs
	cutOff    []int         // the sites in a zone that every shard must serve without
	healedAt  time.Duration
	hasty     bool // the operator accepts a loss as soon as control offers that
	// askedWithNoLimit lists shards, while one is stuck.
	askedWithNoLimit []line.ShardID
	// From servingSince on, writes must succeed and searches be complete.
	servingSince time.Duration
	// Until backloggedUntil, a gateway may act on some node's report of a long queue.
	backloggedUntil time.Duration

	faults, answers, audits, probed int
	violation                       string
}

const never = time.Duration(1<<63 - 1)

// newWorld starts a seed's cluster. adjust, unless nil, may change its plan.
func newWorld(seed uint64, adjust func(*plan)) *world { return newWorldWith(seed, adjust, false) }

func newWorldWith(seed uint64, adjust func(*plan), sums bool) *world {
	w := &world{
		schedule: newSchedule(), ledger: ledger{lines: map[string]*sent{}}, watcher: newWatcher(),
		rand: rand.New(rand.NewPCG(seed, 0)), agents: map[*process]*agent{}, servingSince: never, hasty: seed%2 == 1, positions: seed%7 >= 5,
	}
	w.plan, w.outwaited = w.newPlan(), map[termID]bool{}
	if adjust == nil && hasPairs(seed) {
		w.planPairs()
	}
	if adjust != nil {
		adjust(&w.plan)
	} else if seed%5 == 4 || *alwaysGrow {
		w.plan.grows = true
		w.plan.length += 4 * time.Second
	}
	w.plan.deletes = adjust == nil && (*alwaysDelete || seed >= firstDeletingSeed && seed%7 == 3)
	w.plan.ships = adjust == nil && !w.plan.deletes && (*alwaysShip || seed%3 == 2)
	w.plan.noHeadroom = seed%4 >= 2
	if adjust == nil && (*alwaysTrains || seed%11 >= 9) {
		w.plan.trainWait = msg.MaxLeeway >> (seed % 3)
	}
	w.plan.races = adjust == nil && (*alwaysRaces || seed%13 >= 11)
	w.plan.controlShort = seed%11 >= 7
	w.plan.datasets = adjust == nil && (*alwaysDatasets || seed >= firstDatasetSeed && seed < firstDatasetSeed+datasetSeeds)
	if w.plan.datasets && w.plan.retention == 0 {
		w.plan.retention = w.between(2*time.Second, 6*time.Second)
	}
	if adjust == nil && !w.plan.datasets && hasReceipts(seed) && (*alwaysReceipts || !w.plan.deletes && !w.plan.pairs) {
		w.planReceipts()
	}
	if w.plan.sums = sums; sums {
		w.plan.smallCredits = !w.oneIn(3)
	}
	w.tracef("plan %+v, faults %v", w.plan, w.plan.faults)
	layout := &shardmap.Map{Cluster: ourCluster, Version: 1}
	if w.plan.receipts || w.plan.sums || w.plan.pairs {
		layout.ClusterVersion = shardmap.SupportedClusterVersion
	}
	w.firstSettings(layout)
	if w.plan.receipts {
		w.beginReceipts(layout)
	}
	w.control = &control{site: site{name: "control"}, layout: layout}
	for i := 1; i <= w.plan.nodes; i++ {
		n := &node{site: site{name: fmt.Sprint("n", i), index: i}, id: shardmap.NodeID(i), receipts: new([maxShards]receiptSlot)}
		n.files, w.nodes = vfs.NewMem(), append(w.nodes, n)
		layout.Nodes = append(layout.Nodes, shardmap.Node{ID: n.id, Name: n.name, Address: n.name, Machine: n.name, Zone: fmt.Sprint(i % 3)})
	}
	for i := range w.plan.gateways {
		w.gateways = append(w.gateways, &gateway{site: site{name: fmt.Sprint("g", i), index: w.plan.nodes + 1 + i}})
	}
	var err error
	layout.Shards, err = placement.Initial(layout.Nodes, w.plan.shards)
	if err != nil {
		panic(err)
	}
	w.watchConnections()
	w.startAll()
	return w
}

func (w *world) startAll() {
	w.startControl()
	for _, n := range w.nodes {
		w.startNode(n)
	}
	for _, g := range w.gateways {
		w.startGateway(g)
	}
}

// close ends the real code's goroutines.
func (w *world) close() {
	w.timer.Stop()
	for _, cleanup := range w.cleanups {
		cleanup()
	}
	if w.plan.receipts { // A write outlasts its sender, until its deadline.
		time.Sleep(time.Minute)
	}
}

// failf ends the history, at its first violation.
func (w *world) failf(format string, args ...any) {
	if !w.stopped {
		w.violation, w.stopped = fmt.Sprintf("(%s, at %v) ", w.plan.weather, w.now)+fmt.Sprintf(format, args...), true
	}
}

func (w *world) tracef(format string, args ...any) {
	if *trace {
		fmt.Printf("%10.6f %s\n", time.Since(w.start).Seconds(), fmt.Sprintf(format, args...))
	}
}

// wall reads a site's wall clock.
func (w *world) wall(s *site) int64 { return epoch.Add(w.now + s.skew).UnixNano() }

// mustServe reports whether a request that began then has no excuse to fail.
func (w *world) mustServe(began time.Duration) bool {
	return began >= w.servingSince && began >= w.outage.addedAt && w.outage.adding == 0
}

// doubted lists the shards that have an accepted loss.
func (w *world) doubted() (shards []line.ShardID) {
	for _, s := range w.control.layout.Shards {
		if s.InDoubt() {
			shards = append(shards, s.ID)
		}
	}
	return shards
}

// changed hears of each step that control takes with a shard.
func (w *world) changed(before, after shardmap.Shard) {
	w.noteStep(before, after)
	w.noteLoss(before, after)
	w.strandReceipts(func(r *seenReceipt, holder shardmap.NodeID) bool {
		return r.shard == after.ID && !after.IsMember(holder)
	})
	w.noteMoveIntoCut(after)
	w.strikeMove(after)
	w.noteTerm(before, after)
}

func (w *world) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

// upTo draws a time of at most d, with short ones about as likely as long ones
// on a logarithmic scale.
func (w *world) upTo(d time.Duration) time.Duration { return w.between(0, d>>w.rand.IntN(6)) }

// hop draws the time that a message takes.
func (w *world) hop() time.Duration {
	if w.plan.jitter > 0 && !w.healing && w.oneIn(8) {
		return w.upTo(w.plan.jitter)
	}
	if w.oneIn(64) {
		return w.between(w.plan.hop, 16*w.plan.hop)
	}
	return w.between(w.plan.hop/8, w.plan.hop)
}

package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// fault is one kind of trouble. start begins it, on or around a node, and
// returns what ends it, or nil.
type fault struct {
	name string
	// fair faults touch that one node only, so clients must not notice them.
	fair  bool
	start func(w *world, n *node) (end func())
}

var (
	crashing  = fault{"crash", true, func(w *world, n *node) func() { return w.crash(n, false) }}
	tampering = fault{"crash and tamper", true, func(w *world, n *node) func() { return w.crash(n, true) }}
)

var faults = []fault{
	crashing,
	tampering,
	{"destroy", true, (*world).destroy},
	{"pause", true, func(_ *world, n *node) func() { return n.pause() }},
	{"isolate", true, func(w *world, n *node) func() { return w.isolate(&n.site) }},
	{"flip a bit", true, func(w *world, n *node) func() {
		if w.mayHurt(n) {
			w.flipBit(n)
		}
		return w.reviewHurt
	}},
	{"slow disk", true, func(_ *world, n *node) func() { return raise(&n.slow) }},
	{"hung disk", true, func(w *world, n *node) func() {
		n.hungUntil = max(n.hungUntil, w.now+w.upTo(4*w.plan.faultTime))
		return nil
	}},
	{"failing disk", true, func(_ *world, n *node) func() { return raise(&n.failing) }},
	{"full disk", true, func(w *world, n *node) func() {
		space, _ := n.files.Space("") // never fails in memory
		n.files.SetCapacity(space.TotalBytes - space.FreeBytes + w.rand.Int64N(2<<10))
		return func() { n.files.SetCapacity(diskBytes) }
	}},
	{"lose packets", true, func(w *world, n *node) func() { return raise(&w.lossy[n.index]) }},
	{"break connections", true, (*world).breakConnections},
	{"drain", true, (*world).drain},
	{"step a clock", true, func(w *world, n *node) func() { return w.stepClock(&n.site) }},

	{"crash all", false, (*world).crashAll},
	{"partition", false, (*world).partition},
	{"cut at random", false, (*world).cutAtRandom},
	{"leave a gateway one node", false, func(w *world, n *node) func() { return w.narrow(pick(w, w.gateways), n) }},
	{"crash between two confirmations", false, (*world).crashBetweenConfirmations},
	{"leave a replica behind", false, (*world).leaveBehind},
	{"hurt the one full copy", false, (*world).hurtFullCopy},
	{"delay at random", false, (*world).delayAtRandom},
	{"freeze a gateway's map", false, func(w *world, _ *node) func() {
		return raise(&w.cuts[w.control.index][pick(w, w.gateways).index])
	}},
	{"freeze a node's map", false, func(w *world, n *node) func() { return raise(&w.cuts[w.control.index][n.index]) }},
	{"crash a gateway", false, (*world).crashGateway},
	{"step a gateway's clock", false, func(w *world, _ *node) func() { return w.stepClock(&pick(w, w.gateways).site) }},
	{"pause control", false, func(w *world, _ *node) func() { return w.control.pause() }},
	{"crash control", false, func(w *world, _ *node) func() {
		if w.control.running() {
			w.control.die(w.oneIn(2))
		}
		return w.startControl
	}},
	{"flood", false, func(w *world, _ *node) func() {
		w.flood(20 << w.rand.IntN(2))
		return nil
	}},
	{"flood past a node", false, func(w *world, n *node) func() {
		if w.plan.shards == 1 && len(w.requests) < 100 {
			w.flood(300) // more than a barrier will fetch
		}
		resume := raise(&w.cuts[w.gateways[0].index][n.index])
		if wake := n.pause(); wake != nil {
			w.after(w.between(0, time.Second), wake)
		}
		return resume
	}},
}

func (f fault) String() string { return f.name }

// raise counts one more fault in each of counters, and returns what undoes that.
func raise(counters ...*int) func() {
	for _, c := range counters {
		*c++
	}
	return func() {
		for _, c := range counters {
			*c--
		}
	}
}

// inject starts one of the plan's faults, and has it end after d.
func (w *world) inject(f fault, n *node, d time.Duration) {
	if w.healing || n.destroyed {
		return
	}
	w.tracef("FAULT %s, %s, for %v", f.name, n.name, d)
	w.faults++
	w.took("fault: " + f.name)
	if end := f.start(w, n); end != nil {
		w.endAfter(d, end)
	}
}

// endAfter calls end after d, or when the healing begins.
func (w *world) endAfter(d time.Duration, end func()) {
	end = sync.OnceFunc(end)
	w.endings = append(w.endings, end)
	w.after(d, end)
}

// keepFaulting overlaps faults until the healing begins.
func (w *world) keepFaulting() {
	if !w.healing {
		if w.oneIn(2) {
			w.backUp(pick(w, w.nodes))
		}
		w.inject(pick(w, w.plan.faults), pick(w, w.nodes), w.upTo(w.plan.faultTime))
		w.after(w.between(0, 2*w.plan.faultGap), w.keepFaulting)
	}
}

// strike aims a fault at a node, a moment from now.
func (w *world) strike(id shardmap.NodeID) {
	w.after(w.upTo(20*w.plan.hop), func() { w.inject(pick(w, w.plan.faults), w.nodes[id-1], w.upTo(w.plan.faultTime)) })
}

// confirmed hears of each confirmation, since just after one is the worst time for a fault.
func (w *world) confirmed(n *node) {
	if w.plan.strikeWrites && w.oneIn(24) && w.faults < 100 {
		w.strike(n.id)
	}
}

// strikeMove aims one or two faults at a shard that has just changed.
func (w *world) strikeMove(s shardmap.Shard) {
	if !w.plan.strikeMoves || w.faults == 0 || w.healing || !w.oneIn(3) {
		return
	}
	w.strike(pick(w, s.Keepers()))
	if w.oneIn(2) {
		w.took("two faults strike a move")
		w.strike(pick(w, s.Keepers()))
	}
}

// crash takes a node down in one of four ways, and brings it back, perhaps on another disk.
func (w *world) crash(n *node, tamper bool) func() {
	if !n.running() {
		return nil
	}
	switch r := n.run; w.rand.IntN(4) {
	case 0:
		w.kill(n)
	case 1:
		w.cutPower(n)
	case 2:
		n.fuse = 1 + w.rand.IntN(12)
	default:
		r.do(r.stop)
	}
	return func() {
		w.kill(n)
		n.fuse = 0
		if tamper && !n.destroyed && w.mayHurt(n) {
			w.tamper(n)
		}
		w.startNode(n)
	}
}

func (w *world) crashAll(*node) func() {
	for _, n := range w.nodes {
		w.cutPower(n)
	}
	return func() {
		for _, n := range w.nodes {
			w.after(w.upTo(time.Second), func() { w.startNode(n) })
		}
	}
}

// destroy takes a node away for good. In a storm that would need an operator.
func (w *world) destroy(n *node) func() {
	if (w.plan.weather == fair || w.plan.weather == disaster) && w.spare(n) {
		w.cutPower(n)
		n.destroyed = true
		w.noteHurt(n, "a node is destroyed")
	}
	return nil
}

// spare reports whether every shard can have all of its copies without n.
func (w *world) spare(n *node) bool {
	others := slices.DeleteFunc(slices.Clone(w.control.layout.Nodes), func(o shardmap.Node) bool {
		return o.ID == n.id || w.nodes[o.ID-1].destroyed
	})
	return placement.Machines(others) >= shardmap.Copies
}

func (w *world) drain(n *node) func() {
	if c := w.control; c.running() && !c.paused {
		state := shardmap.Active
		if c.layout.Node(n.id).State == shardmap.Active && w.spare(n) {
			state = shardmap.Draining
		}
		c.edit(func(m *shardmap.Map) { m.Nodes[n.id-1].State = state })
	}
	return nil
}

func (s *site) pause() func() {
	if !s.running() || s.paused {
		return nil
	}
	s.paused = true
	return s.resume
}

// isolate cuts a site off from all others: both ways, or only one.
func (w *world) isolate(s *site) func() {
	var cuts []*int
	ways := w.rand.IntN(4)
	for i := range maxSites {
		if ways != 0 {
			cuts = append(cuts, &w.cuts[s.index][i])
		}
		if ways != 1 {
			cuts = append(cuts, &w.cuts[i][s.index])
		}
	}
	return raise(cuts...)
}

func (w *world) cutWhere(cut func(from, to int) bool) func() {
	var cuts []*int
	for from := range maxSites {
		for to := range maxSites {
			if cut(from, to) {
				cuts = append(cuts, &w.cuts[from][to])
			}
		}
	}
	return raise(cuts...)
}

func (w *world) partition(*node) func() {
	sides := w.rand.Uint32()
	return w.cutWhere(func(from, to int) bool { return sides>>from&1 != sides>>to&1 })
}

func (w *world) cutAtRandom(*node) func() {
	return w.cutWhere(func(int, int) bool { return w.oneIn(6) })
}

func (w *world) delayAtRandom(*node) func() {
	var delays [maxSites][maxSites]time.Duration
	for range 3 * maxSites {
		delays[w.rand.IntN(maxSites)][w.rand.IntN(maxSites)] = w.upTo(time.Second)
	}
	w.delays = delays
	return func() { clear(w.delays[:]) }
}

// narrow holds back all that a gateway sends to other nodes, so that one
// confirmation comes long before the second.
func (w *world) narrow(g *gateway, n *node) func() {
	return w.cutWhere(func(from, to int) bool { return from == g.index && to != n.index && to != w.control.index })
}

func (w *world) crashBetweenConfirmations(n *node) func() {
	g := pick(w, w.gateways)
	end := w.narrow(g, n)
	w.send(w.newRequest(1), g)
	w.after(w.plan.fsync+4*w.plan.hop, func() { w.inject(tampering, n, w.upTo(w.plan.faultTime/2)) })
	return end
}

// leaveBehind keeps writes from a node, and keeps it from hearing one other, so
// that it comes to lack saved lines while control finds nothing wrong.
func (w *world) leaveBehind(n *node) func() {
	other := pick(w, w.nodes)
	return w.cutWhere(func(from, to int) bool { return to == n.index && (from > len(w.nodes) || from == other.index) })
}

// hurtFullCopy leaves one member of a shard behind, and crashes a second so that
// the shard shrinks. Then it tampers with the third, which alone has every line.
func (w *world) hurtFullCopy(*node) func() {
	members := slices.Clone(pick(w, w.control.layout.Shards).Members)
	if len(members) < shardmap.Copies {
		return nil
	}
	w.rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	behind, second, third := w.nodes[members[0]-1], w.nodes[members[1]-1], w.nodes[members[2]-1]
	w.after(w.between(0, 2*w.plan.writeGap), func() {
		w.inject(crashing, second, w.between(time.Second, 4*time.Second))
		w.after(w.plan.policy.ShrinkAfter+w.between(0, 3*planEvery), func() { w.inject(tampering, third, w.upTo(time.Second)) })
	})
	end := w.cutWhere(func(from, to int) bool { return to == behind.index && from != w.control.index })
	w.endAfter(w.between(0, 2*time.Second), end)
	return nil
}

func (w *world) breakConnections(n *node) func() {
	for _, e := range w.ends {
		if e.owner == n.process && w.oneIn(2) {
			e.owner.after(0, e.close)
		}
	}
	return nil
}

func (w *world) crashGateway(*node) func() {
	g := pick(w, w.gateways)
	if g.running() {
		g.die(w.oneIn(2))
		g.run.close()
	}
	if w.oneIn(4) {
		g.savedMap, g.disk = nil, nil
	}
	return func() { w.startGateway(g) }
}

// stepClock never makes two wrong clocks agree.
func (w *world) stepClock(s *site) func() {
	s.skew = time.Duration(s.index*(1-2*w.rand.IntN(2))) * time.Hour
	return func() { s.skew = 0 }
}

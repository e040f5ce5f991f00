package script

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// A harm is one thing that can be done to some members.
type harm struct {
	name   string
	effect effect
	// isolated means that it needs namespaces, or a program built with rig.Hooks.
	isolated bool
	// destroys means that the victim's disk loses something.
	destroys bool
	// apply returns once the harm is in force.
	apply func(h *harming) (undo func())
}

// effect is the most that a harm may cost its victims.
type effect int

const (
	// harmless: they must go on as before.
	harmless effect = iota
	// hinders: they may be unable to work with other members.
	hinders
	// blocks: they are unable to, so a node cannot confirm a write.
	blocks
	// stops: they do nothing at all.
	stops
)

// harming is one use of a harm. It may run beside others, on other victims.
type harming struct {
	*Director
	victims members
	r       *rand.Rand
	// detail is added to the fault's description.
	detail string
}

// inflict applies a harm, keeps it up while meanwhile runs, and undoes it.
func (d *Director) inflict(what harm, victims members, r *rand.Rand, meanwhile func()) {
	if what.effect > harmless && !d.ridesOut(victims) {
		d.allowOutage()
	}
	for i, g := range d.gateways() {
		switch {
		case !slices.Contains(victims, g) || what.effect == harmless:
		case what.effect == stops:
			d.allow(history.Span{Kind: history.GatewayOut, Gateway: i})
		default:
			d.allow(history.Span{Kind: history.GatewayCut, Gateway: i})
		}
	}
	h := &harming{Director: d, victims: victims, r: r}
	start := d.t.Now()
	undo := what.apply(h)
	endQuorum := func() {}
	if what.effect >= blocks && len(without(d.nodes(), victims)) < 2 {
		endQuorum = d.t.Begin(history.Span{Kind: history.NoQuorum})
	}
	name := fmt.Sprintf("%s %v%s", what.name, victims, h.detail)
	d.note("  %s", name)
	meanwhile()
	endQuorum()
	undo()
	d.note("  over: %s", name)
	d.t.AddSpan(history.Span{Kind: history.Fault, What: name, Period: history.Period{From: start, To: d.t.Now()}})
}

func (h *harming) all(f func(*rig.Member)) { h.each(h.victims, f) }

func (h *harming) try(f func(*rig.Member) error) {
	h.all(func(m *rig.Member) { h.check(f(m)) })
}

func (h *harming) restart() { h.try((*rig.Member).Start) }

var kill = harm{name: "kill", effect: stops, apply: func(h *harming) func() {
	h.all((*rig.Member).Kill)
	return h.restart
}}

var stop = harm{name: "stop", effect: stops, apply: func(h *harming) func() {
	h.all((*rig.Member).Stop)
	return h.restart
}}

var pause = harm{name: "pause", effect: stops, apply: func(h *harming) func() {
	h.all((*rig.Member).Pause)
	return func() { h.all((*rig.Member).Resume) }
}}

// flap kills the victims again and again, at each stage of their return.
var flap = harm{name: "flap", effect: stops, apply: func(h *harming) func() {
	for range 4 {
		h.all((*rig.Member).Kill)
		h.restart()
		h.sleep(10 * time.Millisecond << h.r.IntN(7))
	}
	return kill.apply(h)
}}

var powerLoss = harm{name: "power-loss", effect: stops, isolated: true, apply: func(h *harming) func() {
	h.all((*rig.Member).Pause) // all at one instant
	h.try((*rig.Member).LosePower)
	return h.restart
}}

var emptyDisk = harm{name: "empty-disk", effect: stops, destroys: true, apply: func(h *harming) func() {
	h.all((*rig.Member).Kill)
	h.try((*rig.Member).Wipe)
	return h.restart
}}

// oldDisk goes back a second or two, or to a snapshot from an earlier scene.
var oldDisk = harm{name: "old-disk", effect: stops, destroys: true, apply: func(h *harming) func() {
	if h.r.IntN(2) == 0 || slices.ContainsFunc(h.victims, func(m *rig.Member) bool { return !m.HasSnapshot() }) {
		h.try((*rig.Member).Snapshot)
		h.sleep(time.Duration(1+h.r.IntN(2)) * time.Second)
		h.detail = " of a moment ago"
	}
	h.all((*rig.Member).Kill)
	h.try((*rig.Member).RollBack)
	return h.restart
}}

var halvedLog = harm{name: "halved-log", effect: stops, destroys: true, apply: func(h *harming) func() {
	h.all((*rig.Member).Kill)
	h.try((*rig.Member).HalveLogs)
	return h.restart
}}

// flippedBits damages files under a running process or before a restart. Once
// the cluster has mended itself the disk is replaced, so that damage which nothing
// has met yet does not lie in wait for a second fault.
var flippedBits = harm{name: "flipped-bits", effect: stops, destroys: true, apply: func(h *harming) func() {
	halt := pick(h.r, kill, stop, pause)
	resume := halt.apply(h)
	h.detail = " during a " + halt.name
	for _, m := range h.victims {
		files, err := m.FlipBits(h.r, pick(h.r, 0.3, 0.6, 1))
		h.detail += fmt.Sprint(" ", files)
		h.check(err)
	}
	resume()
	return func() {
		for range 6 { // reads of everything, so that most replicas meet their damage
			h.t.CountBulk(h.r)
			h.sleep(300 * time.Millisecond)
		}
		h.await(h.whole)
		emptyDisk.apply(h)()
	}
}}

var fullDisk = harm{name: "full-disk", effect: blocks, isolated: true, apply: func(h *harming) func() {
	// etcd ends its process when it cannot write. A service manager would start it again.
	h.all(func(m *rig.Member) { m.MayExitFull.Store(m.Role == rig.Control) })
	frees := make(chan func() error, len(h.victims))
	h.all(func(m *rig.Member) {
		free, err := m.FillDisk()
		h.check(err)
		if err == nil {
			frees <- free
		}
	})
	close(frees)
	h.sleep(time.Second) // until a node next looks, its log has room set aside
	return func() {
		for free := range frees {
			h.check(free())
		}
		h.sleep(100 * time.Millisecond)
		h.all(func(m *rig.Member) { m.MayExitFull.Store(false) })
	}
}}

var fullDiskRestart = harm{name: "full-disk-restart", effect: stops, isolated: true, apply: func(h *harming) func() {
	free := fullDisk.apply(h)
	kill.apply(h)()
	return free
}}

var failingDisk = harm{name: "failing-disk", effect: blocks, isolated: true, apply: func(h *harming) func() {
	h.all(func(m *rig.Member) { m.FailSync(true) })
	return func() { h.all(func(m *rig.Member) { m.FailSync(false) }) }
}}

var slowDisk = harm{name: "slow-disk", effect: hinders, isolated: true, apply: func(h *harming) func() {
	delay := pick(h.r, 100*time.Millisecond, 500*time.Millisecond, 3*time.Second)
	h.detail = fmt.Sprint(" by ", delay)
	h.all(func(m *rig.Member) { m.SlowSync(delay) })
	end := func() {}
	if len(without(h.nodes(), h.victims)) < 2 {
		end = h.t.Begin(history.Span{Kind: history.SlowSync, Limit: delay})
	}
	return func() {
		end()
		h.all(func(m *rig.Member) { m.SlowSync(0) })
	}
}}

var steppedClock = harm{name: "stepped-clock", isolated: true, apply: func(h *harming) func() {
	step := pick(h.r, 5*time.Second, time.Hour, 30*24*time.Hour) * time.Duration(pick(h.r, -1, 1))
	h.detail = fmt.Sprint(" by ", step)
	if 2*len(rig.With(rig.Node, h.victims)) >= len(h.nodes()) {
		h.allow(history.Span{Kind: history.Skewed})
	}
	h.all(func(m *rig.Member) { m.SetClock(step) })
	return func() { h.all(func(m *rig.Member) { m.SetClock(0) }) }
}}

// disturb troubles the packets between the victims and the given others.
func (h *harming) disturb(others members, out, in bool, t rig.Trouble) (heal func()) {
	outward, inward := t, t
	if out {
		outward.From, outward.To = h.victims, others
	}
	if in {
		inward.From, inward.To = others, h.victims
	}
	healOut, healIn := h.Disturb(outward), h.Disturb(inward)
	return func() {
		healOut()
		healIn()
	}
}

func (h *harming) others() members { return without(h.Members, h.victims) }

var cut = harm{name: "cut", effect: blocks, isolated: true, apply: func(h *harming) func() {
	return h.disturb(h.others(), true, true, rig.Trouble{Loss: 1})
}}

var oneWayCut = harm{name: "one-way-cut", effect: hinders, isolated: true, apply: func(h *harming) func() {
	out := h.r.IntN(2) == 0
	h.detail = map[bool]string{true: " outward", false: " inward"}[out]
	return h.disturb(h.others(), out, !out, rig.Trouble{Loss: 1})
}}

// raggedCut leaves the victims in touch with some members, and not with others.
var raggedCut = harm{name: "ragged-cut", effect: hinders, isolated: true, apply: func(h *harming) func() {
	others := h.others()
	others = pick(h.r, rig.With(rig.Node, others), rig.With(rig.Control, others), rig.With(rig.Gateway, others),
		slices.DeleteFunc(slices.Clone(others), func(*rig.Member) bool { return h.r.IntN(2) == 0 }))
	h.detail = fmt.Sprint(" from ", others)
	return h.disturb(others, true, true, rig.Trouble{Loss: 1})
}}

var delay = harm{name: "delay", effect: hinders, isolated: true, apply: func(h *harming) func() {
	by := pick(h.r, 20*time.Millisecond, 150*time.Millisecond, time.Second)
	h.detail = fmt.Sprint(" by ", by)
	return h.disturb(h.Members, true, true, rig.Trouble{Delay: by})
}}

var loss = harm{name: "loss", effect: hinders, isolated: true, apply: func(h *harming) func() {
	share := pick(h.r, 0.03, 0.15, 0.4)
	h.detail = fmt.Sprintf(" of %.0f%%", 100*share)
	return h.disturb(h.Members, true, true, rig.Trouble{Loss: share})
}}

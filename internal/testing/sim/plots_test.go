package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Random faults seldom leave one of a pair running where the rest of the cluster goes on without it.
// These plots do, with the parts that the model's counterexamples have, in any order and at any time.

// stormWithAZoneDown loses a zone early in a storm, and may bring it back before the end.
func (w *world) stormWithAZoneDown() {
	w.keepProbingPairs()
	w.after(w.upTo(2*time.Second), func() {
		lost := pick(w, w.nodes)
		if !w.oneIn(4) {
			w.loseZone(lost)
			return
		}
		// One node then lacks what the lost one saved, and cannot catch up.
		behind := pick(w, w.nodes)
		w.endAfter(w.between(time.Second, 8*time.Second), w.cutWhere(func(from, to int) bool {
			return to == behind.index && from != w.control.index && (from > len(w.nodes) || w.sharesAShard(behind, w.nodes[from-1]))
		}))
		w.flood(8)
		w.after(100*time.Millisecond, func() { w.loseZone(lost) })
	})
	w.after(w.between(3*time.Second, 3*w.plan.length), w.returnZone)
	w.after(3*time.Second, w.keepPlotting)
}

func (w *world) sharesAShard(a, b *node) bool {
	return slices.ContainsFunc(w.control.layout.Shards, func(s shardmap.Shard) bool { return s.IsMember(a.id) && s.IsMember(b.id) })
}

func (w *world) returnZone() {
	if w.outage.bringBack != nil {
		w.outage.bringBack()
	}
}

func (w *world) keepPlotting() {
	if w.healing {
		return
	}
	if s := pick(w, w.control.layout.Shards); s.Arbitration.Exists() {
		pick(w, []func(cast){w.maroon, w.maroon, w.maroon, w.deafenArbiter, w.tamperAlone})(w.castOf(s))
	}
	w.after(w.between(0, 4*time.Second), w.keepPlotting)
}

// noteTerm hears of each step that control takes with a shard. A member that is marooned now misses that step.
func (w *world) noteTerm(before, after shardmap.Shard) {
	w.tookIf(before.Arbitration.Exists() && !after.Arbitration.Exists(), termEnded)
	if w.plan.pairs && w.plan.weather == fair && !w.healing && before.Settled() && len(after.Members) > len(before.Members) {
		w.excuseAddition(after.ID)
	}
	if !w.plan.pairs || w.plan.weather == fair || w.healing || before.Arbitration == after.Arbitration {
		return
	}
	switch term := before.Arbitration; {
	case !term.Exists() && w.oneIn(4):
		c := w.castOf(after)
		w.endAfter(w.upTo(4*time.Second), w.part(c.a.index, c.b.index))
	case !term.Exists():
	case w.oneIn(6), term.Dismissed && w.cuts[w.control.index][term.Arbiter] > 0:
		w.maroon(w.castOf(before))
	}
}

func (w *world) part(a, b int) (rejoin func()) { return raise(&w.cuts[a][b], &w.cuts[b][a]) }

// soon runs f within d, unless the healing has begun.
func (w *world) soon(d time.Duration, f func()) {
	w.after(w.between(0, d), func() {
		if !w.healing {
			f()
		}
	})
}

// deafenArbiter keeps the maps from it, so that it vouches on after its dismissal. The zone's return brings that about.
func (w *world) deafenArbiter(c cast) {
	w.endAfter(w.between(time.Second, 12*time.Second), raise(&w.cuts[w.control.index][c.arbiter.index]))
	if w.oneIn(2) {
		w.soon(time.Second, w.returnZone)
	}
}

// deafenTo has a node hear only some sites. The marks that the others bring would make most of the arbiter's rules needless.
func (w *world) deafenTo(n *node, heard ...int) (heal func()) {
	return w.cutWhere(func(from, to int) bool { return to == n.index && !slices.Contains(heard, from) })
}

// tamperAlone restarts a member on another disk, where it cannot reach the other.
func (w *world) tamperAlone(c cast) {
	lasts := w.between(2*time.Second, 4*time.Second)
	c.b.backups = nil
	w.backUp(c.b)
	w.endAfter(lasts, w.deafenTo(c.arbiter, c.b.index))
	w.flood(6)
	w.soon(200*time.Millisecond, func() {
		w.endAfter(lasts, w.part(c.a.index, c.b.index))
		w.inject(tampering, c.b, w.upTo(time.Second))
	})
}

// maroon leaves b's process with little but its arbiter, while the rest goes on with a second process, the third member, or neither.
func (w *world) maroon(c cast) {
	w.faults++
	lasts, g := w.between(2*time.Second, 10*time.Second), pick(w, w.gateways)
	side := []int{c.arbiter.index, g.index}
	marooned := c.b
	var end func()
	if !w.oneIn(3) {
		marooned, end = w.startElsewhere(c.b)
	}
	if marooned != c.b {
		w.endAfter(lasts, end)
		w.redirect(marooned, pick(w, [][]int{side, side, side[:1], side[1:]}))
		w.restartBeside(marooned, lasts)
		if c.third != nil && w.oneIn(2) {
			side = append(side, c.third.index)
		}
	}
	w.tracef("FAULT %s is marooned for %v, with sites %v", marooned.name, lasts, side)
	leave := func() {
		w.endAfter(lasts, w.cutWhere(func(from, to int) bool {
			return from == marooned.index && !slices.Contains(side, to) || to == marooned.index && !slices.Contains(side, from)
		}))
	}
	quiet := marooned == c.b || !w.oneIn(4)
	if quiet {
		leave()
	} else { // The two processes first take turns with a.
		w.soon(time.Second, leave)
	}
	w.troubleArbiter(c, marooned, lasts, quiet)
	if w.oneIn(2) {
		w.endAfter(lasts, w.cutWhere(func(from, to int) bool { return to == g.index && from != marooned.index && from != c.arbiter.index }))
	}
	if w.oneIn(2) {
		w.soon(lasts/4, w.returnZone)
	}
	if w.plan.weather == split && w.oneIn(2) {
		w.after(quietAfter+heartbeatEvery+w.plan.policy.ShrinkAfter, w.acceptAcrossACut)
	}
	for range 3 {
		w.soon(lasts, func() { w.flood(3) })
	}
}

// troubleArbiter leaves it ignorant in some way of what goes on without the marooned process.
func (w *world) troubleArbiter(c cast, marooned *node, lasts time.Duration, quiet bool) {
	restart := func() { w.inject(crashing, c.arbiter, w.upTo(100*time.Millisecond)) }
	switch w.rand.IntN(6) {
	case 0:
		w.deafenArbiter(c)
	case 1, 2:
		w.endAfter(lasts, w.deafenTo(c.arbiter, marooned.index))
	case 3, 4:
		w.endAfter(lasts, w.deafenTo(c.arbiter, marooned.index, c.b.index))
		if !w.oneIn(2) {
			return
		}
		w.soon(lasts/2, restart)
	default:
		heal := sync.OnceFunc(w.deafenTo(c.arbiter, marooned.index, c.b.index))
		w.endAfter(lasts, heal)
		w.soon(lasts/2, func() {
			if quiet && w.emptyBesideAQuietProcess(c) {
				heal()
				w.endAfter(time.Second, w.deafenTo(c.arbiter, marooned.index, c.a.index))
				w.kill(c.arbiter)
				w.startNode(c.arbiter)
			}
		})
	}
}

// restartBeside may restart a node's first process, which then has its receipt.
func (w *world) restartBeside(first *node, lasts time.Duration) {
	for range 2 * w.rand.IntN(2) {
		w.soon(lasts/2, func() {
			if first.running() {
				w.kill(first)
				w.startNode(first)
			}
		})
	}
}

// emptyBesideAQuietProcess takes the only other witness of a second process, and reports whether it could. That makes
// two bad disks, which is safe while the first process serves no proof, and the second has been proven.
func (w *world) emptyBesideAQuietProcess(c cast) bool {
	unproven := slices.ContainsFunc(w.control.layout.Shards, func(s shardmap.Shard) bool { return s.Holds(c.b.id) && !s.Proven(c.b.id, w.reports(s)) })
	if !w.runsTwice(c.b) || unproven || c.third != nil || w.sharesAShard(c.b, c.arbiter) {
		return false
	}
	w.endAfter(time.Second, w.part(c.a.index, c.b.index))
	w.replaceDisk(c.a)
	return true
}

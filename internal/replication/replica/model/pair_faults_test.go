package model

import "strings"

// mishap is a set of the faults that can take something from a process, or leave it behind.
type mishap uint8

const (
	emptyDisk mishap = 1 << iota
	oldDisk
	// secondProcess starts on an empty disk or on a copy, while the first runs on.
	secondProcess
	// seenRestore puts a process back with its memory: an arbiter, or a member whose later state the arbiter has seen.
	seenRestore
	// unseenRestore does so to a member at any time.
	unseenRestore

	anyDiskOrProcess = emptyDisk | oldDisk | secondProcess
)

func (k mishap) String() string {
	var names []string
	for i, kind := range []string{"empty", "old", "second", "seen restore", "unseen restore"} {
		if k&(1<<i) != 0 {
			names = append(names, kind)
		}
	}
	return strings.Join(names, ", ")
}

// rebooted is what a start finds with no receipt. An arbiter stores nothing.
func (m *pairModel) rebooted(p pairProcess) pairProcess {
	if p.node == nodeW {
		fresh := pairProcess{started: true, node: nodeW}
		if !m.keeps(arbiterStartsSilent) {
			fresh.vouchesFor = p.vouchesFor
		}
		return fresh
	}
	p.known[p.node], p.caughtUpAs = 0, 0
	p.proven, p.intact, p.cleared = false, false, false
	return p
}

// restarted is what a start finds on the same machine, with the receipt if the last run left one.
func (m *pairModel) restarted(p pairProcess) pairProcess {
	if !p.proven && !p.intact {
		return m.rebooted(p)
	}
	p.proven, p.intact, p.cleared = false, true, p.cleared && m.design == byLease
	return p
}

func (m *pairModel) emptied(p pairProcess) pairProcess {
	return pairProcess{started: true, node: p.node, lost: p.node != nodeW, hollow: p.node == nodeC && m.design == byEarlyThird}
}

// rolledBack is the worst old disk: it knows nothing, and cannot tell that it has lost anything.
func (m *pairModel) rolledBack(p pairProcess) pairProcess {
	old := m.emptied(p)
	old.lost = false
	if !m.keeps(aloneNeedsAReceipt) {
		old.epoch, old.caughtUpAs = p.epoch, p.caughtUpAs
	}
	return old
}

func (m *pairModel) faults(w pairWorld, a int, emit pairEmitter) {
	p := w.processes[a]
	if w.restarts < m.restarts && (!m.quietGhost || p.node == nodeW) {
		next := w
		next.restarts++
		next.processes[a] = m.rebooted(p)
		emit(next, "%a reboots", a, 0)
		next.processes[a] = m.restarted(p)
		emit(next, "%a restarts, with its receipt", a, 0)
	}
	// A and B are alike unless A is dropped, so the first mishap need not be tried on A.
	mirrored := w.mishaps == 0 && p.node == nodeA && !strings.Contains(m.script, "drops A")
	if w.mishaps == m.mishaps || mirrored || m.spared.has(int(p.node)) {
		return
	}
	w.mishaps++
	suffer := func(kind mishap, slot int, result pairProcess, how string) {
		if m.kinds&kind != 0 {
			next := w
			next.processes[slot] = result
			emit(next, how, slot, 0)
		}
	}
	spare := nodeW + 1
	if w.processes[spare].started {
		spare++
	}
	if !m.quietGhost || spare == nodeW+1 {
		suffer(secondProcess, spare, m.emptied(p), "a second process, %a, starts with nothing")
	}
	if p.node == nodeW {
		earlier := pairProcess{started: true, node: nodeW, vouchesFor: p.vouchesFor}
		suffer(seenRestore, a, earlier, "%a is put back with its memory")
		return
	}
	if !m.quietGhost {
		suffer(secondProcess, spare, m.rebooted(p), "a second process, %a, starts on a copy of the disk")
	}
	suffer(emptyDisk, a, m.emptied(p), "%a restarts with an empty disk")
	suffer(oldDisk, a, m.rolledBack(p), "%a restarts with an old disk")
	if w.saved && p.proven && p.holds {
		kind := unseenRestore
		if w.processes[nodeW].marks.has(int(p.node)) {
			kind |= seenRestore
		}
		p.holds, p.restored = false, true
		suffer(kind, a, p, "%a is put back with its memory")
	}
}

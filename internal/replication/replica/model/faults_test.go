package model

// hurt is what has happened to a replica's disk since it was last proven.
type hurt uint8

const (
	unhurt hurt = iota
	emptied
	witnessed // rolled back, and a peer has evidence of that
	rolledBack
	reverted // with its memory
)

// restarts has a node start again, with each kind of disk.
//
// Any number of disks may be empty or damaged at once. But a rollback of which
// nobody has evidence comes only while no other disk is hurt.
func (m *protocol) restarts(w world, a int, emit emitter) {
	worst := unhurt
	for b, n := range w.nodes {
		if b != a {
			worst = max(worst, n.hurt)
		}
	}
	w.faults++
	m.startOver(&w, a)
	if w.early.sent && int(w.early.from) == a {
		w.early = message{}
	}
	old := w.nodes[a]
	restart := func(w world, disk node, how string) {
		disk.proven = disk.proven && !m.keeps(startUnproven)
		disk.proven = disk.proven || disk.receipted && !m.keeps(receiptNeedsAPeer)
		disk.intact, disk.receipted = disk.receipted, false
		disk.heardOfMove = disk.heardOfMove || w.left.kept && int(w.left.of) == a // on any disk, it is a run that the copy lacks
		disk.entrant = a == entrant && !m.keeps(entrantIsOneRun)
		// A new incarnation is above the disk's, and anywhere among those it forgot.
		for next := disk.known[a] + 1; next <= old.known[a]+1; next++ {
			if next%2 == 0 && m.keeps(incarnationAbovePeers) {
				continue // it never repeats one
			}
			w.nodes[a] = disk
			w.nodes[a].known[a] = next
			emit(w, how, a, 0)
		}
	}
	restart(w, old, "%a restarts")
	if m.receipts {
		m.intactRestarts(w, a, worst, restart)
	}
	for e, more := old.epoch, m.full.has(a); more; e, more = m.epochs[e].parent, e != 0 {
		forgetful := old
		forgetful.epoch, forgetful.known = e, incarnations{}
		forgetful.known[a] = old.known[a]
		restart(w, forgetful, "%a restarts, and forgets what its full disk did not store")
	}
	if worst == rolledBack || old.marks != 0 {
		return // the evidence must survive
	}
	if m.rollbacks {
		m.witnessedRollbacks(w, a, restart)
	}
	damaged := old
	damaged.holds, damaged.lost, damaged.proven, damaged.hurt = false, true, false, max(old.hurt, emptied)
	restart(w, damaged, "%a finds damage")

	if m.afterwards {
		return
	}

	// An empty disk may be handed a stale map, and an old one has its own.
	for e, more := w.epoch, true; more; e, more = m.epochs[e].parent, e != 0 {
		blank := node{epoch: e, lost: true, hurt: emptied}
		restart(w, blank, "%a restarts with an empty disk")
		if m.ghosts && !w.ghost.sent && old.proven {
			haunted := w
			haunted.ghost = message{sent: true, from: uint8(a), sender: node{epoch: old.epoch, known: old.known, holds: old.holds, proven: true}}
			restart(haunted, blank, "%a starts on an empty disk, while its old process lives on as a ghost")
		}
		if worst == unhurt && e <= old.epoch {
			restart(w, node{epoch: e, proven: old.proven, hurt: rolledBack}, "%a restarts with an old disk")
			if e == old.epoch {
				restart(w, node{epoch: e, known: old.known, proven: old.proven, hurt: rolledBack}, "%a restarts with a slightly old disk")
			}
		}
	}
}

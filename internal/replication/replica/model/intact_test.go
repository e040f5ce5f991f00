package model

// A receipt is abstract here: a restart either finds one that its disk meets, or does not.

// leftBehind is a copy of a disk, beside the receipt that its first machine still has.
type leftBehind struct {
	kept bool
	of   uint8
	disk node
}

// intactRestarts has a node start again beside a receipt. That may be a stale one:
// the disk moves to another machine, and a copy from before the move then starts on the first.
func (m *protocol) intactRestarts(w world, a int, worst hurt, restart func(world, node, string)) {
	old := w.nodes[a]
	if old.proven || old.intact || !m.keeps(receiptOnlyWhenProven) {
		same := old
		same.receipted = true
		restart(w, same, "%a restarts, with a receipt")
		if !m.keeps(receiptFollowsEachSync) {
			same.holds = false
			restart(w, same, "%a restarts with an old disk, and a receipt as old")
		}
		if w.left == (leftBehind{}) {
			next, moved := w, old
			next.left, moved.heardOfMove = leftBehind{true, uint8(a), node{epoch: old.epoch, known: old.known, holds: old.holds}}, true
			restart(next, moved, "%a moves to another machine")
		}
	}
	if w.left.kept && int(w.left.of) == a && worst <= emptied {
		copied := w.left.disk
		copied.receipted, copied.hurt = true, rolledBack
		w.left = leftBehind{of: uint8(a), disk: node{receipted: true}}
		restart(w, copied, "%a starts on its first machine, with a copy from before the move")
	}
}

// tellOfMove has a hear from a node. A copy from before the move then lacks one of its marks.
func (m *protocol) tellOfMove(w *world, a int, from node) {
	n := &w.nodes[a]
	if !from.heardOfMove || n.heardOfMove {
		return
	}
	n.heardOfMove = true
	if int(w.left.of) == a {
		n.lost, n.proven, n.intact, n.hurt = true, false, false, emptied
		m.startOver(w, a)
	}
}

// resumes reports whether n's proof may end with the second listing of one peer.
func (m *protocol) resumes(n node, b int, peer node) bool {
	stores := !m.full.has(b) || !m.keeps(receiptNeedsAStoringPeer)
	return n.intact && stores && (peer.proven || peer.intact || !m.keeps(receiptNeedsASoundPeer))
}

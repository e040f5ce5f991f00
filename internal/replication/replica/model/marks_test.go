package model

// A mark is abstract here: a node either holds one that a rolled-back disk lacks, or does not.

// witnessedRollbacks has a node restart on an old disk, of which one sound peer
// has evidence. Other disks may be empty, damaged or rolled back in the same way.
func (m *protocol) witnessedRollbacks(w world, a int, restart func(world, node, string)) {
	old := w.nodes[a]
	for b, witness := range w.nodes[:m.nodes] {
		if b == a || witness.hurt != unhurt || !m.epochs[w.epoch].sources.has(b) {
			continue
		}
		next := w
		next.nodes[b].marks |= 1 << a
		restart(next, node{epoch: old.epoch, known: old.known, hurt: witnessed}, "%a restarts with an old disk, of which "+name(b)+" has evidence")
	}
}

// showMarks has a take in the marks of another node.
func (m *protocol) showMarks(w *world, a int, marks set) {
	n := &w.nodes[a]
	n.marks |= marks &^ (1 << a)
	if marks.has(a) && n.hurt == witnessed && m.keeps(lackingAMarkIsLoss) {
		n.lost, n.hurt = true, emptied
		m.startOver(w, a)
	}
}

// excuse drops the marks against a node that has proven itself.
func (w *world) excuse(a int) {
	for b := range w.nodes {
		w.nodes[b].marks &^= 1 << a
	}
}

// revert puts a node that confirmed the saved batch back with its memory, so that
// it stays proven. It is the only fault, and only the gateway has evidence.
func (m *protocol) revert(w world, a int, emit emitter) {
	if n := &w.nodes[a]; w.saved && w.savedBy.has(a) && w.faults == 0 && n.proven {
		n.holds, n.hurt, w.faults = false, reverted, uint8(m.faults)
		emit(w, "%a is put back with its memory", a, 0)
	}
}

// shownUp reports whether a search from the gateway that saved the batch would
// show either end of its barrier to be reverted.
func (m *protocol) shownUp(reader, peer node) bool {
	return reader.hurt == reverted && m.keeps(searchesCarryMarks) ||
		peer.hurt == reverted && m.keeps(searchesCarryMarks) && m.keeps(barriersCarryMarks)
}

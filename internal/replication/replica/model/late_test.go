package model

// late models evidence that comes at any time after the proofs that it bears on. A and B have saved the
// batch, and only the gateway has their marks. A proof is one step, since protocol covers its rounds.
//
// It is wrong if the gateway's search passes a barrier without the batch. It is also wrong if
// evidence leaves two replicas lost, though only one disk was hurt at a time, and only one was an old copy.
type late struct {
	faults  int // old and empty disks, in all; plain restarts are free
	without rule
}

// holders are the two replicas that saved the batch.
const holders set = 1<<0 | 1<<1

// lateReplica is what a replica's disk and memory say about its own mark.
type lateReplica struct {
	holds, lost, proven bool
	hurt                bool // its disk has been changed, and it has not been proven since
	lacks               bool // its history lacks its mark
	shown               bool // it is lost, and has been shown its own mark, which it hands on
	accuses             bool // it is lost by the gateway's marks, and shows them to its peers

	// These describe the first proof since it came to lack its mark, if that could have restored it.
	restorable bool
	sawLack    bool // the other holder lacked its own mark then
	doubted    bool // and had no excuse

	// These describe its last repair, which excuses its mark unless the other's refutes it.
	excused, refuted bool
	copied           bool // the other holder lacked its mark then
	unexcused        bool // and had no excuse
	trusted          bool // but had been restored
}

type lateWorld struct {
	replicas         [3]lateReplica
	faults, oldDisks uint8
	overlapped       bool // two disks have been hurt at once
}

func (late) start() (w lateWorld) {
	for a := range w.replicas {
		w.replicas[a] = lateReplica{holds: holders.has(a), proven: true}
	}
	return w
}

func (m late) steps(w lateWorld, visit func(lateWorld, step)) {
	for a := range w.replicas {
		try := func(how string, change func(*lateWorld, *lateReplica)) {
			next := w
			change(&next, &next.replicas[a])
			visit(next, step{format: how, a: a})
		}
		try("%a restarts", func(_ *lateWorld, r *lateReplica) {
			r.proven = false
			r.restorable = r.restorable && m.without != proofsAreStored
		})
		try("%a tries to prove itself", func(w *lateWorld, _ *lateReplica) { m.prove(w, a) })
		try("%a is shown the gateway's marks", func(_ *lateWorld, r *lateReplica) { m.show(r, true) })
		try("%a is shown its own mark alone", func(_ *lateWorld, r *lateReplica) { m.show(r, false) })
		if int(w.faults) < m.faults && holders.has(a) {
			try("%a restarts with an old disk", func(w *lateWorld, _ *lateReplica) { w.hurt(a, false) })
			try("%a restarts with an empty disk", func(w *lateWorld, _ *lateReplica) { w.hurt(a, true) })
		}
	}
}

func (w *lateWorld) hurt(a int, emptied bool) {
	w.faults++
	if !emptied {
		w.oldDisks++
	}
	w.overlapped = w.overlapped || w.replicas[1-a].hurt
	w.replicas[a] = lateReplica{lost: emptied, hurt: true, lacks: true}
}

// show has a replica check its own mark, and the other holder's too if they come together.
func (m late) show(r *lateReplica, together bool) {
	switch {
	case !r.lacks:
	case r.lost:
		r.shown, r.accuses = true, r.accuses || together
	case r.excused && (!together || !r.refuted):
	case !r.excused && r.restorable && (!together || !r.doubted):
		r.excused, r.refuted = true, r.doubted
		r.copied, r.unexcused, r.trusted = r.sawLack, r.doubted, false
	default:
		r.lost, r.proven, r.restorable = true, false, false
		r.shown, r.accuses = true, together
	}
}

func (m late) prove(w *lateWorld, a int) {
	r := &w.replicas[a]
	if r.proven {
		return
	}
	for b := range w.replicas {
		peer := &w.replicas[b]
		if b != a && r.accuses {
			m.show(peer, true)
		}
		if b != a && r.shown && peer.unexcused && !peer.trusted && m.without != oldDiskVoidsItsCopies {
			peer.lost, peer.proven = true, false
		}
	}
	if w.twoLost() {
		return
	}
	for _, peer := range w.replicas {
		r.holds = r.holds || peer.holds
	}
	if holders.has(a) {
		m.record(r, w.replicas[1-a])
	}
	r.proven, r.lost, r.hurt = true, false, false
	r.shown, r.accuses = false, false
}

// record has a holder keep what its proof was told by the other.
func (m late) record(r *lateReplica, other lateReplica) {
	unexcused := other.lacks && !other.excused
	if !r.lost {
		copiedOldDisk := other.copied && m.without != copiesRestoreNothing
		if r.lacks && !r.restorable && !other.lost && !copiedOldDisk {
			r.restorable, r.sawLack, r.doubted = true, other.lacks, unexcused && m.without != proofKeepsHistories
		}
		return
	}
	restored := other.restorable && !other.doubted && m.without != peersTellProofs
	mutual := other.excused && other.unexcused && !other.trusted && m.without != repairsAreNotMutual
	r.excused, r.restorable = true, false
	r.copied, r.unexcused, r.trusted = other.lacks, unexcused, restored
	r.refuted = (unexcused && !restored || mutual) && m.without != repairKeepsHistories
}

func (w *lateWorld) twoLost() bool { return w.replicas[0].lost && w.replicas[1].lost }

func (m late) wrong(w lateWorld) string {
	if w.twoLost() && !w.overlapped && w.oldDisks < 2 {
		return "two replicas are lost, though only one disk was hurt at a time"
	}
	passing := 0
	for _, r := range w.replicas {
		m.show(&r, true)
		if r.proven && !r.holds {
			passing++
		}
	}
	if passing >= 2 {
		return "the gateway's search passes a barrier without the batch"
	}
	return ""
}

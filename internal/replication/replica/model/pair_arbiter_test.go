package model

// The arbiter: a third node keeps the pair's incarnations and marks, in memory only. A member that cannot reach the other
// asks the arbiter whether it has been replaced. Proofs and writes do not need the arbiter, but a run that is proven
// during an arbiter's term confirms nothing until it has registered there.
//
// The arbiter here knows nothing of epochs. One that keeps a record for each term only refuses more, or forgets as in a restart.

func (m *pairModel) arbiterSteps(w pairWorld, a int, emit pairEmitter) {
	for b, p := range w.processes {
		if m.present(&w, b) && pairAB.has(int(p.node)) {
			m.poll(w, a, b, emit)
			m.register(w, a, b, emit)
		}
	}
}

// poll has the arbiter ask a member what it knows. That lets the arbiter vouch for the other member.
func (m *pairModel) poll(w pairWorld, a, b int, emit pairEmitter) {
	arbiter, member := &w.processes[a], &w.processes[b]
	if !member.proven && m.keeps(pollsProvenOnly) {
		return
	}
	arbiter.known[nodeA] = max(arbiter.known[nodeA], member.known[nodeA])
	arbiter.known[nodeB] = max(arbiter.known[nodeB], member.known[nodeB])
	if m.keeps(vouchOnTheOthersWord) {
		arbiter.vouchesFor |= pairAB &^ (1 << member.node)
	} else {
		arbiter.vouchesFor |= 1 << member.node
	}
	if member.holds && m.kinds&seenRestore != 0 {
		arbiter.marks |= 1 << member.node
	}
	emit(w, "%a polls %b", a, b)
}

// register has a member tell the arbiter of its run. The arbiter need not have polled anybody.
func (m *pairModel) register(w pairWorld, a, b int, emit pairEmitter) {
	arbiter, member := &w.processes[a], &w.processes[b]
	caughtUp := member.proven && member.caughtUpAs == member.run()
	if member.cleared || m.epochs[member.epoch].term == 0 || !caughtUp && m.keeps(registerOnceCaughtUp) {
		return
	}
	run := member.run()
	if !member.proven {
		run = w.lastRun[member.node] + 1
	}
	arbiter.known[member.node] = max(arbiter.known[member.node], run)
	member.cleared = true
	emit(w, "%b registers with %a", a, b)
}

// vouches reports whether the arbiter would tell a member that it is still the latest run of its node.
func (m *pairModel) vouches(arbiter, member *pairProcess) bool {
	asksAs := member.caughtUpAs
	if !m.keeps(asksAsTheRunThatCaughtUp) {
		asksAs = member.run()
	}
	switch {
	case !arbiter.vouchesFor.has(int(member.node)):
	case arbiter.known[member.node] > asksAs && m.keeps(arbiterRefusesReplaced):
	case member.restored && arbiter.marks.has(int(member.node)) && m.keeps(arbiterShowsMarks):
	default:
		return true
	}
	return false
}

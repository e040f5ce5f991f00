package model

// The lease: the map names one run of each member, and a gateway that has its standing lets a named run answer alone.
// A later run confirms nothing until control has named it, and has outwaited the gateways that still have an earlier map.

// pairGateways is the worst that the gateways with their standing may believe.
//
// No clock is read. A standing is timed from when it was asked for, and control waits for longer than it lasts. So if clocks
// run at bounded rates, a wait that begins after a change ends only when each gateway has that change or has no standing.
type pairGateways struct {
	// oldest is the earliest epoch that one may have.
	oldest uint8
	// named is the run of each member in control's map, and honoured are the runs in any map that a gateway may have.
	named    [nodeW]uint8
	honoured [nodeW]set
	// outwaited means that control has finished such a wait since it last changed the map.
	outwaited bool
}

// outwait ends control's wait. Beside an arbiter, that is the way to end a term when the members cannot.
func (m *pairModel) outwait(w pairWorld, emit pairEmitter) {
	if e := m.epochs[w.epoch]; e.term == 0 || m.design != byLease && !e.dismissed {
		return
	}
	g := &w.gateways
	g.outwaited = true
	if !m.keeps(clocksKeepRunning) {
		emit(w, "control outwaits the gateways, of which one is frozen with its clocks", 0, 0)
		return
	}
	g.oldest = w.epoch
	for n, run := range g.named {
		g.honoured[n] &= 1 << run
	}
	emit(w, "control outwaits the gateways", 0, 0)
}

func (m *pairModel) leaseSteps(w pairWorld, a int, emit pairEmitter) {
	p, e, g := w.processes[a], m.epochs[w.epoch], &w.gateways
	if m.design != byLease || m.controlDown || e.term == 0 || e.dismissed || p.caughtUpAs == 0 || m.epochs[p.epoch].term != e.term {
		return
	}
	switch run, named := p.caughtUpAs, g.named[p.node]; {
	case run == named && p.proven && (run == p.run() || !m.keeps(onlyTheNamedRunIsCleared)) && (g.outwaited || !m.keeps(successorOutwaits)):
		w.processes[a].cleared = true
		emit(w, "control lets %a confirm", a, 0)
	case run > named || run < named && !m.keeps(namesOnlyRise):
		g.named[p.node], g.outwaited = run, false
		g.honoured[p.node] |= 1 << run
		emit(w, "control names the run of %a", a, 0)
	}
}

package model

// The early third: C becomes a member at once, and is hollow until it has copied the shard's history.
// Meanwhile it confirms new batches and serves barriers, but answers no search.

// fetch has a proof take the batch from its peers. A hollow member skips all that it may.
func (m *pairModel) fetch(w *pairWorld, p *pairProcess, peers []int) {
	holders, early := 0, 0
	for _, b := range peers {
		if w.processes[b].holds {
			holders++
		}
		if w.processes[b].heldEarly {
			early++
		}
	}
	history := holders == 2
	if !m.keeps(hollowSkipsWhatBothHold) {
		history = early > 0
	}
	p.skipped = p.skipped || p.hollow && history
	p.holds = p.holds || holders > 0 && !p.skipped
}

// fill has a hollow member copy the history from one proven member.
func (m *pairModel) fill(w pairWorld, a int, emit pairEmitter) {
	if p := &w.processes[a]; !p.hollow || !m.serves(p) || m.slowCopy {
		return
	}
	w.processes[a].hollow, w.processes[a].skipped = false, false
	m.pull(w, a, m.epochs[w.processes[a].epoch].members, func(next pairWorld, b int) {
		emit(next, "%a copies the history from %b", a, b)
	})
}

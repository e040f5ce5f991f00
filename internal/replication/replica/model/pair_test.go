package model

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The pair model compares designs by which a shard that has shrunk to A and B could answer while one of the two is away.
// journal/cluster/zone-and-a-node.md describes them, and says which was chosen.
// This file has what they share: today's protocol, with one batch. The main model checks a proof's two rounds,
// so here a proof is one step, which takes an incarnation above all earlier ones.
//
// A node may have two processes, and both can do everything. A trace names the second in lower case.

// design is a way to answer with one member in reach. The product has only the first.
type design string

const (
	bothNeeded   design = "today"
	byLease      design = "lease"
	byArbiter    design = "arbiter"
	byEarlyThird design = "early third"
)

// The first four slots hold the first process of each node.
const (
	nodeA = iota
	nodeB
	nodeC     // a third member
	nodeW     // the arbiter
	pairSlots = 6
)

// pairSize bounds an exploration.
type pairSize struct {
	design design
	// script is control's series of epochs, such as "appoints, adds C, releases".
	// The shard starts with three members if the script starts by dropping C, and otherwise as a pair.
	script string
	// restarts counts those that lose nothing on disk: of a process, which keeps its receipt, or of a machine.
	restarts uint8
	// mishaps counts the faults of the kinds given.
	mishaps uint8
	kinds   mishap
	// spared are the nodes that suffer no mishap.
	spared set
	// quietGhost allows one second process, with an empty disk. The first then serves no proof, as in the main model.
	// Only the arbiter may restart, since the first would come back as an old disk.
	quietGhost bool
	// delays lets the gateway keep a confirmation while anything else happens. Otherwise both come at once.
	delays bool
}

type pairModel struct {
	pairSize
	without rule
	epochs  []pairEpoch
	// The rest describes a scene. Safety needs none of it, since any step may be put off for ever.
	away                  set
	controlDown, slowCopy bool
}

func newPair(z pairSize, without rule) *pairModel {
	return &pairModel{pairSize: z, without: without, epochs: pairEpochs(z.script)}
}

func (m *pairModel) keeps(r rule) bool { return m.without != r }

// pairProcess is a replica or an arbiter.
type pairProcess struct {
	started     bool
	node, epoch uint8
	// known is the latest incarnation of each member. Its own is the last that was proven, or 0 after a start with no receipt.
	known                       [nodeW]uint8
	holds, proven, intact, lost bool
	// caughtUpAs is the run in which it pulled all of the other member's log during this term, or 0. A receipt hands it on.
	caughtUpAs uint8
	// cleared means that it may confirm: no earlier run of its node can still answer alone.
	cleared bool
	// hollow means that it has yet to copy the shard's history, and skipped that it takes the batch for part of that.
	hollow, skipped bool
	// heldEarly means that it had the batch before C was added.
	heldEarly bool
	// restored means that it was put back with its memory.
	restored bool
	// An arbiter may vouch for those in vouchesFor, and has seen the batch at those in marks.
	vouchesFor, marks set
}

func (p *pairProcess) run() uint8 { return p.known[p.node] }

// replacedFor reports whether another process knows of a later run of p's node.
func (p *pairProcess) replacedFor(other *pairProcess) bool { return other.known[p.node] > p.run() }

func (p *pairProcess) learn(from *pairProcess) {
	for n, run := range from.known {
		if n != int(p.node) {
			p.known[n] = max(p.known[n], run)
		}
	}
}

// pairVote is a confirmation that the gateway keeps.
type pairVote struct {
	sent        bool
	node, epoch uint8
	known       [nodeW]uint8
}

type pairWorld struct {
	processes         [pairSlots]pairProcess
	lastRun           [nodeW]uint8
	epoch             uint8 // control's
	reported          set   // as caught up, at any time in control's epoch
	restarts, mishaps uint8
	vote              pairVote
	saved             bool
	gateways          pairGateways
}

// label is the number for which a step prints a process's name.
func (w *pairWorld) label(slot int) int {
	letter := "ABCW"[w.processes[slot].node]
	if slot > nodeW {
		letter += 'a' - 'A'
	}
	return int(letter - 'A')
}

// pairEmitter takes a next state, and the slots for %a and %b.
type pairEmitter func(next pairWorld, format string, a, b int)

func (m *pairModel) start() (w pairWorld) {
	w.lastRun = [nodeW]uint8{nodeA: 1, nodeB: 1}
	w.processes[nodeC] = pairProcess{started: strings.Contains(m.script, "adds C"), node: nodeC, hollow: m.design == byEarlyThird}
	if m.epochs[0].members.has(nodeC) {
		w.lastRun[nodeC] = 1
	}
	for n := range uint8(nodeW) {
		if m.epochs[0].members.has(int(n)) {
			w.processes[n] = pairProcess{started: true, node: n, known: w.lastRun, proven: true, cleared: true}
		}
	}
	w.processes[nodeW] = pairProcess{started: m.design == byArbiter, node: nodeW}
	return w
}

func (m *pairModel) steps(w pairWorld, visit func(pairWorld, step)) {
	emit := func(next pairWorld, format string, a, b int) {
		if next != w {
			visit(next, step{format, next.label(a), next.label(b)})
		}
	}
	if m.pastHarm(&w) {
		return
	}
	m.upkeep(w, emit)
	for a := range w.processes {
		if m.present(&w, a) {
			m.confirm(w, a, emit)
			m.faults(w, a, emit)
		}
	}
}

// pastHarm reports whether every replica has the saved batch, and no fault is left that could take it away.
func (m *pairModel) pastHarm(w *pairWorld) bool {
	lacks := func(p pairProcess) bool { return p.started && p.node != nodeW && !p.holds }
	return w.saved && w.mishaps == m.mishaps && !slices.ContainsFunc(w.processes[:], lacks)
}

func (m *pairModel) present(w *pairWorld, a int) bool {
	return w.processes[a].started && !m.away.has(int(w.processes[a].node))
}

// serves reports whether a process is a proven member, by its own epoch.
func (m *pairModel) serves(p *pairProcess) bool {
	return p.proven && m.epochs[p.epoch].members.has(int(p.node))
}

// upkeep has the steps that are neither writes nor faults.
func (m *pairModel) upkeep(w pairWorld, emit pairEmitter) {
	for a := range w.processes {
		if !m.present(&w, a) {
			continue
		}
		if w.processes[a].node == nodeW {
			m.arbiterSteps(w, a, emit)
			continue
		}
		for e := w.epoch; e > w.processes[a].epoch; e-- {
			next := w
			m.adopt(&next.processes[a], e)
			emit(next, heardOfEpoch[e], a, 0)
		}
		m.prove(w, a, emit)
		m.catchUp(w, a, emit)
		m.leaseSteps(w, a, emit)
		m.fill(w, a, emit)
	}
	if !m.controlDown {
		m.outwait(w, emit)
		m.nextEpoch(w, emit)
	}
}

var heardOfEpoch = func() (formats [10]string) {
	for e := range formats {
		formats[e] = fmt.Sprint("%a hears of epoch ", e)
	}
	return formats
}()

func (m *pairModel) adopt(p *pairProcess, e uint8) {
	if m.epochs[e].term != m.epochs[p.epoch].term {
		p.cleared = p.proven
		if m.keeps(eachTermStartsAfresh) {
			p.caughtUpAs = 0
		}
	}
	if !m.keeps(hollowSkipsWhatBothHold) && p.epoch == 0 && e > 0 {
		p.heldEarly = p.holds
	}
	p.epoch = e
}

// pull visits each state in which a member has just pulled all that a proven fellow has, in their epoch.
func (m *pairModel) pull(w pairWorld, a int, fellows set, visit func(next pairWorld, b int)) {
	p := &w.processes[a]
	for b := range w.processes {
		peer := &w.processes[b]
		if !m.present(&w, b) || !(fellows &^ (1 << p.node)).has(int(peer.node)) || !m.serves(peer) || peer.epoch != p.epoch {
			continue
		}
		if p.replacedFor(peer) || peer.replacedFor(p) {
			continue
		}
		next := w
		next.processes[a].holds = p.holds || peer.holds && !p.skipped
		next.processes[a].learn(peer)
		next.processes[b].learn(p)
		visit(next, b)
	}
}

// catchUp has a member pull from the other, and tell control if that is waiting for it.
func (m *pairModel) catchUp(w pairWorld, a int, emit pairEmitter) {
	p := w.processes[a]
	if !m.serves(&p) {
		return
	}
	if e := m.epochs[p.epoch]; e.pair.has(int(p.node)) && p.caughtUpAs != p.run() {
		if !m.keeps(aloneOnceCaughtUp) {
			next := w
			next.processes[a].caughtUpAs = p.run()
			emit(next, "%a takes itself to have caught up", a, 0)
		}
		m.pull(w, a, e.pair, func(next pairWorld, b int) {
			next.processes[a].caughtUpAs = p.run()
			emit(next, "%a catches up with %b", a, b)
		})
	}
	awaited, releases := m.awaited(w.epoch), m.epochs[w.epoch].dismissed
	switch {
	case m.controlDown || p.epoch != w.epoch || !(awaited &^ w.reported).has(int(p.node)):
		return
	case releases && !p.cleared && m.keeps(releaseNeedsCleared), p.hollow && m.keeps(hollowDelaysCommit):
		return
	}
	w.reported |= 1 << p.node
	if awaited == 1<<p.node || releases && !m.keeps(releaseNeedsCaughtUp) {
		emit(w, "%a reports the epoch", a, 0)
	}
	m.pull(w, a, awaited, func(next pairWorld, b int) { emit(next, "%a pulls from %b, and reports that", a, b) })
}

// prove has a member prove itself from a process of each other source, or by its receipt from one.
func (m *pairModel) prove(w pairWorld, a int, emit pairEmitter) {
	p := &w.processes[a]
	e := m.epochs[p.epoch]
	if p.proven || !e.members.has(int(p.node)) {
		return
	}
	needed := (e.members | e.leaving) &^ (1 << p.node)
	usable := func(b int) bool {
		peer := &w.processes[b]
		if !m.present(&w, b) || !needed.has(int(peer.node)) || peer.epoch > p.epoch {
			return false
		}
		return peer.run() == 0 || !peer.replacedFor(p) && (!m.quietGhost || peer.run() == w.lastRun[peer.node])
	}
	for b := range w.processes {
		if !usable(b) {
			continue
		}
		first := &w.processes[b]
		if bits.OnesCount8(uint8(needed)) == 1 || p.intact && first.proven && !p.replacedFor(first) {
			m.proveFrom(w, a, []int{b}, "%a proves itself from %b", emit)
		}
		for c := b + 1; c < pairSlots; c++ {
			if second := &w.processes[c]; usable(c) && second.node != first.node && !outdated(first, second) && !outdated(second, first) {
				m.proveFrom(w, a, []int{b, c}, "%a proves itself from %b and its other peer", emit)
			}
		}
	}
}

func outdated(p, other *pairProcess) bool { return p.run() != 0 && p.replacedFor(other) }

func (m *pairModel) proveFrom(w pairWorld, a int, peers []int, how string, emit pairEmitter) {
	p := &w.processes[a]
	anyLost, resumes := p.lost, m.design == byLease && p.intact
	for _, b := range peers {
		peer := &w.processes[b]
		if peer.lost && anyLost {
			return
		}
		anyLost, resumes = anyLost || peer.lost, resumes && !p.replacedFor(peer)
		m.adopt(peer, p.epoch)
		p.learn(peer)
	}
	if !resumes { // A lease passes to a run that has the receipt, as if the process had only paused.
		w.lastRun[p.node]++
		p.known[p.node] = w.lastRun[p.node]
		p.cleared = p.cleared && !m.keeps(registerOnceCaughtUp)
	}
	m.fetch(&w, p, peers)
	p.proven, p.intact, p.lost = true, false, false
	p.cleared = p.cleared || m.epochs[p.epoch].term == 0 || !m.keeps(confirmOnceCleared)
	for _, b := range peers {
		w.processes[b].learn(p)
	}
	emit(w, how, a, peers[0])
}

// confirms reports whether a process would confirm a batch.
func (m *pairModel) confirms(p *pairProcess) bool {
	e := m.epochs[p.epoch]
	return m.serves(p) && p.cleared && (e.term == 0 || e.pair.has(int(p.node)) || !m.keeps(outsiderAwaitsRelease))
}

// confirm has a member store the batch and confirm it.
func (m *pairModel) confirm(w pairWorld, a int, emit pairEmitter) {
	p := &w.processes[a]
	if w.saved || !m.confirms(p) {
		return
	}
	p.holds = true
	if m.design == byEarlyThird { // Elsewhere, a copy that saves nothing could only make a wrong answer less likely.
		emit(w, "%a stores the batch, and its confirmation is lost", a, 0)
	}
	if !m.delays {
		for b := a + 1; b < pairSlots; b++ {
			if peer := &w.processes[b]; m.present(&w, b) && m.confirms(peer) && saves(p.vote(), peer.vote()) {
				next := w
				next.processes[b].holds, next.saved = true, true
				emit(next, "%a and %b save the batch", a, b)
			}
		}
	} else if !w.vote.sent {
		w.vote = p.vote()
		emit(w, "%a confirms", a, 0)
	} else if saves(w.vote, p.vote()) {
		w.saved, w.vote = true, pairVote{}
		emit(w, "%a confirms, and the batch is saved", a, 0)
	}
}

func (p *pairProcess) vote() pairVote { return pairVote{true, p.node, p.epoch, p.known} }

// saves applies the real quorum rule.
func saves(first, second pairVote) bool {
	var q replica.Quorum
	q.Add(first.message())
	return q.Add(second.message())
}

func (v pairVote) message() (shardmap.NodeID, *msg.Confirm) {
	c := &msg.Confirm{Epoch: shardmap.Epoch(v.epoch), Slot: uint32(v.node)}
	for _, run := range v.known {
		c.Known = append(c.Known, msg.Incarnation(run))
	}
	return id(int(v.node)), c
}

// answers says how a process could give a complete answer, or is "". It passes over the peers that skip reports.
func (m *pairModel) answers(w *pairWorld, a int, skip func(*pairProcess) bool) string {
	p := &w.processes[a]
	if !m.present(w, a) || p.node == nodeW || p.hollow && m.keeps(hollowDoesNotAnswer) {
		return ""
	}
	for b := range w.processes {
		peer := &w.processes[b]
		if !m.present(w, b) || peer.node == p.node || skip(peer) {
			continue
		}
		if m.serves(p) && m.serves(peer) && p.epoch == peer.epoch && !p.replacedFor(peer) && !peer.replacedFor(p) {
			return "after a barrier with " + name(w.label(b))
		}
		if peer.node == nodeW && m.mayAnswerAlone(w, p) && m.vouches(peer, p) {
			return "on the word of " + name(w.label(b))
		}
	}
	if m.design == byLease && m.mayAnswerAlone(w, p) && w.gateways.honoured[p.node].has(int(p.caughtUpAs)) {
		return "by its lease"
	}
	return ""
}

// mayAnswerAlone has the conditions that the lease and the arbiter share.
func (m *pairModel) mayAnswerAlone(w *pairWorld, p *pairProcess) bool {
	e := m.epochs[p.epoch]
	current := p.epoch >= w.gateways.oldest || !m.keeps(searchCarriesEpoch)
	return p.caughtUpAs != 0 && current && e.pair.has(int(p.node)) && (!e.dismissed || !m.keeps(dismissalEndsAnswers))
}

func (m *pairModel) wrong(w pairWorld) string {
	for a := range w.processes {
		if !w.saved || w.processes[a].holds {
			continue
		}
		if how := m.answers(&w, a, func(peer *pairProcess) bool { return peer.holds && !w.processes[a].skipped }); how != "" {
			return name(w.label(a)) + " answers " + how + ", without the batch"
		}
	}
	return ""
}

package model

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const nodes = 4

// size bounds an exploration.
type size struct {
	nodes   int // 3, or 4 for a member that has never held the shard
	changes int // of epoch: a whole move is 3
	// script, if set, is the only series of changes, such as "drops C, commits".
	script string
	faults int // restarts, in all, with any kind of disk
	// delays lets a listing wait in the network while anything else happens.
	delays bool
	// ghosts lets a process that has been replaced go on running.
	ghosts bool
	// rollbacks adds those of which somebody has evidence, of disks and of memory.
	rollbacks bool
	// afterwards keeps the faults until the batch is saved and the script has ended, and leaves out old and empty disks.
	afterwards bool
	// full are the nodes that serve pulls from memory, so that any restart may make them forget.
	full set
	// noRoom are the nodes that may also prove themselves without fetching.
	noRoom set
	// receipts lets a restart find its disk intact, and then prove itself from one peer.
	receipts bool
}

type protocol struct {
	size
	without rule
	epochs  []epoch
}

func newProtocol(z size, without rule) *protocol {
	m := &protocol{size: z, without: without}
	if z.script != "" {
		m.changes = len(strings.Split(z.script, ", "))
	}
	m.grow(firstEpoch(), 0, m.changes)
	return m
}

func (m *protocol) keeps(r rule) bool { return m.without != r }

// incarnations are ranks: only their order matters. They are kept even, so that
// a new one can fall between any two. 0 is none.
type incarnations [nodes]uint8

// node is one replica. It holds the batch only once that is durable, since
// nothing is confirmed or listed before then.
type node struct {
	epoch                      uint8
	known                      incarnations
	holds, lost, proven        bool
	entrant                    bool // control has named this run for a swap
	receipted, intact          bool // the disk that is starting meets a receipt; so did this run's
	heardOfMove                bool // it knows of a run on the second machine
	told, pulled, pulledProven set
	pulledLost                 set  // those of pulled that were lost
	listed, listedBatch        set  // the peers of a proof with no room, and those of them that had the batch
	marks                      set  // the nodes against which it has evidence
	hurt                       hurt // for the fault model only
}

// message is a confirmation or a listing on its way.
type message struct {
	sent     bool
	from, to uint8
	sender   node
	second   bool // the listing answers a pull of a proof's second round
}

type world struct {
	nodes    [nodes]node
	epoch    uint8 // control's
	reported set   // as synced, at any time in control's epoch
	faults   uint8
	saved    bool
	savedBy  set // only with rollbacks
	// A quorum is two confirmations, so the gateway need only keep one. Saving at
	// once is the worst case: the promise then binds soonest.
	vote    message
	listing message
	ghost   message
	early   message // what a replica read before it had the batch
	left    leftBehind
}

func (m *protocol) start() (w world) {
	for n := range 3 {
		w.nodes[n] = node{known: incarnations{2, 2, 2}, proven: true}
	}
	w.nodes[3] = node{known: incarnations{3: 2}}
	return m.tidy(w)
}

func (m *protocol) steps(w world, visit func(world, step)) {
	emit := func(next world, format string, a, b int) {
		if next != w {
			visit(m.tidy(next), step{format, a, b})
		}
	}
	for _, move := range m.epochs[w.epoch].moves {
		if w.reported&move.synced == move.synced {
			next := w
			next.epoch, next.reported = move.to, 0
			next.nodes[entrant].entrant = m.epochs[move.to].Swapping() || w.nodes[entrant].entrant
			emit(next, move.step.format, move.step.a, 0)
		}
	}
	for a := range m.nodes {
		for e := w.epoch; e > w.nodes[a].epoch; e = m.epochs[e].parent {
			next := w
			m.adopt(&next, a, e)
			emit(next, "%a hears of epoch %n", a, int(m.epochs[e].Epoch))
		}
		m.writes(w, a, emit)
		for b := range m.nodes {
			if b != a && m.epochs[w.nodes[a].epoch].sources.has(b) {
				m.pulls(w, a, b, emit)
			}
		}
		if int(w.faults) < m.faults && (!m.afterwards || w.saved && len(m.epochs[w.epoch].moves) == 0) {
			m.restarts(w, a, emit)
		}
		if m.rollbacks {
			m.revert(w, a, emit)
		}
	}
	if l := w.listing; l.sent {
		next := w
		next.listing = message{}
		emit(next, "the listing is lost", 0, 0)
		m.apply(&next, int(l.to), int(l.from), l.sender, l.second)
		emit(next, "%a gets the listing from %b", int(l.to), int(l.from))
	}
	if g := w.ghost; g.sent && !w.saved && m.serves(int(g.from), g.sender) {
		w.ghost.sender.holds = true
		m.confirm(w, int(g.from), g.sender, "the ghost of %a confirms", emit)
	}
}

type emitter func(next world, format string, a, b int)

func (m *protocol) serves(a int, n node) bool {
	e := &m.epochs[n.epoch]
	return n.proven && e.members.has(a) && e.Serving()
}

// writes has a store the batch and confirm it. Holding it any sooner could only
// make a wrong answer less likely.
func (m *protocol) writes(w world, a int, emit emitter) {
	n := w.nodes[a]
	if w.saved || !m.serves(a, n) {
		return
	}
	if !m.keeps(confirmReadsLate) {
		next := w
		next.early = message{sent: true, from: uint8(a), sender: n}
		emit(next, "%a reads the incarnations", a, 0)
	}
	w.nodes[a].holds = true
	m.confirm(w, a, n, "%a confirms", emit)
	if w.early.sent && int(w.early.from) == a {
		m.confirm(w, a, w.early.sender, "%a confirms with what it read earlier", emit)
	}
}

func (m *protocol) confirm(w world, a int, n node, how string, emit emitter) {
	vote := message{sent: true, from: uint8(a), sender: node{epoch: n.epoch, known: n.known}}
	if !w.vote.sent {
		w.vote = vote
		emit(w, how, a, 0)
		return
	}
	first, second := m.confirmation(w.vote), m.confirmation(vote)
	if !m.keeps(quorumInOneEpoch) && first.Epoch != second.Epoch {
		first, second = &msg.Confirm{Known: make([]msg.Incarnation, 2)}, &msg.Confirm{Slot: 1, Known: make([]msg.Incarnation, 2)}
	}
	var q replica.Quorum
	if q.Add(id(int(w.vote.from)), first); q.Add(id(a), second) {
		if m.rollbacks && w.faults == 0 {
			w.savedBy = 1<<w.vote.from | 1<<a
		}
		w.saved, w.vote, w.early = true, message{}, message{}
		emit(w, how+", and the batch is saved", a, 0)
	}
}

func (m *protocol) confirmation(vote message) *msg.Confirm {
	e := &m.epochs[vote.sender.epoch]
	c := &msg.Confirm{Epoch: e.Epoch}
	for slot, source := range e.Sources() {
		if source == id(int(vote.from)) {
			c.Slot = uint32(slot)
		}
		c.Known = append(c.Known, msg.Incarnation(vote.sender.known[source-1]))
	}
	if !m.keeps(gatewayDropsSuperseded) {
		clear(c.Known)
	}
	return c
}

// pulls has a pull from b. A node that is no source pulls as a learner.
func (m *protocol) pulls(w world, a, b int, emit emitter) {
	asker := w.nodes[a]
	if !m.epochs[asker.epoch].sources.has(a) && !asker.lost && !m.awaited(w.epoch).has(a) {
		return // a learner that holds less is only the more dangerous
	}
	if asker.epoch < w.nodes[b].epoch && m.keeps(lowerEpochRefused) {
		return // a hears of b's epoch, which is a step already
	}
	if asker.epoch > w.nodes[b].epoch && m.keeps(pullAdoptsEpoch) {
		m.adopt(&w, b, asker.epoch)
	}
	known := asker.known
	if !m.keeps(peersStoreIncarnation) {
		known[a] = 0
	}
	if m.keeps(pullsShowMarks) {
		m.showMarks(&w, b, asker.marks)
	}
	m.tellOfMove(&w, b, asker)
	m.learn(&w, b, known)
	emit(w, "%b serves a pull from %a, whose reply is lost", a, b)
	sender := w.nodes[b]
	if m.delays && !w.listing.sent {
		next := w
		next.listing = message{true, uint8(b), uint8(a), node{known: sender.known, holds: sender.holds, lost: sender.lost, proven: sender.proven, intact: sender.intact, heardOfMove: sender.heardOfMove}, m.enough(asker, asker.told, m.epochs[asker.epoch].sources&^(1<<a))}
		emit(next, "%b serves a pull from %a, whose reply is delayed", a, b)
	}
	if m.noRoom.has(a) {
		next := w
		m.skip(&next, a, b, sender)
		emit(next, "%a pulls from %b, and has no room to fetch", a, b)
	}
	m.apply(&w, a, b, sender, true)
	emit(w, "%a pulls from %b", a, b)
}

// apply has a take in a listing from b.
func (m *protocol) apply(w *world, a, b int, sender node, second bool) {
	n := &w.nodes[a]
	m.showMarks(w, a, sender.marks)
	m.tellOfMove(w, a, sender)
	known, own := sender.known, n.known[a]
	if !m.keeps(pullsHandOnIncarnations) {
		known = incarnations{}
		known[a] = sender.known[a]
	}
	if m.learn(w, a, known); n.known[a] != own {
		return
	}
	n.holds = n.holds || sender.holds
	e, self := &m.epochs[n.epoch], set(1<<a)
	needed := e.sources &^ self
	if !m.keeps(proofIncludesLeaving) {
		needed = e.members &^ self
	}
	if !m.keeps(proofFromEveryPeer) {
		needed &= n.pulled | 1<<b
	}
	if m.resumes(*n, b, sender) {
		needed = 1 << b
	}
	second = second && m.enough(*n, n.told, needed) || !m.keeps(proofHasTwoRounds)
	stale := false // from before some restart that a has heard of
	for o := range nodes {
		stale = stale || m.delays && sender.known[o] < n.known[o]
	}
	if stale {
		return
	}
	n.told |= 1 << b
	anotherLost := n.pulledLost&^(1<<b) != 0 && m.keeps(oneLostPeer)
	trusted := !sender.lost || !anotherLost && (!n.lost || !m.keeps(lostPeersDoNotCount))
	if m.entering(*n) {
		trusted = sender.proven || !m.keeps(entrantTrustsProvenOnly)
	}
	if second && trusted {
		n.pulled |= 1 << b
		n.pulledLost &^= 1 << b
		if sender.lost && m.faults > 2 { // with fewer, no replica restarts beside two lost ones
			n.pulledLost |= 1 << b
		}
	}
	if sender.proven || !m.keeps(syncFromProvenOnly) {
		n.pulledProven |= 1 << b
	}
	if !e.sources.has(a) {
		if n.pulledProven&e.members == e.members || n.pulledProven != 0 && !m.keeps(learnerPullsFromAll) {
			n.lost = false
		}
	} else if m.enough(*n, n.pulled, needed) && (n.hurt != reverted || n.holds) {
		n.proven, n.intact, n.lost, n.hurt = true, false, false, unhurt
		w.excuse(a)
	}
}

// skip has a take in a listing from b, and fetch nothing.
func (m *protocol) skip(w *world, a, b int, sender node) {
	n := &w.nodes[a]
	own, e := n.known[a], &m.epochs[n.epoch]
	m.showMarks(w, a, sender.marks)
	m.learn(w, a, sender.known)
	if n.known[a] != own || n.proven || n.lost || !e.Settled() || len(e.Members) != 3 || !e.members.has(a) {
		return
	}
	peers := e.members &^ (1 << a)
	if n.told&peers == peers && sender.proven {
		n.listedBatch &= n.listed
		n.listed |= 1 << b
		if sender.holds {
			n.listedBatch |= 1 << b
		}
	}
	n.told |= 1 << b
	alike := n.listedBatch == 0 || n.listedBatch == peers || !m.keeps(peersHoldEachOthersLogs)
	if n.listed == peers && alike {
		n.proven, n.intact, n.hurt = true, false, unhurt
	}
}

func (m *protocol) entering(n node) bool {
	return n.entrant && !n.proven && !n.lost && m.epochs[n.epoch].Swapping()
}

// enough reports whether a round of n's proof is done, once it has covered some of the peers that it needs.
func (m *protocol) enough(n node, covered, needed set) bool {
	least := 2
	if !m.keeps(entrantPullsFromTwo) {
		least = 1
	}
	return covered&needed == needed || m.entering(n) && bits.OnesCount8(uint8(covered&needed)) >= least
}

func (m *protocol) learn(w *world, a int, known incarnations) {
	n := &w.nodes[a]
	for b := range nodes {
		switch {
		case !m.epochs[n.epoch].sources.has(b) || known[b] <= n.known[b]:
		case b != a:
			n.known[b] = known[b]
			if m.keeps(restartVoidsPulls) {
				n.told, n.pulled, n.listed = 0, 0, 0
				w.listing.second = w.listing.second && int(w.listing.to) != a
			}
		case m.keeps(incarnationAbovePeers):
			// Only the highest is tried: a lower one would soon be raised again.
			n.known[a], n.proven, n.intact, n.entrant = 15, false, false, false
			m.startOver(w, a)
		}
	}
}

func (m *protocol) adopt(w *world, a int, to uint8) {
	n, e := &w.nodes[a], &m.epochs[to]
	if since, ok := e.Since[id(a)]; (!ok || since > m.epochs[n.epoch].Epoch) && m.keeps(addedUnproven) {
		n.proven, n.intact = false, false
	} else if ok && since == e.Epoch && since > 1 && !m.keeps(addedUnproven) {
		n.proven, n.lost = true, false
	}
	for b := range nodes {
		if b != a && (!e.sources.has(b) || e.Since[id(b)] > m.epochs[n.epoch].Epoch) {
			n.known[b] = 0
		}
	}
	told, pulled, pulledProven := n.told, n.pulled, n.pulledProven
	n.epoch = to
	if m.startOver(w, a); !m.keeps(proofRestartsWithEpoch) {
		n.told, n.pulled, n.pulledProven = told, pulled, pulledProven
	}
}

func (m *protocol) startOver(w *world, a int) {
	n := &w.nodes[a]
	n.told, n.pulled, n.pulledProven, n.listed = 0, 0, 0, 0
	if w.listing.sent && int(w.listing.to) == a {
		w.listing = message{}
	}
}

// tidy draws the conclusions that a state allows, and forgets what cannot matter.
func (m *protocol) tidy(w world) world {
	for a := range nodes {
		n := &w.nodes[a]
		e := &m.epochs[n.epoch]
		peers := e.members &^ (1 << a)
		learner := !e.sources.has(a)
		caughtUp := n.pulledProven&peers == peers || e.Swapping() && n.pulledProven&peers != 0
		n.entrant = n.entrant && !n.proven
		if (n.proven || learner) && caughtUp && n.epoch == w.epoch {
			w.reported |= 1 << a & m.awaited(w.epoch)
		}
		if moot := n.epoch != w.epoch || !(m.awaited(w.epoch) &^ w.reported).has(a); moot && (!learner || !n.lost) && m.keeps(proofRestartsWithEpoch) {
			n.pulledProven = 0
		}
		if learner {
			own := n.known[a]
			n.known = incarnations{}
			n.known[a] = own
		}
		if n.proven || learner && m.keeps(proofRestartsWithEpoch) {
			n.told, n.pulled, n.listed = 0, 0, 0
		}
		n.pulledLost &= n.pulled
		n.listedBatch &= n.listed
	}
	for b := range nodes {
		// Once b has no confirmation to void, and no news of it could send a proof
		// back, its incarnations cannot matter. Forgetting them only allows more.
		matter := m.ghosts || !w.saved && (int(w.faults) < m.faults || w.vote.sent && int(w.vote.from) == b)
		proving := !w.saved || w.listing.sent || slices.ContainsFunc(w.nodes[:], func(n node) bool { return n.told != 0 })
		matter = matter || w.listing.sent && w.listing.sender.known[b] != w.nodes[b].known[b]
		for _, n := range w.nodes {
			matter = matter || n.known[b] > w.nodes[b].known[b] || proving && n.known[b] < w.nodes[b].known[b]
		}
		if !matter {
			for _, l := range w.lists() {
				l[b] = 0
			}
		}
	}
	w.rerank()
	return w
}

func (m *protocol) awaited(e uint8) (s set) {
	for _, move := range m.epochs[e].moves {
		s |= move.synced
	}
	return s
}

func (w *world) lists() [9]*incarnations {
	return [...]*incarnations{
		&w.nodes[0].known, &w.nodes[1].known, &w.nodes[2].known, &w.nodes[3].known,
		&w.vote.sender.known, &w.listing.sender.known, &w.ghost.sender.known, &w.early.sender.known, &w.left.disk.known,
	}
}

// rerank renumbers each node's incarnations as 2, 4, 6 and so on.
func (w *world) rerank() {
	lists := w.lists()
	for n := range nodes {
		used := uint16(1)
		for _, l := range lists {
			used |= 1 << l[n]
		}
		for _, l := range lists {
			l[n] = 2 * uint8(bits.OnesCount16(used&(1<<l[n]-1)))
		}
	}
}

// wrong looks for a barrier that would pass without the saved batch.
func (m *protocol) wrong(w world) string {
	if !w.saved {
		return ""
	}
	var ends [nodes + 1]message
	for a, n := range w.nodes {
		ends[a] = message{sent: true, from: uint8(a), sender: n}
	}
	ends[nodes] = w.ghost
	for _, reader := range ends {
		e, a := &m.epochs[reader.sender.epoch], int(reader.from)
		alone := !m.keeps(pairNeedsBarrier) && e.Settled() && len(e.Members) == 2
		if alone && reader.sent && m.serves(a, reader.sender) && !reader.sender.holds {
			return name(a) + " answers alone, without the batch"
		}
		for _, peer := range ends {
			if reader.sent && peer.sent && m.passesEmpty(int(reader.from), int(peer.from), reader.sender, peer.sender) {
				return fmt.Sprintf("%s passes a barrier with %s, and answers without the batch", name(int(reader.from)), name(int(peer.from)))
			}
		}
	}
	return ""
}

func (m *protocol) passesEmpty(a, b int, reader, peer node) bool {
	switch {
	case a == b || reader.holds || peer.holds || !m.serves(a, reader) || !m.serves(b, peer):
	case !m.epochs[reader.epoch].members.has(b):
	case m.shownUp(reader, peer):
	case reader.epoch != peer.epoch && m.keeps(barrierInOneEpoch):
	case reader.known[a] < peer.known[a] && m.keeps(peerDropsSuperseded):
	case peer.known[b] < reader.known[b] && m.keeps(readerDropsSuperseded):
	default:
		return true
	}
	return false
}

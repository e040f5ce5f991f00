package sim

import (
	"slices"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// startElsewhere takes a machine for dead, and starts its node on another, with an empty disk or a copy. The first process
// runs on at a site of its own, with its connections. It returns that one, which control never hears, or n if it cannot be done.
func (w *world) startElsewhere(n *node) (first *node, end func()) {
	index := len(w.nodes) + len(w.gateways) + 1
	if len(w.seconds) > 0 || index >= maxSites || w.plan.receipts || w.plan.weather != storm || !n.running() || n.paused || !w.mayHurt(n) {
		return n, nil
	}
	first = &node{site: site{name: n.name + "'", index: index, process: n.process}, id: n.id, run: n.run, receipts: n.receipts}
	first.image, first.machine = n.image, first.name
	first.process.site, first.run.node = &first.site, first
	w.seconds = append(w.seconds, first)
	rejoin := raise(&w.cuts[index][w.control.index], &w.cuts[w.control.index][index])

	n.process, n.receipts, n.fuse = &process{w: w, site: &n.site, dead: true}, new([maxShards]receiptSlot), 0
	if n.files = n.files.Crash(w.rand); w.oneIn(2) {
		n.image = image{files: vfs.NewMem()}
	}
	w.noteHurt(n, secondProcess)
	w.startNode(n)
	return first, func() {
		w.kill(first)
		rejoin()
		w.seconds, w.staleSites = nil, nil
		// Its disk goes with it, and may have had batches that the other process has yet to miss.
		w.cutPower(n)
		w.startNode(n)
	}
}

// runsTwice reports whether a node has two processes. It counts as hurt for that long.
func (w *world) runsTwice(n *node) bool {
	return slices.ContainsFunc(w.seconds, func(first *node) bool { return first.id == n.id })
}

// firstProcessAt returns the earlier process of a link's node, if the link goes by a stale address.
func (w *world) firstProcessAt(l *link) *node {
	for _, first := range w.seconds {
		if l.to == &w.nodes[first.id-1].site && slices.Contains(w.staleSites, l.from.site.index) {
			return first
		}
	}
	return nil
}

// redirect has every site but some look a node's address up again.
func (w *world) redirect(first *node, stale []int) {
	w.staleSites = stale
	for _, e := range w.ends {
		if e.link != nil && e.peer.owner == first.process && !slices.Contains(stale, e.owner.site.index) {
			e.owner.after(w.hop(), e.close)
		}
	}
}

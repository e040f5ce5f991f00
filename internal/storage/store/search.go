package store

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// SetScheduler gives the snapshot to one search, before that has begun.
func (n *Snapshot) SetScheduler(s segment.Scheduler) { n.scheduler = s }

// Restrict keeps the lines of all other datasets out of Scan, Count, Fields and MatchBatches, and their cold segments out of TraceOf. It must come before any of those.
func (n *Snapshot) Restrict(datasets *segment.Datasets) { n.datasets = datasets }

// Datasets returns what Restrict was given.
func (n *Snapshot) Datasets() *segment.Datasets { return n.datasets }

// visible returns a plan that matches only the lines which the snapshot shows, in any of their copies.
func (n *Snapshot) visible(p *segment.Plan) *segment.Plan {
	return p.Within(n.datasets).Hiding(n.hidden)
}

// Scan visits the matches in key order, or in reverse.
func (n *Snapshot) Scan(p *segment.Plan, r segment.Range, descending bool) segment.Scanner {
	return n.union(r.After.Time, r.Before.Time, coldUse{plan: p, descending: descending}).Scan(n.visible(p).Masking(n.mask), r, descending)
}

// Count adds to c the matches with from <= time < to.
func (n *Snapshot) Count(p *segment.Plan, from, to int64, c *segment.Counts) segment.Counter {
	return n.union(from, to, coldUse{plan: p, readsAll: true}).Count(n.visible(p).Masking(n.mask), from, to, c)
}

// Shows reports whether the snapshot has a batch, and no delete has removed that copy whole.
// The batch must have a line at first or later, which may spare the archive.
func (n *Snapshot) Shows(ref line.BatchRef, first int64) (bool, error) {
	lookup := n.Lookup
	if n.HasCold(max(ref.MinTime, first)) {
		lookup = n.LookupAnywhere
	} else if n.Deleted().Horizon() == 0 {
		pos, err := n.Find(ref)
		return pos != 0, err
	}
	held, err := lookup(ref)
	return held.Pos != 0 && !n.Deleted().Removes(&held.Batch), err
}

// Fields is segment.Source's Fields, for all of the snapshot. It needs no mask, since a masked copy has its successor's names and times.
func (n *Snapshot) Fields(from, to int64, pause query.Pause, names *nameset.Set) segment.Counter {
	return n.store.names.Fields(n.union(from, to, coldUse{readsAll: true}), from, to, segment.Visible{Hidden: n.hidden, Datasets: n.datasets}, pause, names)
}

// union returns the parts that may have lines with first <= time <= last. Damage to one stops the store.
func (n *Snapshot) union(first, last int64, use coldUse) segment.Union {
	n.store.shared.searched.note()
	n.store.noteSearch()
	const usualParts = 16
	u := segment.Union{Sources: make([]segment.Source, 0, usualParts), Scheduler: n.scheduler}
	files := make([]*file, 0, usualParts)
	for p := range n.overlapping(first, last) {
		if n.datasets.Cover(p.Info()) != segment.CoversNone {
			u.Sources, files = append(u.Sources, p.Source), append(files, p.file)
		}
	}
	slices.Reverse(u.Sources)
	slices.Reverse(files)
	u.Failed = func(source int, err error) error { return n.store.readFailed(files[source], err) }
	if n.HasCold(first) {
		n.addCold(&u, first, last, use)
	}
	return u
}

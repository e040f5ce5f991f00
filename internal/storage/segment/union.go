package segment

import (
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// Union searches several sources as one. Its methods are those of a Source.
type Union struct {
	Sources []Source
	// Failed, if set, is given each error with the index of its source, and returns the error to pass on.
	Failed func(source int, err error) error
	// Scheduler, if set, is told of waits for the disk, and gives a long search helpers.
	Scheduler Scheduler
}

func (u Union) failed(source int, err error) error {
	if u.Failed == nil || err == nil {
		return err
	}
	return u.Failed(source, err)
}

// A helper gives up on a source whose result has more than about so many cells or bytes.
const maxPrefetchedCells, maxPrefetchedBytes = 4096, 1 << 20

// Count counts one source after another, from the last.
func (u Union) Count(p *Plan, from, to int64, c *Counts) Counter {
	if c.Templates != nil {
		return u.countTemplates(p, from, to, c)
	}
	step, by, stats, folded, omitted, sieve, onlyDiverted := c.Step, c.By, c.Stats, c.Folded, c.Omitted, c.Sieve, c.OnlyDiverted
	filling := sieve.Filling()
	var blank *agg.Table // Helpers may not read c.Cells, which changes.
	if stats != nil {
		blank = c.Cells.Blank()
	}
	blankGrid := grid{start: c.grid.start, step: c.grid.step, steps: c.grid.steps}
	begin := func(s Source) Counter { return s.Count(p, from, to, c) }
	return c.settleAfter(u.each(p, begin, func(s Source, w Worker) (func(), bool) {
		if filling || stats != nil && stats.FindsCeilings { // The sieve is then for one goroutine, and ceilings are too large for a helper.
			return nil, false
		}
		own := &Counts{Step: step, By: by, Stats: stats, Folded: folded, Omitted: omitted, Sieve: sieve, OnlyDiverted: onlyDiverted, settlesLater: true, grid: blankGrid}
		if blank != nil {
			own.Cells = blank.Blank()
		}
		small := func() bool {
			if own.Cells != nil && own.Cells.Bytes() > maxPrefetchedBytes {
				return false
			}
			return len(own.Buckets)+len(own.Diverted) < maxPrefetchedCells && own.LongBytes+own.DivertedBytes+sumBytes*len(own.sums.sums) < maxPrefetchedBytes
		}
		return func() { c.merge(own) }, runToEnd(s.Count(p.Pausing(w.Pause), from, to, own), small)
	}))
}

// merge adds the count of other sources, and takes over its memory.
func (c *Counts) merge(other *Counts) {
	for b, lines := range other.Buckets {
		if len(b.Value) > shortValue {
			b.Value = c.own(b.Value)
		}
		add(&c.Buckets, b, lines)
	}
	c.absorbGrid(&other.grid)
	c.sums.absorb(&other.sums)
	c.settleIfDue()
	if c.Stats != nil {
		c.Cells.Absorb(other.Cells)
		c.Cells.Trim()
		c.Lines += other.Lines
	}
	c.Census = agg.MergeCensuses(c.Census, other.Census)
	c.Sifted += other.Sifted
	c.Diverted = append(c.Diverted, other.Diverted...)
	c.DivertedBytes += other.DivertedBytes
}

// Fields lists the names of one source after another.
func (u Union) Fields(from, to int64, visible Visible, pause query.Pause, names *nameset.Set) Counter {
	begin := func(s Source) Counter { return s.Fields(from, to, visible, pause, names) }
	return u.each(nil, begin, func(s Source, w Worker) (func(), bool) {
		own := names.Blank()
		return func() { names.AddList(own.List()) }, runToEnd(s.Fields(from, to, visible, w.Pause, own), func() bool { return true })
	})
}

// runToEnd runs a helper's Counter to its end, and reports whether it got there with a small result.
func runToEnd(c Counter, small func() bool) bool {
	defer c.Close()
	for {
		done, err := c.Next()
		if err != nil || !small() {
			return false
		}
		if done {
			return true
		}
	}
}

// each returns a Counter that runs begin's Counter on each source. A helper runs
// prefetch instead, whose result has the same effect when the search calls it.
// Sources in which the plan, if any, has found nothing are passed over.
func (u Union) each(p *Plan, begin func(Source) Counter, prefetch func(Source, Worker) (func(), bool)) Counter {
	e := &eachSource{Union: u, plan: p, begin: begin, window: 1}
	e.prefetcher = newPrefetcher(u, func(taken int, w Worker) (func(), bool) {
		return prefetch(u.onWorker(u.Sources[len(u.Sources)-1-taken], w), w)
	})
	if e.prefetcher != nil && p != nil && len(u.Sources) < longSources && p.isLikelyCostly() {
		e.prefetcher.eager, e.window = true, maxPrefetch
	}
	return e
}

// isLikelyCostly reports whether a plan has yet to search, and must look at many slots or words. Its first
// source, the memory table, may alone take milliseconds.
func (p *Plan) isLikelyCostly() bool {
	return p.root.cost >= costNumber && p.memo.bytes.Load() == 0 && p.memo.broader == nil
}

// eachSource runs a Counter on each of its Sources, from the last.
type eachSource struct {
	Union
	plan       *Plan // or nil
	begin      func(Source) Counter
	prefetcher *prefetcher[func()]
	// window is how far ahead helpers may work. It shrinks when a source takes several steps, since helpers give up on large results.
	window int
	// finished counts the sources that are done.
	finished int
	current  Counter
}

func (e *eachSource) Next() (done bool, err error) {
	if e.finished < len(e.Sources) {
		err = e.step(len(e.Sources) - 1 - e.finished)
	}
	return err == nil && e.finished == len(e.Sources), err
}

func (e *eachSource) step(source int) error {
	if e.current == nil {
		e.window = min(e.window+2, maxPrefetch)
		apply, ok, err := e.prefetcher.take(e.finished, e.window)
		if err != nil {
			return err
		}
		if ok {
			apply()
		}
		if ok || e.plan != nil && e.plan.foundNothingIn(e.Sources[source]) {
			e.finished++
			return nil
		}
		e.current = e.begin(e.onWorker(e.Sources[source], e.Scheduler))
	}
	done, err := e.current.Next()
	if err != nil {
		return e.failed(source, err)
	}
	if !done {
		e.window = max(e.window-3, -2)
		return nil
	}
	e.closeCurrent()
	e.finished++
	return nil
}

func (e *eachSource) closeCurrent() {
	if e.current != nil {
		e.current.Close()
		e.current = nil
	}
}

func (e *eachSource) Close() {
	e.closeCurrent()
	e.prefetcher.close()
}

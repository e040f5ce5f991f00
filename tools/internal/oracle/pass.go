package oracle

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
)

// Pass says how to run over the lines.
type Pass struct {
	// Slack widens the time for which each batch counts as in flight.
	Slack time.Duration
	// Part, from 0, of Parts picks a stretch of the logs. With Parts 0 it is all.
	Part, Parts int
}

// task is one slot of one ledger.
type task struct {
	ledger *Ledger
	logs   *gen.Generator
	slot   int64
}

// Run makes the ledgers' lines again, on every core. It returns a tally for
// each answer, and the number of lines.
func (p Pass) Run(ctx context.Context, ledgers []Ledger, answers []*Answer) ([]Tally, int64, error) {
	if err := checkDisjoint(ledgers); err != nil {
		return nil, 0, err
	}
	groups, x, err := newGroups(answers)
	if err != nil {
		return nil, 0, err
	}
	tasks, lists := p.tasks(ledgers), newNameClaims(answers)
	workers := make([]*worker, runtime.GOMAXPROCS(0))
	var next atomic.Int64
	var wg sync.WaitGroup
	for i := range workers {
		w := &worker{slack: int64(p.Slack), index: x, tallies: make([]*Tally, len(answers)), spans: make([]spans, len(groups))}
		w.subject.rules, w.lists, w.names = x.rules, lists, sightings{}
		workers[i] = w
		wg.Go(func() {
			for n := next.Add(1); n <= int64(len(tasks)) && ctx.Err() == nil; n = next.Add(1) {
				w.run(tasks[n-1])
			}
		})
	}
	wg.Wait()

	tallies := make([]Tally, len(answers))
	var lines int64
	for _, w := range workers {
		lines += w.lines
		for i, t := range w.tallies {
			if t != nil {
				tallies[i].Add(t)
			}
		}
	}
	for _, g := range groups {
		g.addSpans(tallies, workers)
	}
	lists.addAbsences(tallies, workers)
	return tallies, lines, ctx.Err()
}

func (p Pass) tasks(ledgers []Ledger) []task {
	var tasks []task
	for i := range ledgers {
		l := &ledgers[i]
		logs := gen.New(l.Logs)
		for slot := l.FirstSlot; slot < l.EndSlot; slot++ {
			tasks = append(tasks, task{l, logs, slot})
		}
	}
	// A part that is one stretch of time touches few buckets, so its tallies are small.
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Compare(a.slot, b.slot) })
	parts := max(1, p.Parts)
	return tasks[len(tasks)*p.Part/parts : len(tasks)*(p.Part+1)/parts]
}

// spans counts a group's lines between neighbouring edges, for each value of its by field.
type spans map[string][]int64

type worker struct {
	slack   int64
	index   *index
	tallies []*Tally // by answer
	spans   []spans  // by countGroup
	lists   *nameClaims
	names   sightings
	lines   int64

	batch   gen.Batch
	subject subject
	matched []*group
	// The current batch was certainly not sent before sent, and certainly saved by acked.
	sent, acked int64
	stamp       Stamp // of the current line, once needed
}

func (w *worker) run(t task) {
	w.subject.pairs = t.ledger.Logs.Shape.EndsInPairs() && !w.subject.rules.ofAPeer()
	for i, sender := range t.ledger.Senders {
		sent, acked := t.ledger.Times(t.logs, i, t.slot)
		if sent == Never {
			continue
		}
		sent, acked = t.ledger.Clock.widen(sent, acked)
		w.sent, w.acked = sent-w.slack, acked+w.slack
		w.batch.Reset()
		t.logs.Append(&w.batch, sender, t.slot)
		w.lines += int64(len(w.batch.Records))
		for j := range w.batch.Records {
			w.subject.load(&w.batch.Records[j])
			if w.acked < w.lists.sent {
				w.names.note(w.subject.Record, w.lists.last)
			}
			w.stamp = Stamp{}
			w.matched = w.index.appendMatches(w.matched[:0], &w.subject)
			for _, g := range w.matched {
				w.tallySearches(g)
				for _, counts := range g.counts {
					w.tallyCounts(counts)
				}
			}
		}
	}
}

func (w *worker) tally(c *claim) *Tally {
	if w.tallies[c.index] == nil {
		w.tallies[c.index] = &Tally{Seen: make([]uint16, len(c.prints))}
	}
	return w.tallies[c.index]
}

func (w *worker) tallySearches(g *group) {
	at := w.subject.Time
	i := sort.Search(len(g.searches), func(i int) bool { return g.searches[i].To > at })
	for ; i < len(g.searches) && g.searches[i].reach <= at; i++ {
		c := &g.searches[i]
		if at < c.low || w.sent > c.done {
			continue
		}
		if w.stamp == (Stamp{}) {
			w.stamp = StampOf(w.subject.Record)
		}
		t := w.tally(c)
		j, found := slices.BinarySearch(c.prints, fingerprint(w.stamp.Hash))
		if found {
			t.Seen[j]++
		}
		if at < c.Floor {
			continue
		}
		t.May++
		if w.acked < c.sent {
			t.Must++
			t.Sum += w.stamp.Hash
			if !found && c.hasPrints() {
				t.Absent++
				if t.Example == "" {
					t.Example = fmt.Sprintf("%s %.200q %v", time.Unix(0, at).UTC().Format(time.RFC3339Nano), w.subject.Message, w.subject.Fields[:3])
				}
			}
		}
	}
}

// tallyCounts counts the line as saved for all, then corrects the few counts
// that were asked before its acknowledgement.
func (w *worker) tallyCounts(g *countGroup) {
	at := w.subject.Time
	span, _ := slices.BinarySearch(g.edges, at+1)
	if span == 0 || span == len(g.edges) {
		return
	}
	value := ""
	if g.by != "" {
		value, _ = w.subject.Field(g.by)
	}
	counts := w.spans[g.index][value]
	if counts == nil {
		if w.spans[g.index] == nil {
			w.spans[g.index] = spans{}
		}
		counts = make([]int64, len(g.edges))
		w.spans[g.index][strings.Clone(value)] = counts
	}
	counts[span]++

	if w.acked < g.claims[0].sent {
		return
	}
	i := sort.Search(len(g.claims), func(i int) bool { return g.claims[i].sent > w.acked }) - 1
	for ; i >= 0 && g.claims[i].reach > at; i-- {
		if c := &g.claims[i]; c.From <= at && at < c.To {
			correction := Bounds{Must: -1}
			if w.sent > c.done {
				correction.May = -1
			}
			w.tally(c).addBucket(BucketKey{c.StepAt(at), value}, correction)
		}
	}
}

// addSpans turns the workers' spans into the buckets of each of the group's counts.
func (g *countGroup) addSpans(tallies []Tally, workers []*worker) {
	before := spans{} // for each edge, the lines before it
	for _, w := range workers {
		for value, counts := range w.spans[g.index] {
			if before[value] == nil {
				before[value] = make([]int64, len(counts))
			}
			var total int64
			for i, n := range counts {
				total += n
				before[value][i] += total
			}
		}
	}
	values := slices.Sorted(maps.Keys(before)) // so that each bucket is added at the end
	for _, c := range g.claims {
		for from := c.From; from < c.To; {
			to := c.To
			if c.Step > 0 {
				to = min(to, (from/int64(c.Step)+1)*int64(c.Step))
			}
			low, _ := slices.BinarySearch(g.edges, from)
			high, _ := slices.BinarySearch(g.edges, to)
			for _, value := range values {
				if n := before[value][high] - before[value][low]; n > 0 {
					tallies[c.index].addBucket(BucketKey{c.StepAt(from), value}, Bounds{n, n})
				}
			}
			from = to
		}
	}
}

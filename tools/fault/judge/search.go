package judge

import (
	"slices"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// chain is a search and its later pages. Each page is judged together with those
// before it, so that a page which calls an earlier gap complete is caught.
type chain struct {
	first *answer
	// backwards is set if later pages have older lines.
	backwards bool
	got       map[lineRef]bool
	// reached is the furthest line so far, if got has any.
	reached key
	// beyondCut is set once an uninformed gateway has given a page.
	beyondCut *history.Span
}

func newChain(first *answer) *chain {
	return &chain{first: first, got: map[lineRef]bool{}, backwards: first.Newest > 0 || first.Oldest == 0 && first.Descending}
}

// beyond reports whether paging comes to k after o.
func (c *chain) beyond(k, o key) bool {
	if c.backwards {
		return k.compare(o) < 0
	}
	return k.compare(o) > 0
}

func (j *judge) checkPage(c *chain, a *answer) {
	j.report.Tally["lines checked"] += len(a.Lines)
	limit := a.Newest + a.Oldest
	if limit > 0 && len(a.Lines) > limit {
		j.wrong(Protocol, a, "%d lines came", len(a.Lines))
	}
	j.takeLines(c, a)
	if !a.judged() {
		return
	}
	if first := &c.first.summary; !a.summary.From.Equal(first.From) || !a.summary.To.Equal(first.To) {
		j.wrong(Range, a, "the range moved from that of the first page, to %v until %v", a.summary.From, a.summary.To)
	}
	// With a cursor, a full page, like one that a tool has cut, answers only for the keys up to its last line.
	j.checkPresent(c, a, limit > 0 && len(a.Lines) >= limit && a.summary.Next != "" || a.cut && len(a.Lines) > 0)
}

// takeLines checks the lines that came, even in a reply that broke off.
func (j *judge) takeLines(c *chain, a *answer) {
	since, until := c.first.summary.From.UnixNano(), c.first.summary.To.UnixNano()
	earlierPages, earlier := len(c.got) > 0, c.reached
	var previous *sighting
	for _, index := range a.Lines {
		s := &j.seen[index]
		if s.flaw != nil {
			j.wrong(Genuine, a, "%v", s.flaw)
			continue
		}
		at := refOf(&s.Line)
		switch {
		case c.got[at]:
			j.wrong(Once, a, "%v came twice", at)
		case previous != nil && (s.key().compare(previous.key()) < 0) != a.Descending:
			j.wrong(Ordered, a, "%v came after %v", at, refOf(&previous.Line))
		case earlierPages && !c.beyond(s.key(), earlier):
			j.wrong(Ordered, a, "%v belongs on an earlier page", at)
		case !a.Filter.Matches(&s.Line) || j.Batches[s.Batch].Bulk != a.Filter.Bulk || c.first.judged() && (s.Time < since || s.Time >= until):
			j.wrong(Genuine, a, "%v does not match", at)
		case s.labelled != (a.Filter.Clusters != ""):
			j.wrong(Protocol, a, "%v must name its cluster exactly if the answer spans clusters", at)
		case s.restored != a.Restored:
			j.wrong(Genuine, a, "%v is from a dataset that was not asked for", at)
		case j.mustBeDeleted(&s.Line, a):
			j.wrong(Deleted, a, "%v had been deleted", at)
		case j.fates[s.Batch].sent > a.To:
			j.wrong(Genuine, a, "%v had not been sent yet", at)
		}
		if len(c.got) == 0 || c.beyond(s.key(), c.reached) {
			c.reached = s.key()
		}
		c.got[at], previous = true, s
	}
}

// checkPresent looks for every line that the pages so far owe. They owe what was
// saved before the first of them, since a cursor may have passed later lines.
func (j *judge) checkPresent(c *chain, a *answer, bounded bool) {
	since, until := a.summary.From.UnixNano(), a.summary.To.UnixNano()
	switch {
	case bounded && c.backwards:
		since = c.reached.time
	case bounded:
		until = c.reached.time + 1
	}
	var absent []history.Line
	lines := j.between(since, until)
	for i := range lines {
		l := &lines[i]
		if !j.owed(l, a, c.first.From) || c.got[refOf(l)] {
			continue
		}
		// A line that no reply ever had has no known ID. The read-back reports it.
		if known := j.known[refOf(l)]; bounded && l.Time == c.reached.time && (known == nil || c.beyond(key{l.Time, known.id}, c.reached)) {
			continue
		}
		absent = append(absent, *l)
	}
	if len(absent) > 0 {
		l := slices.MinFunc(absent, func(a, b history.Line) int { return int(a.Batch - b.Batch) })
		f := j.fates[l.Batch]
		j.wrong(Present, a, "%d saved lines are absent, such as %v (sent at %.3f s, saved at %.3f s, %d attempts, ID and shard %v); shards %v answered",
			len(absent), refOf(&l), f.sent.Seconds(), f.saved.Seconds(), f.attempts, j.known[refOf(&l)], a.summary.Answered)
	}
	if a.Restored && a.summary.Status == complete {
		j.report.Tally["lines restored"] += len(c.got)
	}
	if a.Final && a.summary.Status == complete && a.summary.Next == "" {
		j.report.Tally[ReadBack] = len(c.got)
	}
}

package judge

import (
	"strconv"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// counts is a count's reply, less the summary.
type counts struct {
	Total     int
	Truncated bool
	// UnlistedAtMost bounds the lines of each value that a truncated reply leaves out.
	UnlistedAtMost int `json:"unlisted_at_most"`
	Buckets        []counted
}

type counted struct {
	Time  time.Time
	Value string
	Count int
}

// reasonUnsent is given for every shard when a count leaves out buckets for lack of time.
const reasonUnsent = "the deadline came before the counts had been summed and sent"

type bucket struct {
	step  int64
	value string
}

// bounds is how many lines a bucket must have, how many it may, and how many it has.
type bounds struct{ must, may, has int }

func (b bounds) hold() bool { return b.must <= b.has && b.has <= b.may }

// checkCount holds the total and each bucket between the lines that were saved
// before the question and those sent before the reply. Mostly the two are equal.
func (j *judge) checkCount(a *answer) {
	if !a.judged() {
		return
	}
	truth, total := j.trueCounts(a), bounds{has: a.counts.Total}
	for _, b := range truth {
		total.must, total.may = total.must+b.must, total.may+b.may
	}
	if total.must == total.may {
		j.report.Tally["counts with one right total"]++
	}
	if !total.hold() {
		j.wrong(Exact, a, "the total is %d, and should be from %d to %d", total.has, total.must, total.may)
		return
	}
	if a.Step == 0 && a.By == "" {
		return
	}
	sum := 0
	for _, got := range a.counts.Buckets {
		at := bucket{value: got.Value}
		if a.Step > 0 {
			at.step = got.Time.UnixNano()
		}
		b := truth[at]
		b.has += got.Count
		truth[at], sum = b, sum+got.Count
	}
	cutShort := len(a.summary.Answered) == 0 && len(a.summary.Missing) > 0 && a.summary.Missing[0].Reason == reasonUnsent
	if sum > total.has || sum < total.has && !a.counts.Truncated && !cutShort {
		j.wrong(Exact, a, "the total is %d, and the buckets add up to %d", total.has, sum)
	}
	if a.counts.Truncated && !cutShort {
		j.checkUnlisted(a, truth)
	}
	for at, b := range truth {
		if !b.hold() && (b.has > 0 || !a.counts.Truncated) {
			j.wrong(Exact, a, "bucket %v has %d, and should have from %d to %d", at, b.has, b.must, b.may)
			return
		}
	}
}

// checkUnlisted holds the values that a truncated reply leaves out to the bound that it states.
func (j *judge) checkUnlisted(a *answer, truth map[bucket]bounds) {
	values := map[string]bounds{}
	for at, b := range truth {
		sum := values[at.value]
		values[at.value] = bounds{must: sum.must + b.must, has: sum.has + b.has}
	}
	for value, b := range values {
		if b.has == 0 && b.must > a.counts.UnlistedAtMost {
			j.wrong(Exact, a, "%q is left out with %d lines, and the stated bound is %d", value, b.must, a.counts.UnlistedAtMost)
			return
		}
	}
}

func (j *judge) trueCounts(a *answer) map[bucket]bounds {
	truth := map[bucket]bounds{}
	add := func(at bucket, lines int, owed bool) {
		b := truth[at]
		b.may += lines
		if owed {
			b.must += lines
		}
		truth[at] = b
	}
	if a.Filter.Bulk { // only ever counted by batch
		for i, b := range j.Batches {
			if b.Bulk && a.Since <= b.Base && b.Base < a.Until && j.fates[i].sent < a.To {
				add(bucket{value: strconv.Itoa(i)}, b.Size, j.due(&j.fates[i], a, a.From) && a.summary.Status == complete)
			}
		}
		return truth
	}
	j.eachCounted(a, func(_ *history.Line, at bucket, owed bool) { add(at, 1, owed) })
	return truth
}

// eachCounted visits each line that a count or statistics may cover, with its bucket.
func (j *judge) eachCounted(a *answer, visit func(l *history.Line, at bucket, owed bool)) {
	lines := j.between(a.summary.From.UnixNano(), a.summary.To.UnixNano())
	for i := range lines {
		l := &lines[i]
		if !a.Filter.Matches(l) || j.fates[l.Batch].sent > a.To || j.mustBeDeleted(l, a) {
			continue
		}
		var at bucket
		if a.Step > 0 {
			at.step = l.Time - l.Time%int64(a.Step)
		}
		if a.By != "" {
			at.value = l.Field(a.By)
		}
		visit(l, at, j.owed(l, a, a.From))
	}
}

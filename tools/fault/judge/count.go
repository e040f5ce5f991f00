package judge

import (
	"strconv"
	"time"
)

// counts is a count's reply, less the summary.
type counts struct {
	Total     int
	Truncated bool
	Buckets   []struct {
		Time  time.Time
		Value string
		Count int
	}
}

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
	if sum != total.has && !a.counts.Truncated {
		j.wrong(Exact, a, "the total is %d, and the buckets add up to %d", total.has, sum)
	}
	for at, b := range truth {
		if !b.hold() && (b.has > 0 || !a.counts.Truncated) {
			j.wrong(Exact, a, "bucket %v has %d, and should have from %d to %d", at, b.has, b.must, b.may)
			return
		}
	}
}

func (j *judge) trueCounts(a *answer) map[bucket]bounds {
	truth := map[bucket]bounds{}
	add := func(at bucket, lines int, owed bool) {
		b := truth[at]
		if b.may += lines; owed {
			b.must += lines
		}
		truth[at] = b
	}
	if a.Filter.Bulk { // only ever counted by batch
		for i, b := range j.Batches {
			if b.Bulk && a.Since <= b.Base && b.Base < a.Until && j.fates[i].sent < a.To {
				add(bucket{value: strconv.Itoa(i)}, b.Size, j.fates[i].saved < a.From && a.summary.Status == complete)
			}
		}
		return truth
	}
	lines := j.between(a.summary.From.UnixNano(), a.summary.To.UnixNano())
	for i := range lines {
		l := &lines[i]
		if !a.Filter.Matches(l) || j.fates[l.Batch].sent > a.To {
			continue
		}
		var at bucket
		if a.Step > 0 {
			at.step = l.Time - l.Time%int64(a.Step)
		}
		if a.By != "" {
			at.value = l.Field(a.By)
		}
		add(at, 1, j.owed(l, a, a.From))
	}
	return truth
}

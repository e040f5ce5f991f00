package oracle

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Bounds is how many lines an answer must have, and how many it may have.
type Bounds struct{ Must, May int64 }

func (b *Bounds) add(other Bounds) {
	b.Must += other.Must
	b.May += other.May
}

// judge says what is wrong with having n lines. A partial answer may lack any.
func (b Bounds) judge(n int64, status Status) string {
	switch {
	case n > b.May:
		return fmt.Sprintf("%d lines, but at most %d were sent", n, b.May)
	case n < b.Must && status == Complete:
		return fmt.Sprintf("%d lines, but %d were acknowledged", n, b.Must)
	}
	return ""
}

// Tally is what some of the lines say about one answer.
type Tally struct {
	// Bounds and Sum are about a search's lines from its floor on. Sum adds the
	// hashes of those that it must have.
	Bounds
	Sum uint64
	// Seen counts, for each fingerprint in the answer, the lines that could explain it.
	Seen []uint16
	// Absent counts the lines that the search must have and has not. Example shows one.
	Absent  int64
	Example string
	Buckets []BucketBounds // sorted
}

// BucketBounds is the truth about one bucket of a count.
type BucketBounds struct {
	BucketKey
	Bounds
}

func (t *Tally) findBucket(key BucketKey) (int, bool) {
	return slices.BinarySearchFunc(t.Buckets, key, func(b BucketBounds, key BucketKey) int {
		return cmp.Or(strings.Compare(b.Value, key.Value), cmp.Compare(b.Step, key.Step))
	})
}

func (t *Tally) addBucket(key BucketKey, bounds Bounds) {
	i, found := t.findBucket(key)
	if !found {
		key.Value = strings.Clone(key.Value)
		t.Buckets = slices.Insert(t.Buckets, i, BucketBounds{BucketKey: key})
	}
	t.Buckets[i].add(bounds)
}

// Add takes in the tally of other lines, for the same answer.
func (t *Tally) Add(other *Tally) {
	t.add(other.Bounds)
	t.Sum += other.Sum
	t.Absent += other.Absent
	t.Example = cmp.Or(t.Example, other.Example)
	if len(t.Seen) == 0 {
		t.Seen = make([]uint16, len(other.Seen))
	}
	for i, n := range other.Seen {
		t.Seen[i] += n
	}
	for _, b := range other.Buckets {
		t.addBucket(b.BucketKey, b.Bounds)
	}
}

// judged says whether the answer claims anything about the logs.
func (a *Answer) judged() bool { return a.Flaw == "" && (a.Status == Complete || a.Status == Partial) }

func (a *Answer) hasPrints() bool { return int64(len(a.PrintGaps)) == a.Lines }

// Judge says what is wrong with an answer, given the tally of all lines. It
// returns "" if nothing is.
func Judge(a *Answer, t *Tally) string {
	switch {
	case !a.judged():
		return a.Flaw
	case a.Names && t.Absent > 0 && a.Status == Complete:
		return fmt.Sprintf("%d field names are absent, such as %q", t.Absent, t.Example)
	case a.Names:
		return ""
	case a.Count:
		return judgeCount(a, t)
	case t.Absent > 0 && a.Status == Complete:
		return fmt.Sprintf("%d acknowledged lines are absent, such as %s", t.Absent, t.Example)
	}
	if n := unexplained(a, t); n > 0 {
		return fmt.Sprintf("%d of its %d lines are repeated, altered, no match or never sent", n, a.Lines)
	}
	if wrong := t.judge(a.Covered, a.Status); wrong != "" {
		return wrong
	}
	if a.Status == Complete && a.Covered == t.Must && a.Sum != t.Sum {
		return "the right number of lines, but not the right lines"
	}
	return ""
}

// unexplained counts the answer's fingerprints that no line accounts for. Equal
// ones are neighbours, and the first holds the sightings of all.
func unexplained(a *Answer, t *Tally) (n int) {
	spare := 0
	for i, gap := range a.PrintGaps {
		if i < len(t.Seen) && (i == 0 || gap != 0) {
			spare = int(t.Seen[i])
		}
		spare--
		if spare < 0 {
			n++
		}
	}
	return n
}

func judgeCount(a *Answer, t *Tally) string {
	got := make(map[BucketKey]int64, len(a.Buckets))
	var total int64
	for _, b := range a.Buckets {
		if _, twice := got[b.BucketKey]; twice {
			return fmt.Sprintf("bucket %+v comes twice", b.BucketKey)
		}
		if _, found := t.findBucket(b.BucketKey); !found && b.Count != 0 {
			return fmt.Sprintf("bucket %+v has %d lines, but none was sent", b.BucketKey, b.Count)
		}
		got[b.BucketKey] = b.Count
		total += b.Count
	}
	var all Bounds
	for _, b := range t.Buckets {
		all.add(b.Bounds)
		n, listed := got[b.BucketKey]
		if a.Truncated && !listed && b.Must <= a.UnlistedAtMost {
			continue
		}
		if wrong := b.judge(n, a.Status); wrong != "" {
			return fmt.Sprintf("bucket %+v has %s", b.BucketKey, wrong)
		}
	}
	if a.Truncated {
		return all.judge(a.Lines, a.Status)
	}
	if total != a.Lines {
		return fmt.Sprintf("the total is %d, but the buckets add up to %d", a.Lines, total)
	}
	return ""
}

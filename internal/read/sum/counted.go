package sum

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/rank"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Counted is the result of a count.
type Counted struct {
	// Total counts every line, and Absent those with no value.
	Total, Absent int64
	// UnlistedAtMost is the most lines that a value left out can have, or 0 if none is.
	UnlistedAtMost int64
	// Missing says why a shard did not answer, or is "" if it did.
	Missing func(line.ShardID) string

	step    int64
	values  []*string // in order, with nil last for the lines with no value
	buckets []bucket
}

type bucket struct {
	msg.Cell
	value int // an index in values
}

const bucketBytes = 24

// list takes the buckets of the largest values. unlisted bounds the values that the tally lacks.
func (r *Counted) list(t *tally, maxValues int, unlisted uint64) error {
	largest, err := t.largest(maxValues + 1)
	if err != nil {
		return err
	}
	size := max(t.width(absentSeries), int(min(t.absent, 1)))
	for i, s := range largest {
		if i == maxValues || i > 0 && size+t.width(s.number) > msg.MaxCountSteps {
			largest, unlisted = largest[:i], max(unlisted, s.total)
			break
		}
		size += max(t.width(s.number), int(min(s.total, 1)))
	}
	slices.SortFunc(largest, func(a, b series) int { return strings.Compare(a.value, b.value) })
	r.buckets, r.values = make([]bucket, 0, size), make([]*string, len(largest)+1)
	places := map[int]int{} // in values, by the numbers of the series with steps
	for i, s := range append(largest, series{number: absentSeries, total: t.absent}) {
		if s.number != absentSeries {
			r.values[i] = new(strings.Clone(s.value)) // so that the tally can be freed
		}
		if t.steps != nil {
			places[s.number] = i
		} else if s.total > 0 {
			r.buckets = append(r.buckets, bucket{msg.Cell{Count: s.total}, i})
		}
	}
	for number, cell := range t.allSteps {
		if place, listed := places[number]; listed {
			r.buckets = append(r.buckets, bucket{cell, place})
		}
	}
	r.Total, r.Absent, r.UnlistedAtMost = int64(t.total), int64(t.absent), int64(unlisted)
	return nil
}

// keepSurelyLargest leaves out the values that an unlisted one may exceed. If that would be all of them, they stay, and it reports false.
func (r *Counted) keepSurelyLargest() bool {
	if r.UnlistedAtMost == 0 {
		return true
	}
	totals := make([]uint64, len(r.values))
	for _, b := range r.buckets {
		totals[b.value] += b.Count
	}
	isSure := func(total uint64) bool { return total >= uint64(r.UnlistedAtMost) }
	absent := len(totals) - 1
	if !slices.ContainsFunc(totals[:absent], isSure) {
		return false
	}
	r.buckets = slices.DeleteFunc(r.buckets, func(b bucket) bool { return b.value != absent && !isSure(totals[b.value]) })
	return true
}

// Head returns the reply to a count, but for its buckets and summary.
func (r *Counted) Head() *api.Count {
	return &api.Count{Total: r.Total, Buckets: []api.Bucket{}, Truncated: r.UnlistedAtMost > 0, UnlistedAtMost: r.UnlistedAtMost}
}

// Buckets yields them in order of time, then of falling count, then of value.
// It sorts as it goes, so a deadline can cut that short too.
func (r *Counted) Buckets() iter.Seq[api.Bucket] {
	return func(yield func(api.Bucket) bool) {
		for _, b := range rank.Sorted(r.buckets, compareBuckets) {
			next := api.Bucket{Value: r.values[b.value], Count: int64(b.Count)}
			if next.Value != nil {
				next.Quoted = serve.Quoted(*next.Value)
			}
			if r.step > 0 {
				next.Time = stepStart(b.Step, r.step)
			}
			if !yield(next) {
				return
			}
		}
	}
}

func compareBuckets(a, b *bucket) int {
	if a.Step != b.Step {
		return cmp.Compare(a.Step, b.Step)
	}
	return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.value, b.value))
}

// stepStart returns when a step begins, which may be earlier than nanoseconds in an int64 can say.
func stepStart(step, length int64) time.Time {
	if step < 0 {
		return time.Unix(0, (step+1)*length).Add(-time.Duration(length)).UTC()
	}
	return time.Unix(0, step*length).UTC()
}

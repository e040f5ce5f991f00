package judge

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

const never = time.Duration(math.MaxInt64)

// maxAck is the longest that an available cluster may take to acknowledge.
const maxAck = 10 * time.Second

// fate is what became of a batch.
type fate struct {
	dataset string
	// sent is the start of the first attempt, and saved the first acknowledgement.
	sent, saved time.Duration
	attempts    int
	// acks lists every attempt that was acknowledged.
	acks []history.Exchange
	// copied is set if any one of its lines has come from two shards.
	copied bool
	// shards lists all that any of its lines has come from.
	shards []int
}

// holders lists shards of which one saved a line of the batch. It is empty if the
// batch may lie where no reply has shown it: after a second attempt, or a wait
// for a shard that is down.
func (f fate) holders(line *identity) []int {
	switch {
	case line == nil || f.attempts > 1 || f.saved-f.sent >= 900*time.Millisecond:
		return nil
	case f.copied: // the copy that a reply shows need not be the one that was saved
		return f.shards
	}
	return []int{line.shard}
}

func (j *judge) checkWrites(available bool) {
	j.fates = slices.Repeat([]fate{{sent: never, saved: never}}, len(j.Batches))
	for _, w := range j.Writes {
		f := &j.fates[w.Batch]
		f.dataset = j.Batches[w.Batch].Dataset
		f.attempts++
		f.sent = min(f.sent, w.From)
		saved := w.OK()
		if saved {
			f.saved = min(f.saved, w.To)
			f.acks = append(f.acks, w.Exchange)
		}
		j.checkReply(w, saved)
		if available && (!saved || w.Length() > maxAck) {
			j.unavailable(w.Exchange, w.Length()-maxAck, "batch %d got HTTP %d after %v: %s", w.Batch, w.Code, w.Length(), w.Error)
		}
	}
	for i := range j.Batches {
		b := &j.Batches[i]
		if j.fates[i].saved != never {
			j.report.Tally["lines acknowledged"] += b.Size
			j.checkDurable(i)
		}
		if j.fates[i].attempts > 1 {
			j.report.Tally["batches sent more than once"]++
		}
		for index := 0; index < b.Size && !b.Bulk; index++ {
			j.lines = append(j.lines, j.Line(b, index))
		}
	}
	slices.SortFunc(j.lines, func(a, b history.Line) int { return cmp.Compare(a.Time, b.Time) })
}

func (j *judge) checkReply(w history.Write, saved bool) {
	switch size := j.Batches[w.Batch].Size; {
	case saved:
		j.report.Tally["writes acknowledged"]++
		if w.Accepted != size {
			j.violate(Protocol, w.Period, "batch %d has %d lines, and %d were accepted", w.Batch, size, w.Accepted)
		}
	case w.Code == http.StatusTooManyRequests || w.Code == http.StatusServiceUnavailable:
		j.report.Tally["writes told to retry"]++
		if w.RetryAfter == "" {
			j.violate(Protocol, w.Period, "batch %d got HTTP %d without Retry-After", w.Batch, w.Code)
		}
	case w.Code == 0 || w.Code == http.StatusOK:
		j.report.Tally["writes with no reply"]++
	default:
		j.violate(Protocol, w.Period, "batch %d got HTTP %d: %s", w.Batch, w.Code, w.Error)
	}
}

// checkDurable looks for an acknowledgement that came before two disks can have
// had the batch.
func (j *judge) checkDurable(batch int) {
	took := history.Period{From: j.fates[batch].sent, To: j.fates[batch].saved}
	for _, s := range j.spans[history.NoQuorum] {
		if s.Holds(took) {
			j.violate(Durable, took, "batch %d was acknowledged while no two nodes could store it", batch)
		}
	}
	for _, s := range j.spans[history.SlowSync] {
		if s.Holds(took) && took.Length() < s.Limit {
			j.violate(Durable, took, "batch %d was acknowledged in %v, while every fsync took %v", batch, took.Length(), s.Limit)
		}
	}
}

// between returns the lines from since up to, but without, until.
func (j *judge) between(since, until int64) []history.Line {
	find := func(t int64) int {
		i, _ := slices.BinarySearchFunc(j.lines, t, func(l history.Line, t int64) int { return cmp.Compare(l.Time, t) })
		return i
	}
	return j.lines[find(since):find(max(since, until))]
}

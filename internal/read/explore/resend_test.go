package explore

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// newWorldWithRetention returns the first shard's replicas, on which nothing expires within a test.
func newWorldWithRetention(t *testing.T) (*world, []*fakeReplica) {
	w := newWorld(t)
	for _, r := range w.shards[0] {
		r.Expire(w.now.Add(-time.Hour).UnixNano())
	}
	return w, w.shards[0][:]
}

func (w *world) writeMany(batches int, to ...*fakeReplica) (written []*line.Batch) {
	for range batches {
		w.now = w.now.Add(time.Millisecond)
		written = append(written, w.write(w.batch("error", 0), to...))
	}
	return written
}

// resendAll sends batches again to two replicas, and has the third pull them.
func (w *world) resendAll(batches []*line.Batch, replicas []*fakeReplica) {
	w.now = w.now.Add(time.Second)
	for _, b := range batches {
		w.retry(b, replicas[0])
		w.retry(b, replicas[1])
	}
	w.pullAll(replicas...)
}

// In these tests, round fails on a repeat.
func TestAResendOfLinesThatWereShownIsNeitherARepeatNorAGap(t *testing.T) {
	for next := range 3 {
		w, replicas := newWorldWithRetention(t)
		w.drain(0, replicas[0])
		first := w.writeMany(10, replicas...)
		w.pass(replicas...)
		for range 2 {
			w.resendAll(first, replicas)
			w.drain(0, replicas[next])
			w.expect(70)
		}
	}
}

func TestATailThatIsBehindShowsAMaskedCopyOnce(t *testing.T) {
	w, replicas := newWorldWithRetention(t)
	w.drain(0, replicas[0])
	w.resendAll(w.writeMany(10, replicas...), replicas)
	for more := true; more; w.forgetAll() {
		var err error
		more, err = w.round(0, replicas[0], 400, false)
		w.check(err)
	}
	w.expect(10)
}

// Once the tail has forgotten the latest and the earliest, the others' timestamps lie among those that it has shown.
func TestAResendOfLinesFromBeforeTheTailIsShown(t *testing.T) {
	w, replicas := newWorldWithRetention(t)
	first := w.writeMany(10, replicas...)
	w.pullAll(replicas...)
	w.now = w.now.Add(time.Minute)
	w.drain(0, replicas[0])
	w.resendAll(first[:1], replicas)
	w.pass(replicas...)
	w.expect(61)
	w.resendAll(first, replicas)
	w.drain(0, replicas[2])
	w.expect(70)
	w.pass(replicas...)
	w.resendAll(first, replicas)
	w.drain(0, replicas[1])
	w.expect(130)
}

func TestADivertedCopyOfABatchThatWasShownAndResentIsNotRepeated(t *testing.T) {
	w, replicas := newWorldWithRetention(t)
	w.drain(0, replicas[0])
	w.drain(1, w.shards[1][0])
	first := w.writeMany(1, replicas...)
	w.pass(replicas...)
	w.resendAll(first, replicas)
	w.divert(first[0])
	w.expect(61, gapUnsure)
}

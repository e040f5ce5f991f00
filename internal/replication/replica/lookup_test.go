package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// listLog counts the reads of a log that is only a list.
type listLog struct {
	Log
	refs          []line.BatchRef
	finds, listed int
}

func (l *listLog) Lookup(ref line.BatchRef) (segment.Entry, error) {
	l.finds++
	return segment.Entry{Pos: line.Pos(slices.Index(l.refs, ref) + 1)}, nil
}

func (l *listLog) Refs(after line.Pos, limit int) (entries []segment.Entry, upTo line.Pos, err error) {
	for upTo = after; int(upTo) < len(l.refs) && len(entries) < limit; upTo++ {
		entries = append(entries, segment.Entry{Pos: upTo + 1, Batch: line.Batch{BatchRef: l.refs[upTo]}})
	}
	l.listed += len(entries)
	return entries, upTo, nil
}

func TestLackingIsExactAndReadsLittle(t *testing.T) {
	const batches = 5000
	for _, disorder := range []int{1, 10, batches} { // how far the two logs' orders may differ
		random := rand.New(rand.NewPCG(1, uint64(disorder)))
		var log listLog
		var refs, want []line.BatchRef
		for i := range batches {
			ref := line.BatchRef{ID: line.BatchID{byte(i), byte(i >> 8)}}
			refs = append(refs, ref)
			if random.IntN(100) == 0 {
				want = append(want, ref)
			} else {
				log.refs = append(log.refs, ref)
			}
		}
		for run := range slices.Chunk(log.refs, disorder) {
			random.Shuffle(len(run), func(i, j int) { run[i], run[j] = run[j], run[i] })
		}
		missing, err := lacking(&log, refs, nil)
		if err != nil || !slices.Equal(missing, want) {
			t.Errorf("disorder %d: %d missing, want %d; %v", disorder, len(missing), len(want), err)
		}
		if found := log.finds - len(want); log.listed > 2*batches || disorder < batches && found > batches/50 {
			t.Errorf("disorder %d: found %d one by one, and listed %d", disorder, found, log.listed)
		}
	}
}

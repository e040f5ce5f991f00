package segment

import (
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Rebuilding any batches of a segment takes a pass over all its rows, and decodes
// blocks of text that they share with other batches. A pull or a backup asks for a
// megabyte at a time, in order. So a large segment rebuilds more than such a reader asks for.

const (
	// minReadAheadLines is the size below which a segment is too quick to need this.
	minReadAheadLines = 1 << 17
	// A segment reads ahead by up to about this many lines, or this many bytes of text.
	readAheadLines, readAheadBytes = 1 << 16, 16 << 20
	// readAheadFor is how long those batches are kept for a reader that has stopped.
	readAheadFor = 2 * time.Second
)

// readAhead is the batches that a segment rebuilt last.
type readAhead struct {
	mu sync.Mutex
	// The last read was of first <= position < end. batches has all of those, at the positions, or is nil.
	first, end line.Pos
	batches    []*line.Batch
	positions  []line.Pos
	expiry     *time.Timer
}

func (s segment) Batches(positions []line.Pos) ([]*line.Batch, error) {
	if s.Info().Lines < minReadAheadLines || !slices.IsSorted(positions) {
		return s.source.Batches(positions)
	}
	if err := checkPositions(s.Info(), positions); err != nil {
		return nil, err
	}
	a := s.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	batches, rest := a.take(nil, positions)
	if len(rest) == 0 {
		return batches, nil
	}
	first, last, length := rest[0], rest[len(rest)-1], a.end-a.first
	most := batchesOf(s.Info(), readAheadLines, readAheadBytes)
	inOrder := a.first < first && first < a.end+length && last-first < most
	if !inOrder {
		a.first, a.end, a.batches = first, last+1, nil
		more, err := s.source.Batches(rest)
		return append(batches, more...), err
	}
	const growth = 4
	last = max(last, first+min(growth*length, most)-1)
	entries, err := s.Entries(nil, first, int(last-first+1))
	if err != nil {
		return nil, err
	}
	if entries[0].Pos != first {
		return nil, errGap
	}
	var run []line.Pos
	for i := 0; i < len(entries) && entries[i].Pos <= last; i++ {
		run = append(run, entries[i].Pos)
	}
	rebuilt, err := s.source.Batches(run)
	if err != nil {
		return nil, err
	}
	a.keep(run[:len(rebuilt)], rebuilt)
	batches, _ = a.take(batches, rest)
	return batches, nil
}

// batchesOf returns how many of a source's positions have, on average, up to that many lines and bytes of text. It is at least 1.
func batchesOf(info *Info, lines, bytes int64) line.Pos {
	lines = min(lines, bytes*info.Lines/(1+info.TextBytes))
	return line.Pos(1 + lines*int64(info.Batches()+info.Gaps)/(1+info.Lines))
}

// take appends copies of the batches at the first few positions, for as long as they are kept.
func (a *readAhead) take(dst []*line.Batch, positions []line.Pos) (batches []*line.Batch, rest []line.Pos) {
	for len(positions) > 0 && a.batches != nil {
		at, kept := slices.BinarySearch(a.positions, positions[0])
		if !kept {
			break
		}
		dst, positions = append(dst, new(*a.batches[at])), positions[1:]
	}
	return dst, positions
}

func (a *readAhead) keep(positions []line.Pos, batches []*line.Batch) {
	a.first, a.end, a.positions, a.batches = positions[0], positions[len(positions)-1]+1, positions, batches
	if a.expiry != nil {
		a.expiry.Stop()
	}
	a.expiry = time.AfterFunc(readAheadFor, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.positions, a.batches = nil, nil
	})
}

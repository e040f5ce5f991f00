// Package segment holds lines in searchable form: in a Memtable while they are
// new, then in immutable Segment files. Both are a Source, and both are a list
// of blocks (package block) in order of arrival.
//
// A search skips the blocks that are outside its time range or fail its filter
// test (package filter), finds the matches in the others (package match), and
// merges those in key order. It opens a block only when that block could hold
// the next line, so asking for the newest lines reads only the newest blocks.
// Blocks never change, so what a query found in one is remembered (package memo).
package segment

import (
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/codec"
)

// ErrCorrupt is wrapped by every error that reports damaged bytes.
var ErrCorrupt = codec.ErrCorrupt

// Source is an immutable run of consecutive batches of one replica's log. It
// is safe for concurrent use.
type Source interface {
	Info() Info
	// Scan visits the lines that match, in key order, or in reverse.
	Scan(p *Plan, r Range, descending bool) Scanner
	// Count adds to c the matches with from <= time < to.
	Count(p *Plan, from, to int64, c *Counts) Counter
	// Fields calls fn with the name of each field and how many lines have it,
	// until fn returns false. It may name a field several times, with counts
	// that add up, and may include lines just outside from <= time < to.
	Fields(from, to int64, fn func(name string, lines int) bool) error
	// Find returns a batch's position, or 0 if it is not here.
	Find(ref line.BatchRef) (line.Pos, error)
	// Entries appends up to limit entries, starting at position first.
	Entries(dst []Entry, first line.Pos, limit int) ([]Entry, error)
	// Batches returns the batches at the given positions, in the order asked.
	// A payload holds the same records as the one added, not always the same
	// bytes. Neighbouring positions are far cheaper to read in one call.
	Batches(positions []line.Pos) ([]*line.Batch, error)
}

// Info sums up a Source. An empty one has Last == First-1.
type Info struct {
	First, Last      line.Pos
	MinTime, MaxTime int64 // both included
	MaxArrival       int64
	Lines            int64
	// Diverted is the number of diverted batches.
	Diverted int
	// Bytes is a segment's size on disk, or a memory table's in memory.
	Bytes int64
}

// Entry is one row of a Source's batch table. Its Batch has no Payload.
type Entry struct {
	Pos line.Pos
	line.Batch
}

// Range is the keys strictly between After and Before. The times from <= t < to
// are Range{line.FirstKey(from), line.FirstKey(to)}.
type Range struct {
	After, Before line.Key
}

// Step is the outcome of Scanner.Next.
type Step uint8

const (
	// Done means that no match is left.
	Done Step = iota
	// Found means that Key is the next match, and Record reads it.
	Found
	// Advanced means that Key is a watermark: every match still to come lies
	// strictly beyond it. Watermarks never go backwards.
	Advanced
)

// Scanner walks the matches of one Source. It is for one goroutine at a time.
type Scanner interface {
	// Next searches one block at most, which mostly takes under a millisecond.
	// For the rest, see Plan.Pausing.
	Next() (Step, error)
	Key() line.Key
	// Record reads the line that Next just found into r, reusing r.Fields. The
	// strings are valid only until the next call on the Scanner.
	Record(r *line.Record) error
	// Pin keeps that line readable, from any goroutine, while the Source is.
	Pin() Pin
	// Close frees the Scanner's buffers for other searches.
	Close()
}

// Counter is a count in progress.
type Counter interface {
	// Next searches one block at most, which mostly takes under a millisecond.
	// For the rest, see Plan.Pausing.
	Next() (done bool, err error)
	Close()
}

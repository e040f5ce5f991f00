// Package segment holds lines in searchable form: in a Memtable while they are
// new, and then in immutable Segment files. Both are a Source.
//
// There is one way to search them. A Plan turns a query into the set of a
// table's rows that match (package table). A scan takes those rows in key order,
// a window at a time, and spells only the lines that are asked for. A count
// divides the same set by time and by value. Package columnar explains the file.
package segment

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

var (
	// ErrCorrupt is wrapped by every error that reports damaged bytes.
	ErrCorrupt = codec.ErrCorrupt
	// ErrUnreadable is wrapped by every error about bytes that have a right checksum and do not parse.
	ErrUnreadable = codec.ErrUnreadable
)

// Source is an immutable run of batches of one replica's log. It
// is safe for concurrent use.
type Source interface {
	// Info sums up the source. The caller must not change it.
	Info() *Info
	// Scan visits the lines that match, in key order, or in reverse.
	Scan(p *Plan, r Range, descending bool) Scanner
	// Count adds to c the matches with from <= time < to.
	Count(p *Plan, from, to int64, c *Counts) Counter
	// Fields adds to names the name of each field of the lines with from <= time < to,
	// and perhaps of lines up to half a minute outside. pause may be nil.
	Fields(from, to int64, visible Visible, pause query.Pause, names *nameset.Set) Counter
	// Find returns the position of a batch's last copy up to a position, or 0 if it has none.
	Find(ref line.BatchRef, through line.Pos) (line.Pos, error)
	// Entries appends up to limit entries, from position first on.
	Entries(dst []Entry, first line.Pos, limit int) ([]Entry, error)
	// Batches returns the batches at the given positions, in the order asked. It
	// stops early, after at least one, once their payloads have passed 16 MiB.
	// A payload holds the same records as the one added, not always the same
	// bytes. Neighbouring positions are far cheaper to read in one call.
	Batches(positions []line.Pos) ([]*line.Batch, error)
	// Tables returns the source as tables, in order, for Write.
	Tables() ([]table.Table, error)
}

type (
	// Info sums up a Source.
	Info = table.Info
	// Range is the keys strictly between two others.
	Range = table.Range
	// Span is a range of times.
	Span = table.Span
)

// Entry is one row of a Source's batch table. Its Batch has no Payload.
type Entry struct {
	Pos line.Pos
	line.Batch
	// Masked means that searches skip the batch. A store sets it, since a Source does not know its mask.
	Masked bool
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
	// Expect says how many more lines will probably be read, so that they are read together.
	Expect(lines int)
	// Next searches one table at most, which mostly takes under a millisecond.
	// For the rest, see Plan.Pausing.
	Next() (Step, error)
	Key() line.Key
	// Record reads the line that Next just found into r, reusing r.Fields. The
	// strings are valid only until the next call on the Scanner.
	Record(r *line.Record) error
	// Dataset returns that of the line that Next just found.
	Dataset() (line.Dataset, error)
	// Held returns the memory of the lines that the Scanner has read ahead.
	Held() int
	// Shed lets go of those lines, and of the strings of the last Record, and makes the Scanner read fewer at a time.
	Shed()
	// Close frees the Scanner's buffers for other searches.
	Close()
}

// Counter is a count in progress.
type Counter interface {
	// Next searches one table at most, which mostly takes under a millisecond.
	// For the rest, see Plan.Pausing.
	Next() (done bool, err error)
	Close()
}

// source is the Source of one table.
type source struct{ table table.Table }

func (s source) Info() *Info { return s.table.Info() }

func (s source) Tables() ([]table.Table, error) { return []table.Table{s.table}, nil }

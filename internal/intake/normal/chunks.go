package normal

import (
	"github.com/shardlight/shardlight/internal/line"
)

// MaxChunks bounds how many chunks one input gives.
const MaxChunks = 256

// Chunk is a run of finished records. An ordinary request is one chunk. Records
// can take far more memory than their input ("a\n" becomes 48 bytes), so a
// large or odd request is handed over in several, which bounds that memory.
type Chunk struct {
	// Records are valid only until the sink returns.
	Records []line.Record
	Number  int  // from 0
	Only    bool // the input has no other chunk
	// OwnTimes says that every line so far had a complete time of its own.
	OwnTimes bool
}

// What a record and a field weigh, beyond their text.
const recordWeight, fieldWeight = 48, 32

// chunkWeight is the weight at which a chunk closes. Ordinary lines weigh
// about twice their JSON. Keyed retries need the same cuts in every release.
func chunkWeight(inputBytes int) int { return min(max(4*inputBytes, 256<<10), 16<<20) }

// WorkingBytes estimates the memory that Run needs beside its input.
func WorkingBytes(inputBytes int) int { return min(inputBytes, 16<<20) }

// chunks is the Builder's state between records.
type chunks struct {
	sink       func(Chunk) error
	inputBytes int
	records    []line.Record
	weight     int
	number     int
	lines      int
	borrowed   bool // some line's time was not wholly its own

	untimed  int   // how many records at the end still lack a time
	previous int64 // the last time seen
	anyTime  bool
	// A chunk that closes before any time is seen cannot be finished. Run then
	// reads on just to find the first time, and starts again.
	searching bool
}

// Run calls decode, which feeds the builder, and passes the records to sink.
// It returns the number of lines. decode may be called twice.
func Run(options Options, decode func(*Builder) error, sink func(Chunk) error) (int, error) {
	b := builders.Get().(*Builder)
	defer b.release()
	b.clock = options.Clock
	b.chunks = chunks{sink: sink, inputBytes: options.InputBytes, records: b.records}

	err := decode(b)
	if err == nil && b.err == nil && !b.anyTime && b.lines > 0 {
		if options.Clock.Near == 0 {
			return 0, ErrNoTime
		}
		b.previous, b.anyTime = options.Clock.Near, true
	}
	if err == nil && b.err == nil && b.searching {
		b.dropChunk()
		b.searching, b.lines, b.number = false, 0, 0
		err = decode(b)
	}
	if err == nil && b.err == nil && len(b.records) > 0 {
		b.flush(true)
	}
	if b.err != nil {
		return 0, b.err
	}
	return b.lines, err
}

// push adds a finished record. Lines with no time wait for the next that has
// one, and then each takes the time of the nearer neighbour.
func (b *Builder) push(record line.Record, size int, timed bool) {
	switch {
	case !timed:
		b.untimed++
	case b.searching && b.anyTime:
	default:
		if b.untimed > 0 {
			b.lendTimes(record.Time)
		}
		b.previous, b.anyTime = record.Time, true
	}
	b.records = append(b.records, record)
	b.weight += size + recordWeight + fieldWeight*len(record.Fields)
	if b.weight >= chunkWeight(b.inputBytes) {
		b.flush(false)
	}
}

func (b *Builder) lendTimes(next int64) {
	waiting := b.records[len(b.records)-b.untimed:]
	for i := range waiting {
		waiting[i].Time = next
		if b.anyTime && 2*i < len(waiting) {
			waiting[i].Time = b.previous
		}
	}
	b.untimed = 0
}

func (b *Builder) flush(last bool) {
	b.searching = b.searching || !b.anyTime
	switch {
	case b.err != nil:
	case b.number == MaxChunks:
		b.err = ErrExpands
	case !b.searching:
		b.lendTimes(b.previous)
		b.err = b.sink(Chunk{Records: b.records, Number: b.number, Only: last && b.number == 0, OwnTimes: !b.borrowed})
	}
	b.number++
	b.dropChunk()
}

func (b *Builder) dropChunk() {
	clear(b.records)
	clear(b.fields)
	b.records, b.fields, b.open, b.weight, b.untimed = b.records[:0], b.fields[:0], 0, 0, 0
}

// release returns the builder to the pool, holding on to no input.
func (b *Builder) release() {
	b.dropChunk()
	b.Discard()
	clear(b.fields[:min(cap(b.fields), 64)])
	b.Arena.Reset()
	b.sink, b.err = nil, nil
	builders.Put(b)
}

package normal

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// MaxChunks bounds how many chunks one input gives.
const MaxChunks = 256

// Chunk is a run of finished records. An ordinary request is one chunk. Records
// can take far more memory than their input ("a\n" becomes 48 bytes), so a
// large or odd request is handed over in several, which bounds that memory.
type Chunk struct {
	// Records are valid only until the sink returns.
	Records []line.Record
	// Sizes holds the size of each record by which batches are to be cut.
	Sizes []int
	// Long says how each record falls short of its line. It is nil if none does.
	Long []line.Part
	// Variant is nil as long as the input's lines and times are those that the
	// base rules give. From then on it is a hash of them, to go into the batches'
	// IDs, so that a batch which other rules have stored never passes for this one.
	Variant []byte
	Number  int  // from 0
	Only    bool // the input has no other chunk
	// OwnTimes says that every line so far had a complete time of its own. The arrival may still have
	// chosen among a time's readings, so an ID needs the Hash, or the Variant of a keyed input.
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
	keyed      func() bool
	records    []line.Record
	sizes      []int
	long       []line.Part // of the records up to the last that is a part
	weight     int
	lines      int
	untimed    int // how many records at the end still lack a time
	progress
	// sent is the progress at the end of the last chunk that the sink took. A second reading skips that many records.
	sent progress
	skip int

	// A chunk that closes before any time is seen cannot be finished. Run then
	// reads on just to find the first time, and starts again.
	searching bool
	// Nor can one with an ambiguous line, until all its neighbours have been read.
	postponed bool

	header  line.Field
	arrival int64
	// dismissedAhead says that a time was passed over for lying far beyond the arrival.
	dismissedAhead bool

	// part is that of the next record to be pushed.
	part line.Part

	// hasPushedText is set while EndPushed closes a record.
	hasPushedText bool
	pushedText    string
	keeper        pushed.Keeper
	labelKeeper   labelKeeper
	// excessHidden is how much of maxExcessHidden the open chunk has used.
	excessHidden int
}

// progress is what the records so far leave for those that follow.
type progress struct {
	number   int // of the open chunk
	pushed   int
	borrowed bool // some line's time was not wholly its own
	departed bool // the lines or their times are not those of the base rules
	variant  []byte
	previous int64 // the last time seen
	anyTime  bool
	// dismissedTime says that some line has a time only under the base rules.
	dismissedTime bool
}

// Run calls decode, which feeds the builder, and passes the records to sink.
// It returns the number of lines. decode may be called several times.
func Run(options Options, decode func(*Builder) error, sink func(Chunk) error) (int, error) {
	b := builders.Get().(*Builder)
	defer b.release()
	b.clock, b.decodeOTLP = options.Clock, options.DecodeOTLP
	b.chunks = chunks{sink: sink, inputBytes: options.InputBytes, keyed: options.Keyed, records: b.records, sizes: b.sizes}
	b.arrival, b.header = options.Arrival, options.Header

	err := decode(b)
	if err == nil && b.dismissedAhead && !b.anyTime { // Nothing has reached the sink.
		options.Arrival = 0
		return Run(options, decode, sink)
	}
	b.layouts.Closed = true
	overruled, guesses := b.layouts.Outcome()
	if err == nil && b.err == nil && (b.postponed || overruled || b.unsettled > 0 && b.meaning != 0) {
		b.dropChunk()
		b.progress, b.skip, b.lines, b.searching, b.postponed = b.sent, b.sent.pushed, 0, false, false
		b.clock.Meaning, b.unsettled = b.meaning, 0
		err = decode(b)
	}
	if options.Guesses != nil {
		*options.Guesses = guesses + b.unsettled
	}
	if err == nil && b.err == nil && !b.anyTime && b.lines > 0 {
		// Lines dated to the start of 1970 stay there, rather than be refused.
		if options.Clock.Near == 0 && !b.dismissedTime {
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

// push adds a finished record, which counts as having the given size and number
// of fields. Lines with no time wait for the next that has one, and then each
// takes the time of the nearer neighbour.
func (b *Builder) push(record *line.Record, size, fields int, timed bool) {
	if b.part.Of != nil || b.part.Unlisted != nil {
		b.long, b.part = append(b.paddedLong(), b.part), line.Part{}
	}
	if b.skip > 0 {
		b.skip--
		b.dropChunk()
		return
	}
	b.pushed++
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
	b.records, b.sizes = append(b.records, *record), append(b.sizes, size)
	if b.hasPushedText {
		b.keepPushedText(&b.records[len(b.records)-1], size)
	}
	b.weight += size + recordWeight + fieldWeight*fields
	if b.weight >= chunkWeight(b.inputBytes) {
		b.flush(false)
	}
}

func (b *Builder) paddedLong() []line.Part {
	return append(b.long, make([]line.Part, len(b.records)-len(b.long))...)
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
	b.postponed = !b.layouts.Closed && (b.layouts.UsedVotes || b.unsettled > 0)
	switch {
	case b.err != nil:
	case b.number == MaxChunks:
		b.err = ErrExpands
	case !b.searching && !b.postponed:
		b.lendTimes(b.previous)
		if b.departed {
			b.variant = Chunk{Records: b.records, Sizes: b.sizes, Variant: b.variant}.Hash()
		}
		if b.long != nil {
			b.long = b.paddedLong()
		}
		b.err = b.sink(Chunk{
			Records: b.records, Sizes: b.sizes, Long: b.long, Variant: b.variant, Number: b.number, Only: last && b.number == 0, OwnTimes: !b.borrowed,
		})
	}
	b.number++
	if !b.searching && !b.postponed {
		b.sent = b.progress
	}
	b.dropChunk()
}

// Hash folds the chunk's times and sizes into its Variant, which holds those of the chunks
// before it. A rule that moves one line's bounds thus renames all that follows.
func (c Chunk) Hash() []byte {
	hash := xxh3.New()
	_, _ = hash.Write(c.Variant) // a hash takes everything
	var entry [16]byte
	for i := range c.Records {
		binary.BigEndian.PutUint64(entry[:], uint64(c.Records[i].Time))
		binary.BigEndian.PutUint64(entry[8:], uint64(c.Sizes[i]))
		_, _ = hash.Write(entry[:])
	}
	sum := hash.Sum128().Bytes()
	return sum[:]
}

// Regroup says that the decoder is about to find other lines in its input than
// the base rules do, such as the elements of an array.
func (b *Builder) Regroup() { b.departed = true }

func (b *Builder) dropChunk() {
	b.sizes, b.long, b.excessHidden = b.sizes[:0], nil, 0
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
	b.layouts.Reset()
	b.meaning, b.unsettled, b.labelKeeper = 0, 0, labelKeeper{}
	clear(b.scratch[:cap(b.scratch)])
	b.sink, b.keyed, b.err = nil, nil, nil
	builders.Put(b)
}

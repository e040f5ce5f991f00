package segment

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Reading whole lines is two thirds of an export's work. So once a scan's reader has taken
// streamAfterLines of them, helpers read up to streamAhead of the window's next chunks.
const streamAfterLines, streamAhead = 2 * maxChunk, 3

// stream has helpers read the chunks of one scanner's windows.
type stream struct {
	scheduler Scheduler
	source    Source
	// prefetcher is nil unless helpers are at work on the window, which then has chunks of size rows. taken counts those so far.
	prefetcher  *prefetcher[wholeChunk]
	size, taken int
}

// wholeChunk is a chunk with its lines.
type wholeChunk struct {
	keys    []line.Key
	records *table.Records
}

// allowHelpers gives a stream to the scanner of a segment or a memory table, if there is a scheduler.
func allowHelpers(s Scanner, of Source, scheduler Scheduler) {
	own, ok := s.(*scanner)
	if !ok || scheduler == nil {
		return
	}
	own.stream = &stream{scheduler: scheduler, source: source{own.table}}
	switch of.(type) {
	case segment, *Remote: // Each helper must read it through its own Worker.
		own.stream.source = of
	}
}

// begin divides the rest of a window into chunks, and lets the helpers start.
func (s *stream) begin(window []uint32, size int) {
	// The scanner's present chunk counts as the first.
	s.size, s.taken = size, 1
	s.prefetcher = &prefetcher[wholeChunk]{scheduler: s.scheduler, sources: 1 + (len(window)+size-1)/size} // With no began, it helps at once.
	source := s.source
	s.prefetcher.search = func(number int, w Worker) (wholeChunk, bool) {
		rows := window[(number-1)*size : min(number*size, len(window))]
		return readChunk(onWorker(source, w), rows, w)
	}
	_, _, _ = s.prefetcher.take(0, streamAhead) // No helper has the first, so this cannot wait or fail.
}

func readChunk(s Source, rows []uint32, w Worker) (chunk wholeChunk, ok bool) {
	tables, err := s.Tables()
	if err != nil {
		return chunk, false
	}
	chunk.records = recordBuffers.Get().(*table.Records)
	err = table.Use(tables[0], w.Pause, func(c table.Cursor, _ *rowset.Arena) {
		chunk.keys = keysOf(c, rows, nil)
		chunk.records.Read(c, rows)
	})
	return chunk, err == nil
}

// next returns the next chunk, if a helper has read it.
func (s *stream) next() (chunk wholeChunk, ok bool, err error) {
	if s.prefetcher == nil {
		return chunk, false, nil
	}
	s.taken++
	return s.prefetcher.take(s.taken-1, streamAhead)
}

// end stops the helpers.
func (s *stream) end() {
	s.prefetcher.close()
	s.prefetcher = nil
}

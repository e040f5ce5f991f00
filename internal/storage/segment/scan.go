package segment

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A scan puts a window of matches in order, and takes them a chunk at a time.
// Each window costs a pass over the matches, and each chunk a few reads for
// every column. So both grow, unless the caller says what it expects.
const (
	minWindow, maxWindow = 32, 1 << 14
	minChunk, maxChunk   = 8, 2048
	// maxChunkBytes shortens the chunks of long lines.
	maxChunkBytes = 2 << 20
)

// scanner takes a table's spans of time one by one, so that a few stray
// timestamps at one end do not make it search the rest early.
type scanner struct {
	table      table.Table
	plan       *Plan
	descending bool
	chunkBytes int64
	// keys is what is left of the range, beyond the last window.
	keys  Range
	spans []table.Span
	key   line.Key
	// announced says that the watermark has reached spans[0], and matched that matches is of that span.
	announced, matched bool
	matches            rowset.Frozen

	window         []uint32
	windowRows     int
	chunk          []uint32
	chunkKeys      []line.Key
	chunkDatasets  []line.Dataset // nil until one is asked for
	at             int            // the line that Next found, in the chunk
	read, expected int
	// records has the chunk's lines from firstRecord up to endRecord, once one is asked for.
	records                *table.Records
	firstRecord, endRecord int
	// mostRows, unless 0, is the most lines to read at a time, since the scanner has had to shed some.
	mostRows int
	pipeline *query.Pipeline // nil until it is needed
	// stream is nil if there are no helpers. readWhole counts the lines that Record has given.
	stream    *stream
	readWhole int
	// remembered is what an earlier scan has read, and remembering what this one has. Either may be nil.
	remembered, remembering *rememberedLines
}

var recordBuffers = sync.Pool{New: func() any { return new(table.Records) }}

func (s source) Scan(p *Plan, r Range, descending bool) Scanner {
	return s.scan(p, r, descending, maxChunkBytes)
}

func (s source) scan(p *Plan, r Range, descending bool, chunkBytes int64) Scanner {
	sc := &scanner{table: s.table, plan: p, descending: descending, chunkBytes: chunkBytes, keys: r, key: r.After}
	times := table.Span{First: r.After.Time, Last: r.Before.Time}
	if r.Before == line.FirstKey(r.Before.Time) && r.Before != line.MinKey {
		times.Last--
	}
	for _, span := range s.Info().Spans.All() {
		if span, ok := span.Clip(times); ok && s.Info().Lines > 0 {
			sc.spans = append(sc.spans, span)
		}
	}
	if descending {
		sc.key = r.Before
		slices.Reverse(sc.spans)
	}
	return sc
}

func (s *scanner) Expect(lines int) { s.expected = lines }

func (s *scanner) Key() line.Key { return s.key }

func (s *scanner) Next() (Step, error) {
	if s.at+1 < len(s.chunk) {
		return s.found(s.at + 1), nil
	}
	s.dropChunk()
	if len(s.window) == 0 && len(s.spans) == 0 {
		return Done, nil
	}
	if len(s.window) == 0 && !s.announced {
		s.announce()
		return Advanced, nil
	}
	if err := s.nextChunk(); err != nil {
		return Done, err
	}
	if len(s.chunk) == 0 {
		return s.Next()
	}
	return s.found(0), nil
}

func (s *scanner) found(at int) Step {
	s.at, s.key = at, s.chunkKeys[at]
	s.read++
	return Found
}

// spanKeys returns the keys that are left of the current span.
func (s *scanner) spanKeys() Range {
	keys := s.keys
	if first := line.FirstKey(s.spans[0].First); first.Compare(keys.After) > 0 {
		keys.After = first
	}
	if last := line.LastKey(s.spans[0].Last); last.Compare(keys.Before) < 0 {
		keys.Before = last
	}
	return keys
}

// announce moves the watermark to the start of the current span.
func (s *scanner) announce() {
	s.announced, s.key = true, s.spanKeys().After
	if s.descending {
		s.key = s.spanKeys().Before
	}
}

func (s *scanner) takeWindow(c table.Cursor, sets *rowset.Arena) {
	if !s.matched {
		s.matches, s.matched = s.plan.match(s.table, c, sets, s.spans[0], false), true
	}
	all := true
	if s.matches.Count() > 0 {
		s.windowRows = min(max(minWindow, 4*s.windowRows, s.expected), maxWindow)
		listed, lines := s.matches.Listed(), int(s.table.Info().Lines)
		if lister := listerOf(c, len(listed), lines); lister != nil {
			s.window, all = lister.OrderListed(listed, s.spanKeys(), s.descending, s.windowRows)
		} else {
			s.window, all = c.Order(s.matches.Thaw(sets, lines), s.spanKeys(), s.descending, s.windowRows)
		}
	}
	if all {
		s.spans, s.announced, s.matched, s.matches = s.spans[1:], false, false, rowset.Frozen{}
	}
}

// nextChunk takes a chunk from a helper if it can. The chunk is empty if a span has no more matches.
func (s *scanner) nextChunk() error {
	if s.stream == nil {
		return table.Use(s.table, s.plan.pause, s.takeChunk)
	}
	if len(s.window) == 0 {
		s.stream.end()
	}
	whole, helped, err := s.stream.next()
	switch {
	case err != nil:
		return err
	case helped:
		s.chunkKeys, s.records, s.firstRecord, s.endRecord = whole.keys, whole.records, 0, len(whole.keys)
		s.leaveWindow(len(whole.keys))
		return nil
	}
	err = table.Use(s.table, s.plan.pause, s.takeChunk)
	streaming := s.readWhole >= streamAfterLines && s.expected >= s.largestChunk()/2
	if err == nil && streaming && s.stream.prefetcher == nil && len(s.window) > 0 {
		s.stream.begin(s.window, s.largestChunk())
	}
	return err
}

func (s *scanner) largestChunk() int { return s.table.Info().RowsIn(maxChunk, s.chunkBytes) }

func (s *scanner) takeChunk(c table.Cursor, sets *rowset.Arena) {
	if len(s.window) == 0 {
		s.takeWindow(c, sets)
	}
	size := max(cmp.Or(s.expected, s.read), minChunk)
	if s.stream != nil && s.stream.prefetcher != nil {
		size = s.stream.size
	}
	size = min(size, s.largestChunk(), len(s.window))
	if size > 0 {
		s.findKeys(c, s.window[:size])
		s.leaveWindow(size)
	}
}

// findKeys fills in chunkKeys.
func (s *scanner) findKeys(c table.Cursor, rows []uint32) {
	if s.read == 0 {
		s.takeUpLines(len(rows))
	}
	known := s.remembered.keysOf(rows)
	if known != nil {
		s.chunkKeys = append(s.chunkKeys[:0], known...)
	} else {
		s.chunkKeys = keysOf(c, rows, s.chunkKeys)
	}
	switch {
	case s.read > 0 || s.remembering == nil:
	case known != nil:
		s.remembering.chunk, s.remembering.keys = s.remembered.chunk, s.remembered.keys
	default:
		s.remembering.chunk, s.remembering.keys = slices.Clone(rows), slices.Clone(s.chunkKeys)
	}
}

// leaveWindow makes a chunk of the window's first rows, whose keys are in chunkKeys.
func (s *scanner) leaveWindow(size int) {
	s.chunk, s.window = s.window[:size], s.window[size:]
	if s.descending {
		s.keys.Before = s.chunkKeys[size-1]
	} else {
		s.keys.After = s.chunkKeys[size-1]
	}
}

// keysOf returns the key of each row, in the memory of keys. It reads the batches' IDs in ascending order.
func keysOf(c table.Cursor, rows []uint32, keys []line.Key) []line.Key {
	origins := make([]table.Origin, len(rows))
	c.Origins(rows, origins)
	keys = slices.Grow(keys[:0], len(origins))[:len(origins)]
	batches := make([]uint32, len(origins))
	for i, o := range origins {
		batches[i] = o.Batch
	}
	order := packed.Sequence(len(origins))
	packed.SortBy(order, batches)
	for _, i := range order {
		keys[i] = keyOf(c, origins[i])
	}
	return keys
}

func (s *scanner) Record(r *line.Record) error {
	r.Time, r.Fields = s.key.Time, r.Fields[:0]
	if err := s.storedRecord(r); err != nil {
		return err
	}
	s.readWhole++
	if len(s.plan.query.Stages) > 0 {
		return s.addStageFields(r)
	}
	return nil
}

// storedRecord is Record without the time, and without the fields of stages.
func (s *scanner) storedRecord(r *line.Record) error {
	row := s.chunk[s.at]
	if known := s.remembered.find(row); known != nil {
		known.get(r)
		if s.remembering.hasRoom() {
			s.remembering.add(*known)
		}
		return nil
	}
	if s.records == nil || s.at >= s.endRecord {
		if err := s.readRecords(); err != nil {
			return err
		}
	}
	s.records.Get(s.at-s.firstRecord, r)
	if s.remembering.hasRoom() {
		s.remembering.add(rememberLine(row, r))
	}
	return nil
}

// readRecords reads the chunk's lines from the current one up to the next that is remembered or unwanted.
func (s *scanner) readRecords() error {
	s.dropRecords()
	var records *table.Records
	end := len(s.chunk)
	if s.mostRows == 0 {
		records = recordBuffers.Get().(*table.Records)
	} else { // A used buffer may be far larger than needed.
		records, end = new(table.Records), min(end, s.at+s.mostRows)
	}
	if next := slices.IndexFunc(s.chunk[s.at:end], func(row uint32) bool { return s.remembered.find(row) != nil }); next >= 0 {
		end = s.at + next
	}
	if next := s.chunkKeys[s.at+1 : end]; len(next) > 0 && s.plan.wanted != nil {
		end = s.at + 1 + s.plan.wanted(next)
	}
	err := table.Use(s.table, s.plan.pause, func(c table.Cursor, _ *rowset.Arena) { records.Read(c, s.chunk[s.at:end]) })
	if err == nil {
		s.records, s.firstRecord, s.endRecord = records, s.at, end
	}
	return err
}

func (s *scanner) Held() int {
	switch {
	case s.records == nil:
		return 0
	case s.stream != nil && s.stream.prefetcher != nil:
		return (1 + streamAhead) * s.records.Bytes()
	}
	return s.records.Bytes()
}

func (s *scanner) Shed() {
	if s.records == nil {
		return
	}
	s.mostRows = max(1, (s.endRecord-s.firstRecord)/2)
	s.dropRecords()
	if s.stream != nil {
		s.stream.end()
		s.stream = nil
	}
}

func (s *scanner) dropRecords() {
	if s.records != nil && s.mostRows == 0 && s.records.Bytes() <= 4*maxChunkBytes {
		s.records.Reset()
		recordBuffers.Put(s.records)
	}
	s.records = nil
}

func (s *scanner) dropChunk() {
	s.dropRecords()
	s.chunk, s.chunkDatasets = nil, nil
}

func (s *scanner) Close() {
	s.dropChunk()
	s.leaveLines()
	s.window, s.spans = nil, nil
	if s.stream != nil {
		s.stream.end()
	}
}

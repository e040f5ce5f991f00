package segment

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

// MaxLines is the most lines that one segment should be given.
const MaxLines = 4 << 20

const (
	blockLines = 4096
	blockBytes = 1 << 20
	magic      = "SLSEG000"
)

var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(blockBytes))
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(1<<30))
)

type extent struct {
	Offset, Size int64
	CRC          uint32
}

type blockEntry struct {
	MinTime, MaxTime int64
	Filter, Columns  extent
}

type footer struct {
	Entries []Entry
	Blocks  []blockEntry
}

// Writer writes one segment from adjacent sources, a block at a time.
type Writer struct {
	w      io.Writer
	offset int64
	footer footer
	batch  map[line.BatchID]int
	scan   *scanner
}

// NewWriter prepares to write the sources, which are in log order.
func NewWriter(w io.Writer, sources ...Source) *Writer {
	out := &Writer{w: w, batch: map[line.BatchID]int{}}
	var all []run
	for _, s := range sources {
		r := s.(interface{ parts() *runs }).parts()
		all, out.footer.Entries = append(all, r.runs...), append(out.footer.Entries, r.entries...)
	}
	for i, e := range out.footer.Entries {
		out.batch[e.ID] = i
	}
	out.scan = newScanner(all, everything, Range{line.MinKey, line.MaxKey}, false)
	return out
}

func (s *runs) parts() *runs { return s }

// Write runs a Writer to its end.
func Write(w io.Writer, sources ...Source) error {
	for out := NewWriter(w, sources...); ; {
		if done, err := out.Step(); done || err != nil {
			return err
		}
	}
}

func (w *Writer) write(b []byte) (extent, error) {
	e := extent{w.offset, int64(len(b)), crc32.ChecksumIEEE(b)}
	w.offset += e.Size
	_, err := w.w.Write(b)
	return e, err
}

// Step writes one block, or the end of the file.
func (w *Writer) Step() (done bool, err error) {
	var lines []line.Line
	for size := 0; len(lines) < blockLines && size < blockBytes; {
		step, err := w.scan.Next()
		if err != nil {
			return false, err
		} else if step == Done {
			break
		} else if step == Found {
			lines, size = append(lines, *w.scan.found), size+w.scan.found.Size()
		}
	}
	if len(lines) == 0 {
		return true, w.finish()
	}
	b := blockEntry{MinTime: lines[0].Time, MaxTime: lines[len(lines)-1].Time}
	if b.Filter, err = w.write(newFilter(lines)); err != nil {
		return false, err
	}
	b.Columns, err = w.write(w.encodeColumns(lines))
	w.footer.Blocks = append(w.footer.Blocks, b)
	return false, err
}

func (w *Writer) finish() error {
	var buf bytes.Buffer
	if err := gob.NewEncoder(&buf).Encode(w.footer); err != nil {
		return err
	}
	e, err := w.write(buf.Bytes())
	if err != nil {
		return err
	}
	tail := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(e.Size)), e.CRC)
	_, err = w.write(append(tail, magic...))
	return err
}

func appendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

func (w *Writer) encodeColumns(lines []line.Line) []byte {
	type column struct {
		rows, values []byte
		last         int
	}
	var times, batches, indexes, messages []byte
	fields := map[string]*column{}
	var previous int64
	for i, l := range lines {
		times, previous = binary.AppendUvarint(times, uint64(l.Time-previous)), l.Time
		batches = binary.AppendUvarint(batches, uint64(w.batch[l.ID.Batch]))
		indexes = binary.AppendUvarint(indexes, uint64(l.ID.Index))
		messages = appendString(messages, l.Message)
		for _, f := range l.Fields {
			if fields[f.Name] == nil {
				fields[f.Name] = &column{}
			}
			c := fields[f.Name]
			c.rows, c.values, c.last = binary.AppendUvarint(c.rows, uint64(i-c.last)), appendString(c.values, f.Value), i
		}
	}
	var out []byte
	put := func(b []byte) { out = appendString(out, string(encoder.EncodeAll(b, nil))) }
	for _, b := range [][]byte{times, batches, indexes, messages} {
		put(b)
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		out = appendString(out, name)
		put(fields[name].rows)
		put(fields[name].values)
	}
	return out
}

// cursor reads what encodeColumns wrote, once its checksum has passed.
type cursor string

func (c *cursor) number() uint64 {
	v, n := binary.Uvarint([]byte((*c)[:min(len(*c), 10)]))
	*c = (*c)[n:]
	return v
}

func (c *cursor) text() string {
	n := c.number()
	s := string((*c)[:n])
	*c = (*c)[n:]
	return s
}

// Segment is an open segment file.
type Segment struct {
	runs
	r      io.ReaderAt
	blocks []blockEntry
}

// Open reads a segment's directory. The caller closes r after the last use.
func Open(r io.ReaderAt, size int64, _ *Cache) (*Segment, error) {
	s := &Segment{r: r}
	var tail [16]byte
	if size < 16 {
		return nil, fmt.Errorf("segment is too short: %w", ErrCorrupt)
	}
	if _, err := r.ReadAt(tail[:], size-16); err != nil {
		return nil, err
	}
	n := int64(binary.LittleEndian.Uint32(tail[:]))
	if string(tail[8:]) != magic || n > size-16 {
		return nil, fmt.Errorf("segment trailer: %w", ErrCorrupt)
	}
	b, err := s.read(extent{size - 16 - n, n, binary.LittleEndian.Uint32(tail[4:])})
	if err != nil {
		return nil, err
	}
	var f footer
	if err := gob.NewDecoder(bytes.NewReader(b)).Decode(&f); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	for _, e := range f.Entries {
		s.addEntry(e)
	}
	for _, b := range f.Blocks {
		s.runs.runs = append(s.runs.runs, run{b.MinTime, b.MaxTime, func(root *query.Node) ([]line.Line, error) { return s.load(b, root) }})
	}
	s.info.Bytes, s.blocks = size, f.Blocks
	return s, nil
}

func (s *Segment) read(e extent) ([]byte, error) {
	b := make([]byte, e.Size)
	if _, err := s.r.ReadAt(b, e.Offset); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(b) != e.CRC {
		return nil, fmt.Errorf("checksum at offset %d: %w", e.Offset, ErrCorrupt)
	}
	return b, nil
}

// Verify reads the whole file, and checks every checksum.
func (s *Segment) Verify() error {
	if _, err := Open(s.r, s.info.Bytes, nil); err != nil {
		return err
	}
	for _, b := range s.blocks {
		for _, e := range []extent{b.Filter, b.Columns} {
			if _, err := s.read(e); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Segment) load(b blockEntry, root *query.Node) ([]line.Line, error) {
	raw, err := s.read(b.Filter)
	if err != nil || !filter(raw).admits(root) {
		return nil, err
	}
	if raw, err = s.read(b.Columns); err != nil {
		return nil, err
	}
	in := cursor(raw)
	next := func() cursor {
		b, bad := decoder.DecodeAll([]byte(in.text()), nil)
		if bad != nil {
			err = fmt.Errorf("%w: %w", ErrCorrupt, bad)
		}
		return cursor(b)
	}
	times, batches, indexes, messages := next(), next(), next(), next()
	lines := make([]line.Line, 0, blockLines)
	fields := make([]line.Field, 8*blockLines)
	for time := int64(0); times != "" && err == nil; fields = fields[8:] {
		time += int64(times.number())
		id := line.ID{Batch: s.entries[batches.number()].ID, Index: uint32(indexes.number())}
		lines = append(lines, line.Line{ID: id, Record: line.Record{Time: time, Message: messages.text(), Fields: fields[:0:8]}})
	}
	for in != "" && err == nil {
		name, rows, values := in.text(), next(), next()
		for row := uint64(0); rows != ""; {
			row += rows.number()
			lines[row].Fields = append(lines[row].Fields, line.Field{Name: name, Value: values.text()})
		}
	}
	return lines, err
}

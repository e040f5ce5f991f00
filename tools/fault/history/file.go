package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"
)

// FileName is the record's name in its directory. It holds one entry a line.
const FileName = "history.jsonl.zst"

// entry has exactly one member set.
type entry struct {
	Header *Header         `json:",omitempty"`
	Batch  *Batch          `json:",omitempty"`
	Write  *Write          `json:",omitempty"`
	Line   json.RawMessage `json:",omitempty"`
	Read   *Read           `json:",omitempty"`
	Round  *Round          `json:",omitempty"`
	Span   *Span           `json:",omitempty"`
}

// Recorder writes a history. It is safe for concurrent use.
type Recorder struct {
	Header

	mu      sync.Mutex
	file    *os.File
	packer  *zstd.Encoder
	encoder *json.Encoder
	err     error
	batches int
	lines   map[xxh3.Uint128]int
}

// Create starts a record in dir, and its clock. It refuses to replace one.
func Create(dir string, h Header) (*Recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(dir, FileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	h.Start = time.Now()
	r := &Recorder{Header: h, file: file, packer: packer, encoder: json.NewEncoder(packer), lines: map[xxh3.Uint128]int{}}
	r.add(entry{Header: &h})
	return r, nil
}

// Now reads the run's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.Start) }

// Wall gives a time of the run in Unix nanoseconds.
func (h *Header) Wall(t time.Duration) int64 { return h.Start.UnixNano() + int64(t) }

func (r *Recorder) add(e entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.encode(e)
}

func (r *Recorder) encode(e entry) {
	if r.err == nil {
		r.err = r.encoder.Encode(e)
	}
}

// AddBatch gives b its number.
func (r *Recorder) AddBatch(b *Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b.Number = r.batches
	r.batches++
	r.encode(entry{Batch: b})
}

// AddLine returns the index of a reply's line, which is stored only once.
func (r *Recorder) AddLine(raw []byte) int {
	hash := xxh3.Hash128(raw)
	r.mu.Lock()
	defer r.mu.Unlock()
	index, known := r.lines[hash]
	if !known {
		index = len(r.lines)
		r.lines[hash] = index
		r.encode(entry{Line: AsJSON(raw)})
	}
	return index
}

// AsJSON returns raw, quoted if it is not JSON, so that the checker gets to see it.
func AsJSON(raw []byte) json.RawMessage {
	if json.Valid(raw) {
		return raw
	}
	quoted, _ := json.Marshal(string(raw)) // a string cannot fail
	return quoted
}

// AddWrite records an attempt to save a batch.
func (r *Recorder) AddWrite(w Write) { r.add(entry{Write: &w}) }

// AddRead records a search or a count.
func (r *Recorder) AddRead(read *Read) { r.add(entry{Read: read}) }

// AddRound records a step of the tail.
func (r *Recorder) AddRound(round Round) { r.add(entry{Round: &round}) }

// AddSpan records a span that has ended.
func (r *Recorder) AddSpan(s Span) { r.add(entry{Span: &s}) }

// Begin starts a span, which end records.
func (r *Recorder) Begin(s Span) (end func()) {
	s.From = r.Now()
	return sync.OnceFunc(func() {
		s.To = r.Now()
		r.AddSpan(s)
	})
}

// Close reports the first error that writing met.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.packer.Close(), r.file.Close())
}

// Load reads the record in dir.
func Load(dir string) (*History, error) {
	file, err := os.Open(filepath.Join(dir, FileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	h := new(History)
	for decoder := json.NewDecoder(unpacker); ; {
		var e entry
		switch err := decoder.Decode(&e); {
		case errors.Is(err, io.EOF) && h.Run != "":
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("%s is not a whole record: %w", file.Name(), err)
		case e.Header != nil:
			h.Header = *e.Header
		case e.Batch != nil:
			h.Batches = append(h.Batches, *e.Batch)
		case e.Write != nil:
			h.Writes = append(h.Writes, *e.Write)
		case e.Read != nil:
			h.Reads = append(h.Reads, *e.Read)
		case e.Round != nil:
			h.Rounds = append(h.Rounds, *e.Round)
		case e.Span != nil:
			h.Spans = append(h.Spans, *e.Span)
		default:
			h.Lines = append(h.Lines, e.Line)
		}
	}
}

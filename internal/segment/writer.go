package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/scratch"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/codec"
	"github.com/shardlight/shardlight/internal/segment/filter"
)

// Writer writes one segment from adjacent sources, a block at a time. It joins
// small blocks, and copies the others byte for byte, so a line is compressed
// once however often its segment is merged.
type Writer struct {
	// Cache, if set, is given each block that the Writer encodes.
	Cache *Cache
	// Pause is called about every millisecond while a block is encoded.
	Pause block.Pause

	w       io.Writer
	err     error
	first   line.Pos
	waiting []*blockRef

	blocks    int
	directory []byte
	index     []uint64
	buf       []byte // during a step
}

var blockBuffers scratch.Pool[[]byte]

// NewWriter prepares to write the sources, which are memory table snapshots or
// segments, in log order and with no gap between them.
func NewWriter(w io.Writer, sources ...Source) *Writer {
	out := &Writer{w: w, Pause: block.NoPause}
	if len(sources) == 0 {
		out.err = errors.New("a segment needs a source")
		return out
	}
	out.first = sources[0].Info().First
	next := out.first
	for _, source := range sources {
		l := source.(interface{ list() *blockList }).list()
		if l.info.First != next {
			out.err = fmt.Errorf("a source starts at position %d, and not at %d", l.info.First, next)
		}
		next = l.info.Last + 1
		for i := range l.blocks {
			out.waiting = append(out.waiting, &l.blocks[i])
		}
	}
	return out
}

// Step writes one block, or else the end of the file.
func (w *Writer) Step() (done bool, err error) {
	if w.err == nil && len(w.waiting) == 0 {
		err := w.finish()
		return err == nil, err
	}
	if w.err == nil {
		w.err = w.writeBlock()
	}
	return false, w.err
}

// take removes the waiting blocks that will make up the next one.
func (w *Writer) take() []*blockRef {
	sum, n := w.waiting[0].Summary, 1
	for ; n < len(w.waiting); n++ {
		if sum.Add(&w.waiting[n].Summary); !sum.Fits() {
			break
		}
	}
	// Compressing a large stored block again is not worth a few more lines.
	if first := w.waiting[0]; first.memory == nil && isFull(2*first.Lines, 2*first.Batches, 3*first.Bytes/2) {
		n = 1
	}
	taken := w.waiting[:n]
	w.waiting = w.waiting[n:]
	return taken
}

func (w *Writer) writeBlock() (err error) {
	buf := blockBuffers.Get()
	w.buf = *buf
	defer func() {
		*buf, w.buf = w.buf, nil
		blockBuffers.Put(buf)
	}()
	taken := w.take()
	written := *taken[0]
	var headers []line.Batch
	if len(taken) == 1 && written.memory == nil {
		if w.buf, err = written.readStored(w.buf); err == nil {
			headers, err = written.headers()
		}
	} else {
		headers, err = w.encode(taken, &written)
	}
	if err != nil {
		return err
	}
	for i := range headers {
		w.index = append(w.index, indexEntry(&headers[i].ID, len(w.index)))
	}
	w.blocks, w.directory = w.blocks+1, appendDirectoryEntry(w.directory, &written)
	_, err = w.w.Write(w.buf)
	return err
}

// encode merges blocks into w.buf, and describes the result in out.
func (w *Writer) encode(blocks []*blockRef, out *blockRef) (headers []line.Batch, err error) {
	views := make([]block.View, len(blocks))
	for i, b := range blocks {
		if views[i], err = b.peek(); err != nil {
			return nil, err
		}
	}
	merged, err := block.Merge(views, w.Pause)
	if err != nil {
		return nil, err
	}
	var paged *block.Block
	w.buf, out.layout, paged = merged.Store(w.buf[:0], w.Pause)
	w.buf = filter.Append(w.buf, merged, w.Pause)
	out.Summary, out.filterSize, out.hash = merged.Summary, len(w.buf)-out.layout.Size(), xxh3.Hash128(w.buf)
	if w.Cache != nil {
		w.Cache.ready(out.hash, w.Cache.put(out.hash, paged, slices.Clone(w.buf[out.layout.Size():])))
	}
	return merged.Headers, nil
}

func (w *Writer) finish() error {
	directory := append(codec.AppendInt(codec.AppendInt(nil, w.first), w.blocks), w.directory...)
	out, directory := appendBatchIndex(nil, directory, w.index)
	directory = codec.Seal(directory, 0)
	out = append(out, directory...)
	start := len(out)
	out = append(binary.LittleEndian.AppendUint32(out, uint32(len(directory))), magic...)
	_, err := w.w.Write(codec.Seal(binary.LittleEndian.AppendUint32(out, version), start))
	return err
}

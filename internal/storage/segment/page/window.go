package page

import (
	"fmt"
	"io"
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

// File is a file of pages, as one piece of work reads it.
//
// Reads happen deep inside loops over bits, so a failed one unwinds by a panic.
// Whoever owns the File must defer Catch.
type File struct {
	Reader io.ReaderAt
	Pages  int64
	Frames Frames
	// Meter, which may be nil, is told of all the work that is done on the file.
	Meter *query.Meter
	// Passing says that the work is part of a search over very many files.
	Passing bool

	// These are set by UseCache. now is the cache's clock when the work began.
	cache   *Cache
	id, now uint64
	// index has the cached chunks, if it has been sought and found.
	index       []slot
	indexSought bool
	// starts has the parts of the table of frames that have been read.
	starts []frameStarts
}

// Bytes returns how many stored bytes the file holds.
func (f *File) Bytes() int64 { return f.Frames.Bytes() + f.Pages*Payload }

type failure struct{ error }

// Fail abandons the work on a file. Catch returns the error.
func Fail(err error) { panic(failure{err}) }

// Catch, when deferred, sets *err to the error that a read failed with.
func Catch(err *error) {
	switch p := recover().(type) {
	case nil:
	case failure:
		*err = p.error
	default:
		panic(p)
	}
}

const (
	// maxAhead is the most pages that a Window reads beyond those asked for.
	maxAhead = 62
	// nearBytes is the longest gap that is cheaper to read than to skip with another system call.
	nearBytes = 3 * Payload
	// bytesPerWork converts bytes read to a Meter's units.
	bytesPerWork = 32
)

type buffer [(maxAhead + 2) * Size]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Window follows one sequence of reads. While they move forward in short steps
// it reads further and further ahead, so one kind of access serves both a scan
// of a whole array and a look at a single value.
type Window struct {
	// Scanning says that most of the bytes after each read will be used.
	Scanning bool
	// Picking says that the scan's owner has the processor load the parts that it needs.
	Picking bool

	file   *File
	start  int64
	data   []byte
	ahead  int64 // in pages
	buffer *buffer
}

// Window returns a Window that holds nothing yet. The caller closes it.
func (f *File) Window() Window { return Window{file: f} }

// At returns n checked bytes from an offset. They are valid until the next call, and must not be changed.
func (w *Window) At(offset int64, n int) []byte {
	at := offset - w.start
	if at < 0 || at+int64(n) > int64(len(w.data)) {
		return w.move(offset, n)
	}
	return w.data[at:][:n]
}

// From is At, but also returns the bytes that follow, as far as the Window happens to hold them.
func (w *Window) From(offset int64, n int) []byte {
	if n == 0 {
		return nil
	}
	w.At(offset, n)
	return w.data[offset-w.start:]
}

// Expect reads some bytes at once, unless the cache has their chunks. The caller is about to go through them.
func (w *Window) Expect(offset int64, n int) {
	if n > 0 && (w.Peek(offset, 1) == nil || w.Peek(offset+int64(n)-1, 1) == nil) {
		w.At(offset, n)
	}
}

// Held returns the bytes that the Window happens to hold, and their offset. They are valid as those of At are.
func (w *Window) Held() (offset int64, data []byte) { return w.start, w.data }

func (w *Window) move(offset int64, n int) []byte {
	if n == 0 {
		return nil
	}
	if offset < 0 || n < 0 || offset+int64(n) > w.file.Bytes() {
		Fail(codec.Unreadable("a range past the end of the file"))
	}
	first, last := offset/Payload, (offset+int64(n)-1)/Payload
	data, start := w.file.cached(first, last, w.whenToCache(first, last))
	if data != nil {
		w.data, w.start = data, start*Payload
		if w.Scanning {
			w.prefetchScan(offset)
		}
		return w.data[offset-w.start:][:n]
	}
	if len(w.data) > 0 && w.start <= offset && offset < w.start+int64(len(w.data))+nearBytes {
		w.ahead = min(2*w.ahead+1, maxAhead)
	} else {
		w.ahead = 0
	}
	end := max(last+1, min(last+1+w.ahead, first+maxAhead+2))
	framed := w.file.Frames.Count * framePages
	w.data = nil
	switch {
	case first >= framed:
		w.data = w.file.read(w.room(int(min(end, framed+w.file.Pages)-first)*Size), first-framed)
	case last < framed:
		first -= first % framePages
		w.data = w.file.cachedFrames(first, last)
		if w.data != nil {
			break
		}
		end = min(max(last+1, min(end, first+maxFramesAhead*framePages)), framed)
		frames := (end - first + framePages - 1) / framePages
		w.data = w.file.readFrames(w.room(int(frames)*framePages*Size), first/framePages)
	default:
		Fail(codec.Unreadable("a range past the end of the frames"))
	}
	w.start = first * Payload
	return w.data[offset-w.start:][:n]
}

// prefetchScan has the processor load the rest of the chunk that the Window has moved to. Chunks lie scattered
// in memory, and a third of a scan's time would go to finding their memory pages. So it also touches those of the next.
func (w *Window) prefetchScan(offset int64) {
	const stride, memoryPage = chunkPages * Payload, 4 << 10
	for at := 0; at < stride+memoryPage; at += memoryPage {
		w.Prefetch(w.start+stride+int64(min(at, stride-1)), 1)
	}
	if !w.Picking {
		Prefetch(w.data[offset-w.start : min(len(w.data), stride)])
	}
}

func (w *Window) room(size int) []byte {
	if size > len(buffer{}) {
		return make([]byte, size)
	}
	if w.buffer == nil {
		w.buffer = buffers.Get().(*buffer)
	}
	return w.buffer[:size]
}

// Close gives up the Window's memory. The Window can still be used.
func (w *Window) Close() {
	if w.buffer != nil {
		buffers.Put(w.buffer)
	}
	*w = Window{file: w.file}
}

// read fills room with whole pages, checks them, and closes up their payloads.
func (f *File) read(room []byte, first int64) []byte {
	f.Meter.Spend(len(room) / bytesPerWork)
	if err := codec.ReadFull(f.Reader, room, first*Size); err != nil {
		Fail(err)
	}
	pages := closeUp(room, first)
	if pages < len(room)/Size {
		Fail(codec.Corrupt(fmt.Sprintf("wrong checksum at offset %d", (first+int64(pages))*Size)))
	}
	return room[:pages*Payload]
}

// Verify reads and checks every page.
func (f *File) Verify() (err error) {
	defer Catch(&err)
	const pagesAtOnce = 256
	room := make([]byte, min(f.Pages, pagesAtOnce)*Size)
	for first := int64(0); first < f.Pages; first += pagesAtOnce {
		f.read(room[:min(f.Pages-first, pagesAtOnce)*Size], first)
	}
	return nil
}

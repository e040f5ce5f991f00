package ship

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"

	"github.com/zeebo/xxh3"
)

// How much of a file recognises it.
const (
	headBytes = 512
	tailBytes = 1024
	// compareBytes is how much of a compressed file is compared with another file.
	compareBytes = 64 << 10
)

// content is an open file's text, by offset.
type content struct {
	handle *os.File
	packed bool
}

func newContent(handle *os.File) content {
	var start [magicBytes]byte
	n, _ := handle.ReadAt(start[:], 0) // a failure shows again at the next read
	return content{handle, isPacked(start[:n])}
}

// span returns the last n bytes before offset, or before the text's end if that
// comes first. It also returns where it stopped, and the text from there on.
func (c content) span(offset int64, n int) (data []byte, end int64, rest unpacked, err error) {
	if !c.packed {
		info, err := c.handle.Stat()
		if err != nil {
			return nil, 0, rest, err
		}
		end = min(offset, info.Size())
		data = make([]byte, min(int64(n), end))
		_, err = c.handle.ReadAt(data, end-int64(len(data)))
		return data, end, rest, err
	}
	rest, err = unpack(io.NewSectionReader(c.handle, 0, math.MaxInt64), false, 0)
	if err != nil {
		return nil, 0, rest, err
	}
	last := &lastBytes{n: n}
	end, err = io.CopyN(last, rest, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return last.data, end, rest, err
}

// holds reports whether a plain file has data, of at most tailBytes, at an offset.
// A read that fails proves nothing, and counts as a yes.
func (c content) holds(data []byte, offset int64) bool {
	var buffer [tailBytes]byte
	n, err := c.handle.ReadAt(buffer[:len(data)], offset)
	return err != nil && !errors.Is(err, io.EOF) || bytes.Equal(buffer[:n], data)
}

// lastBytes keeps the last n bytes written to it.
type lastBytes struct {
	n    int
	data []byte
}

func (l *lastBytes) Write(p []byte) (int, error) {
	l.data = append(l.data, p...)
	l.data = l.data[:copy(l.data, tail(l.data, l.n))]
	return len(p), nil
}

func tail(data []byte, n int) []byte { return data[max(len(data)-n, 0):] }

// likeness is how a file's text compares with what a cursor has read.
type likeness int

const (
	different likeness = iota
	// undecided: the file is being written or changed, and cannot be judged yet.
	undecided
	// shorter: it starts the same, and ends before what was seen.
	shorter
	same
)

func headsAgree(a, b []byte) bool { return bytes.HasPrefix(a, b) || bytes.HasPrefix(b, a) }

// compare also returns the bytes before the cursor, or before the text's end,
// and where they stop. head is the start of the text.
func (c content) compare(head []byte, cur *cursor) (_ likeness, before []byte, end int64) {
	if !headsAgree(head, cur.Head) {
		return different, nil, 0
	}
	before, end, _, err := c.span(cur.Offset, tailBytes)
	switch {
	case err != nil:
		return undecided, nil, 0
	case end < cur.Offset:
		return shorter, before, end
	case cur.Offset > 0 && xxh3.Hash(before) != cur.Tail:
		return different, nil, 0
	case len(head) < len(cur.Head):
		return shorter, before, end
	}
	return same, before, end
}

// isStartOf reports whether c's text could be a copy of other's, perhaps
// unfinished. It also returns how far it compared them.
func (c content) isStartOf(other content) (bool, int64) {
	offset := int64(math.MaxInt64)
	if c.packed || other.packed {
		offset = compareBytes
	}
	ours, end, _, _ := c.span(offset, compareBytes) // an unfinished copy ends in an error
	theirs, _, _, err := other.span(end, compareBytes)
	return err == nil && bytes.Equal(ours, theirs), end
}

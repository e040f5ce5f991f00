package ship

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"os"

	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"
)

// How much of a file recognises it.
const (
	headBytes = 512
	tailBytes = 1024
	// compareBytes is how much of a compressed file is compared with another file.
	compareBytes = 64 << 10
)

func isGzip(start []byte) bool { return bytes.HasPrefix(start, []byte("\x1f\x8b")) }

func isUTF16(start []byte) bool {
	return bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff"))
}

var errArchive = errors.New("it is compressed, and not with gzip: decompress it into ship's standard input")

func isArchive(start []byte) bool {
	for _, magic := range []string{"\x28\xb5\x2f\xfd", "\xfd7zXZ", "BZh91AY", "PK\x03\x04", "\x04\x22\x4d\x18"} {
		if bytes.HasPrefix(start, []byte(magic)) {
			return true
		}
	}
	return false
}

// isPacked reports whether a file's bytes are not its text as they stand.
func isPacked(start []byte) bool { return isGzip(start) || isUTF16(start) || isArchive(start) }

// unpack returns the text in r.
func unpack(r io.Reader) (io.Reader, error) {
	buffered := bufio.NewReaderSize(r, 32<<10)
	// A failure to peek shows again at the next read.
	if start, _ := buffered.Peek(2); isGzip(start) {
		plain, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, err
		}
		buffered = bufio.NewReader(plain)
	}
	if start, _ := buffered.Peek(2); isUTF16(start) {
		return unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Reader(buffered), nil
	}
	if start, _ := buffered.Peek(buffered.Buffered()); isArchive(start) {
		return nil, errArchive
	}
	return buffered, nil
}

// content is an open file's text, by offset.
type content struct {
	handle *os.File
	packed bool
}

func newContent(handle *os.File) content {
	var start [8]byte
	n, _ := handle.ReadAt(start[:], 0) // a failure shows again at the next read
	return content{handle, isPacked(start[:n])}
}

// span returns the last n bytes before offset, or before the text's end if that
// comes first. It also returns where it stopped, and the text from there on.
func (c content) span(offset int64, n int) (data []byte, end int64, rest io.Reader, err error) {
	if !c.packed {
		info, err := c.handle.Stat()
		if err != nil {
			return nil, 0, nil, err
		}
		end = min(offset, info.Size())
		data = make([]byte, min(int64(n), end))
		_, err = c.handle.ReadAt(data, end-int64(len(data)))
		return data, end, nil, err
	}
	if rest, err = unpack(io.NewSectionReader(c.handle, 0, math.MaxInt64)); err != nil {
		return nil, 0, nil, err
	}
	last := &lastBytes{n: n}
	if end, err = io.CopyN(last, rest, offset); errors.Is(err, io.EOF) {
		err = nil
	}
	return last.data, end, rest, err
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
	// shorter: it starts the same, and ends before the cursor.
	shorter
	same
)

// compare also returns the bytes before the cursor, or before the text's end,
// and where they stop. head is the start of the text.
func (c content) compare(head []byte, cur *cursor) (_ likeness, before []byte, end int64) {
	if n := min(len(head), len(cur.Head)); !bytes.Equal(head[:n], cur.Head[:n]) {
		return different, nil, 0
	}
	before, end, _, err := c.span(cur.Offset, tailBytes)
	switch {
	case err != nil:
		return undecided, nil, 0
	case end < cur.Offset:
		return shorter, before, end
	case xxh3.Hash(before) != cur.Tail:
		return different, nil, 0
	}
	return same, before, end
}

// isStartOf reports whether c's text could be a copy of other's, perhaps unfinished.
func (c content) isStartOf(other content) bool {
	offset := int64(math.MaxInt64)
	if c.packed || other.packed {
		offset = compareBytes
	}
	ours, end, _, _ := c.span(offset, compareBytes) // an unfinished copy ends in an error
	theirs, _, _, err := other.span(end, compareBytes)
	return err == nil && bytes.Equal(ours, theirs)
}

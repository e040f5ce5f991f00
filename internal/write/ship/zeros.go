package ship

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"time"

	"golang.org/x/text/encoding"
)

// A log that is preallocated or mapped is longer than its text, and its writer
// will fill the zeros at its end. So zeros are passed only once text has been
// seen beyond them, as after a truncation under a writer that keeps its place.

// zerosPerSecond bounds the effort of looking for text beyond a long run of zeros.
const zerosPerSecond = 16 << 20

var zeroBlock [256]byte

func trimZeros(data []byte) []byte {
	for bytes.HasSuffix(data, zeroBlock[:]) {
		data = data[:len(data)-len(zeroBlock)]
	}
	return bytes.TrimRight(data, "\x00")
}

// textEnd returns the offset after a plain file's last byte that is not zero,
// or from if there is none between from and size.
func (c content) textEnd(from, size int64) (int64, error) {
	block := make([]byte, tailBytes)
	for end := size; end > from; {
		start := max(end-int64(len(block)), from)
		n, err := c.handle.ReadAt(block[:end-start], start)
		if err != nil && !errors.Is(err, io.EOF) {
			return from, err
		}
		if text := trimZeros(block[:n]); len(text) > 0 {
			return start + int64(len(text)), nil
		}
		end = start
		if len(block) < readBytes {
			block = make([]byte, readBytes)
		}
	}
	return from, nil
}

// head returns the first bytes of the text, in a file of some size.
func (c content) head(size int64) (head []byte, marked bool, err error) {
	head, marked, err = c.span(headBytes, headBytes)
	if isMixed(err) && len(head) > 0 { // Reading meets it again, after the text before it.
		err = nil
	}
	if err != nil || c.packed || bytes.IndexByte(head, 0) < 0 {
		return head, marked, err
	}
	end, err := c.textEnd(0, size)
	if err != nil {
		return nil, false, err
	}
	return c.span(min(end, headBytes), headBytes)
}

// zeroSearch is what a file's last search beyond its zeros found.
type zeroSearch struct {
	textEnd int64
	of      fs.FileInfo
	next    time.Time
}

// written returns how much of some data, read at the position, is known to be final.
func (f *file) written(data []byte) (int, error) {
	n := len(trimZeros(data))
	if n > 0 || len(data) < readBytes {
		unit := unitOf(encodingOf(f.encoding, f.Head, f.marked))
		if over := int((f.position() + int64(n)) % int64(unit)); over > 0 { // a wide character may end in zeros
			n += unit - over
		}
		return min(n, len(data)), nil
	}
	s, end := &f.zeros, f.position()+int64(len(data))
	if s.textEnd <= f.position() && (s.of == nil || !unchanged(s.of, f.info) && !time.Now().Before(s.next)) {
		found, err := f.textEnd(f.position(), f.info.Size())
		if err != nil {
			return 0, err
		}
		seconds := (f.info.Size() - found) / zerosPerSecond
		*s = zeroSearch{found, f.info, time.Now().Add(time.Duration(seconds) * time.Second)}
	}
	return int(max(min(s.textEnd, end)-f.position(), 0)), nil
}

// unitOf returns the bytes of an encoding's shortest character.
func unitOf(e encoding.Encoding) int {
	if e == nil {
		return 1
	}
	one, _ := e.NewEncoder().String("\n") // every encoding has a newline
	two, _ := e.NewEncoder().String("\n\n")
	return max(len(two)-len(one), 1)
}

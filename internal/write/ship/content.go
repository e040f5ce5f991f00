package ship

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
)

const (
	// headBytes of a file's start, and tailBytes before its cursor, are checked
	// at each read. They show quickly that it has changed, never that it has not.
	headBytes = 512
	tailBytes = 1024
	// compareBytes is how much of a text is compared at a time.
	compareBytes = 64 << 10
)

// content is an open file's text, by offset.
type content struct {
	handle *handle
	packed bool
	// skip is where in the text open starts.
	skip int64
	// onlyFirst ends a tar archive's text with its first file.
	onlyFirst bool
}

func newContent(h *handle) content {
	var start [magicBytes]byte
	n, _ := h.ReadAt(start[:], 0) // a failure shows again at the next read
	return content{handle: h, packed: isPacked(start[:n])}
}

// open returns the text from its start.
func (c content) open() (unpacked, error) {
	if !c.packed {
		return c.plainFrom(c.skip), nil
	}
	text, err := unpack(io.NewSectionReader(c.handle, 0, math.MaxInt64), false, 0)
	if archive, isArchive := text.Reader.(*tarText); isArchive {
		archive.onlyFirst = c.onlyFirst
	}
	if err == nil {
		_, err = io.CopyN(io.Discard, text, c.skip)
	}
	return text, err
}

// isTar reports whether the text is that of a tar archive's files.
func (c content) isTar() bool {
	if !c.packed {
		return false
	}
	text, _ := c.open() // a failure leaves no archive
	_, isArchive := text.Reader.(*tarText)
	return isArchive
}

func (c content) plainFrom(offset int64) unpacked {
	return unpacked{Reader: bufio.NewReader(io.NewSectionReader(c.handle, offset, math.MaxInt64-offset))}
}

// span returns the last n bytes before offset, or before the text's end if that
// comes first. It also reports whether a byte-order mark named the encoding.
func (c content) span(offset int64, n int) (data []byte, marked bool, err error) {
	if !c.packed {
		info, err := c.handle.Stat()
		if err != nil {
			return nil, false, err
		}
		end := min(offset, info.Size())
		data = make([]byte, min(int64(n), end))
		_, err = c.handle.ReadAt(data, end-int64(len(data)))
		return data, false, err
	}
	text, err := c.open()
	if err != nil {
		return nil, false, err
	}
	last := &lastBytes{n: n}
	_, err = io.CopyN(last, text, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return last.data, text.marked, err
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
	l.data = keepLast(l.data, p, l.n)
	return len(p), nil
}

// keepLast appends more to kept, and drops all but the last n bytes.
func keepLast(kept, more []byte, n int) []byte {
	kept = append(kept, tail(more, n)...)
	return kept[:copy(kept, tail(kept, n))]
}

func tail(data []byte, n int) []byte { return data[max(len(data)-n, 0):] }

// isStartOf reports whether c's text, up to a limit, could be a copy of other's,
// perhaps unfinished. It also returns where c's text ends, without any zeros there.
func (c content) isStartOf(other content, limit int64) (_ bool, end checkpoint) {
	ours, err := c.open()
	if err != nil {
		return errors.Is(err, io.ErrUnexpectedEOF), end
	}
	theirs, err := other.open()
	if err != nil {
		return false, end
	}
	var at checkpoint
	our, their := make([]byte, tailBytes), make([]byte, tailBytes)
	for onlyZerosLeft := false; at.offset < limit; {
		n, err := io.ReadFull(ours, our)
		m, _ := io.ReadFull(theirs, their[:n])
		text := trimZeros(our[:n])
		if len(text) > 0 {
			if onlyZerosLeft || !bytes.HasPrefix(their[:m], text) {
				return false, end
			}
			end = at.after(text)
		}
		if err != nil { // an unfinished copy ends too soon
			return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF), end
		}
		onlyZerosLeft = onlyZerosLeft || !bytes.Equal(our[:n], their[:m])
		at = at.after(our[:n])
		if len(our) < compareBytes { // most texts differ at once
			our, their = make([]byte, compareBytes), make([]byte, compareBytes)
		}
	}
	return true, end
}

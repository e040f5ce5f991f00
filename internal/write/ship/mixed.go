package ship

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding"
)

// One program may start a log in UTF-16 and another append UTF-8 to it. Nearly any two bytes are a letter in
// UTF-16, so decoding cannot fail, and would store Chinese letters. Reading stops before such bytes instead.
//
// Wide text has a zero byte in every newline, space and digit. So bytes count as UTF-8 only if they are a line
// of printable UTF-8 with no zero, and either long or followed by what a line of wide text could not go on with.

const (
	// A line of longLineBytes with manyByteValues is no Chinese that happens to read as UTF-8, and no row of one symbol.
	longLineBytes  = 24
	manyByteValues = 8
	// maxRunBytes is how far a newline is searched for.
	maxRunBytes = 32 << 10
)

// mixedError is the place in some wide text's bytes at which UTF-8 begins.
type mixedError struct{ offset int64 }

func (e mixedError) Error() string {
	return fmt.Sprintf("it changes from UTF-16 or UTF-32 to UTF-8 after byte %d, so nothing from there on is sent. "+
		"Have its programs write one encoding, and send the rest apart, as with `tail -c +%d`", e.offset, e.offset+1)
}

// wideScan goes through UTF-16 or UTF-32, from the start of a line.
type wideScan struct {
	newline []byte
	// midLine says that the last unit was no newline, and inRun that it had no zero byte.
	midLine, inRun bool
}

// wideScanOf returns the scan for an encoding, or nil if that is not wide.
func wideScanOf(e encoding.Encoding) *wideScan {
	unit := unitOf(e)
	if unit == 1 {
		return nil
	}
	newline, _ := e.NewEncoder().Bytes([]byte("\n")) // every encoding has a newline
	return &wideScan{newline: tail(newline, unit)}
}

// pass returns how many of the next bytes are surely wide text, and whether UTF-8 follows them. ended says that no more bytes are there yet.
func (s *wideScan) pass(raw []byte, ended bool) (n int, isUTF8 bool) {
	for unit := len(s.newline); n+unit <= len(raw); n += unit {
		next := raw[n : n+unit]
		hasZero := bytes.IndexByte(next, 0) >= 0
		if !hasZero && !s.inRun {
			if isUTF8, decided := s.startsUTF8(raw[n:], ended); isUTF8 || !decided {
				return n, isUTF8
			}
		}
		s.midLine, s.inRun = !bytes.Equal(next, s.newline), !hasZero
	}
	if ended {
		n = len(raw)
	}
	return n, false
}

// startsUTF8 judges the bytes from a unit with no zero, unless it needs more of them.
func (s *wideScan) startsUTF8(raw []byte, ended bool) (is, decided bool) {
	run := raw[:printableLength(raw[:min(len(raw), maxRunBytes)])]
	isOpen := len(run) > maxRunBytes-utf8.UTFMax || !utf8.FullRune(raw[len(run):])
	if isOpen && !ended && len(raw) < maxRunBytes {
		return false, false
	}
	if last := len(run) - 1; last >= 0 && bytes.HasPrefix(raw[last:], s.newline) { // That is a wide newline's first byte.
		run = run[:last]
	}
	lines := run[:bytes.LastIndexByte(run, '\n')+1]
	hasWord := false // Every other byte of Gurmukhi is a newline.
	for line := range bytes.Lines(lines) {
		hasWord = hasWord || len(line) > len("a\n")
	}
	switch {
	case isOpen && len(lines) == 0: // The line's end has yet to come.
		return len(run) >= 2*longLineBytes && byteValuesIn(run) >= 2*manyByteValues, true
	case hasWord && len(lines) >= longLineBytes && byteValuesIn(lines) >= manyByteValues:
		return true, true
	case !hasWord || s.midLine:
		return false, true
	case s.newline[0] == 0 && len(lines)%2 == 0: // In big-endian text, a letter may end in the byte of a newline.
		return len(lines) == len(raw), true
	}
	return s.startsLine(raw[len(lines):], ended)
}

// startsLine reports whether some bytes are the end of the text, or the first letters of a wide line in ASCII.
func (s *wideScan) startsLine(raw []byte, ended bool) (is, decided bool) {
	const letters = 3
	unit := len(s.newline)
	for i, b := range raw[:min(len(raw), letters*unit)] {
		if (b == 0) != (s.newline[i%unit] == 0) {
			return false, true
		}
	}
	if len(raw) < letters*unit {
		return ended && len(raw)%unit == 0, ended
	}
	return true, true
}

// printableLength returns the length of the UTF-8 that some bytes start with, up to any control character that text does not have.
func printableLength(raw []byte) (n int) {
	for n < len(raw) {
		r, size := utf8.DecodeRune(raw[n:])
		if r == utf8.RuneError && size == 1 || r < ' ' && r != '\t' && r != '\n' && r != '\r' && r != '\x1b' {
			break
		}
		n += size
	}
	return n
}

func byteValuesIn(data []byte) (n int) {
	var seen [256]bool
	for _, b := range data {
		if !seen[b] {
			seen[b], n = true, n+1
		}
	}
	return n
}

// wideReader passes on wide text, and fails with a mixedError where UTF-8 begins.
type wideReader struct {
	from *bufio.Reader
	scan *wideScan
	// offset is that of the next byte, and sure counts the bytes from there that have been judged.
	offset int64
	sure   int
}

// onlyWide guards the bytes from an offset of a text in some encoding, if that is wide.
func onlyWide(raw io.Reader, e encoding.Encoding, offset int64) io.Reader {
	scan := wideScanOf(e)
	if scan == nil {
		return raw
	}
	return &wideReader{from: bufio.NewReaderSize(&stickyReader{from: raw}, 2*maxRunBytes), scan: scan, offset: offset}
}

// onlyWideUnlessMarked is onlyWide for a pipe, in which the mark of UTF-8 would overrule the encoding.
func onlyWideUnlessMarked(raw io.Reader, e encoding.Encoding, offset int64) io.Reader {
	if _, isArchive := raw.(*tarText); isArchive { // Its pauses between files cannot be read past.
		return raw
	}
	buffered := bufio.NewReader(&stickyReader{from: raw})
	if offset == 0 {
		_, _ = buffered.Peek(1) // a failure to peek shows again at the next read
		if start, _ := buffered.Peek(buffered.Buffered()); hasMagic(start, utf8Mark) {
			return buffered
		}
	}
	return onlyWide(buffered, e, offset)
}

func (r *wideReader) Read(p []byte) (int, error) {
	for want := 1; r.sure == 0; {
		_, err := r.from.Peek(want)
		raw, _ := r.from.Peek(r.from.Buffered())
		var isUTF8 bool
		r.sure, isUTF8 = r.scan.pass(raw, err != nil)
		switch {
		case r.sure > 0:
		case isUTF8:
			return 0, mixedError{r.offset}
		case err != nil:
			return 0, err
		}
		want = len(raw) + 1
	}
	n, err := r.from.Read(p[:min(len(p), r.sure)])
	r.offset, r.sure = r.offset+int64(n), r.sure-n
	return n, err
}

func isMixed(err error) bool {
	_, is := errors.AsType[mixedError](err)
	return is
}

// readWide is read for a file whose wide encoding the user may have named, so that its text is decoded only later.
func (f *file) readWide(work []byte) ([]byte, error) {
	work, err := f.read(work)
	scan := wideScanOf(encodingOf(f.encoding, f.Head, f.marked))
	if scan == nil || work == nil {
		return work, err
	}
	at := len(f.window) - f.held
	n, isUTF8 := scan.pass(work[at:], err != nil)
	if !isUTF8 {
		return work, err
	}
	f.text, f.broken = nil, f.packed
	return work[:at+n], mixedError{f.Offset + int64(n)}
}

package ship

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

const (
	// magicBytes is enough of a file's start to tell every format apart.
	magicBytes = 512
	// maxLayers allows for compressed files in a compressed archive, twice over.
	maxLayers = 6

	gzipMagic      = "\x1f\x8b"
	zstdMagic      = "\x28\xb5\x2f\xfd"
	skippableFrame = "\x50\x2a\x4d\x18" // pzstd starts with one
)

var (
	errUnknownPacking = errors.New("it is compressed, and not with gzip, zstd, xz or bzip2: decompress it into ship's standard input")
	errTooManyLayers  = errors.New("it is packed in too many layers: decompress it into ship's standard input")
)

func hasMagic(start []byte, magics ...string) bool {
	for _, magic := range magics {
		if bytes.HasPrefix(start, []byte(magic)) {
			return true
		}
	}
	return false
}

// decompressor returns the reader for a compressed format, or nil.
func decompressor(start []byte) func(io.Reader) (io.Reader, error) {
	switch {
	case hasMagic(start, gzipMagic):
		return func(r io.Reader) (io.Reader, error) { return &gzipMembers{from: bufio.NewReader(r)}, nil }
	case hasMagic(start, zstdMagic, skippableFrame):
		// Without concurrency, the decoder has no goroutines and need not be closed.
		return func(r io.Reader) (io.Reader, error) { return zstd.NewReader(r, zstd.WithDecoderConcurrency(1)) }
	case hasMagic(start, "\xfd7zXZ"):
		return func(r io.Reader) (io.Reader, error) { return xz.NewReader(&xzEnd{from: r}) }
	case hasMagic(start, "BZh") && len(start) > 4 && hasMagic(start[4:], "1AY&SY", "\x17rE8P\x90"):
		return func(r io.Reader) (io.Reader, error) { return bzip2.NewReader(r), nil }
	case hasMagic(start, "PK\x03\x04", "\x04\x22\x4d\x18", "7z\xbc\xaf\x27\x1c", "\x1f\x9d"):
		return func(io.Reader) (io.Reader, error) { return nil, errUnknownPacking }
	}
	return nil
}

func isTar(start []byte) bool {
	return len(start) > 257 && hasMagic(start[257:], "ustar\x00", "ustar  \x00") || isV7Tar(start)
}

// isV7Tar recognises the first format of tar, which has no magic, by its header's checksum.
func isV7Tar(start []byte) bool {
	const magicAt = 257
	if len(start) < magicBytes || start[0] == 0 || len(trimZeros(start[magicAt:magicAt+8])) > 0 {
		return false
	}
	_, err := tar.NewReader(bytes.NewReader(start[:magicBytes])).Next()
	return err == nil
}

func isUTF16(start []byte) bool { return hasMagic(start, "\xff\xfe", "\xfe\xff") }

func isUTF32(start []byte) bool { return hasMagic(start, "\xff\xfe\x00\x00", "\x00\x00\xfe\xff") }

// isPacked reports whether a file's bytes are not its text as they stand.
func isPacked(start []byte) bool {
	return decompressor(start) != nil || isTar(start) || isUTF16(start) || isUTF32(start)
}

// unpacked is the text in a file or a pipe.
type unpacked struct {
	io.Reader
	// marked says that a byte-order mark named the encoding, and the text is now UTF-8.
	marked bool
	// bare says that the text is the input's own bytes.
	bare bool
}

// unpack returns the text in r. A pipe is judged by its first read, since
// waiting for more would hold back a first line that is short.
func unpack(r io.Reader, isPipe bool, layers int) (unpacked, error) {
	if layers > maxLayers {
		return unpacked{}, errTooManyLayers
	}
	buffered := bufio.NewReaderSize(&stickyReader{from: r}, 32<<10)
	want := magicBytes
	if isPipe {
		_, _ = buffered.Peek(2) // a failure to peek shows again at the next read
		want = buffered.Buffered()
	}
	start, _ := buffered.Peek(want)
	open := decompressor(start)
	switch {
	case open != nil:
		inner, err := open(buffered)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return unpacked{}, err
		}
		text, err := unpack(inner, false, layers+1)
		if t, isArchive := text.Reader.(*tarText); isArchive {
			t.packed = buffered
		}
		return text, err
	case isTar(start):
		return unpacked{Reader: &tarText{archive: tar.NewReader(buffered), from: buffered, layers: layers + 1}}, nil
	case isUTF32(start):
		order := utf32.LittleEndian
		if start[0] == 0 {
			order = utf32.BigEndian
		}
		return unmark(buffered, utf32.UTF32(order, utf32.ExpectBOM)), nil
	case isUTF16(start):
		order := unicode.LittleEndian
		if start[0] == 0xfe {
			order = unicode.BigEndian
		}
		return unmark(buffered, unicode.UTF16(order, unicode.ExpectBOM)), nil
	}
	return unpacked{Reader: buffered, bare: layers == 0}, nil
}

// unmark decodes a text that starts with a byte-order mark.
func unmark(raw io.Reader, e encoding.Encoding) unpacked {
	mark := int64(unitOf(e))
	return unpacked{Reader: e.NewDecoder().Reader(io.MultiReader(io.LimitReader(raw, mark), onlyWide(raw, e, mark))), marked: true}
}

// gzipMembers reads one member after another. A gzip.Reader that does so holds back each one's last text until the next begins.
type gzipMembers struct {
	from   *bufio.Reader
	skip   int // bytes before the first
	member gzip.Reader
	inside bool
}

func (z *gzipMembers) Read(p []byte) (n int, err error) {
	for n == 0 && err == nil && len(p) > 0 {
		if !z.inside {
			if _, err := z.from.Discard(z.skip); err != nil {
				return 0, io.ErrUnexpectedEOF
			}
			if err := z.member.Reset(z.from); err != nil {
				return 0, err
			}
			z.member.Multistream(false)
			z.skip = 0
		}
		n, err = z.member.Read(p)
		z.inside = !errors.Is(err, io.EOF)
		if !z.inside {
			err = nil
		}
	}
	return n, err
}

var errCutShort = fmt.Errorf("xz: %w", io.ErrUnexpectedEOF)

// xzEnd fails if its input ends without an xz stream's last bytes. The xz
// library takes a file that is cut short between two blocks for complete.
type xzEnd struct {
	from io.Reader
	last []byte // without the zeros that may pad a stream
}

func (x *xzEnd) Read(p []byte) (int, error) {
	n, err := x.from.Read(p)
	x.last = append(x.last, tail(bytes.TrimRight(p[:n], "\x00"), 2)...)
	x.last = x.last[:copy(x.last, tail(x.last, 2))]
	if errors.Is(err, io.EOF) && string(x.last) != "YZ" {
		err = errCutShort
	}
	return n, err
}

// stickyReader repeats its first error, which a peek would otherwise use up.
type stickyReader struct {
	from io.Reader
	err  error
}

func (s *stickyReader) Read(p []byte) (n int, _ error) {
	if s.err == nil {
		n, s.err = s.from.Read(p)
	}
	return n, s.err
}

// tarText is the text of an archive's files, one after another, each ending with a newline.
type tarText struct {
	archive *tar.Reader
	// from is what archive reads, and packed what that is decompressed from, if it is.
	from, packed *bufio.Reader
	layers       int
	header       *tar.Header // of member
	member       io.Reader
	midLine      bool
	// pauses makes Read return errNextFile after each file, and inFile says that it is still to.
	pauses, inFile bool
	// onlyFirst ends the text with the first file that has some, and begun says that one has.
	onlyFirst, begun bool
}

// errNextFile is no failure: one of an archive's files has ended, and reading may go on.
var errNextFile = errors.New("the archive's next file follows")

// pauseBetweenFiles makes a text return errNextFile where that applies.
func pauseBetweenFiles(text io.Reader) {
	if t, isArchive := text.(*tarText); isArchive {
		t.pauses = true
		pauseBetweenFiles(t.member)
	}
}

func (t *tarText) Read(p []byte) (int, error) {
	for len(p) > 0 {
		if t.member != nil {
			n, err := t.member.Read(p)
			if errors.Is(err, io.EOF) {
				t.member, err = nil, nil
			}
			if n > 0 {
				t.begun = true
				// The newline of UTF-16LE and UTF-32LE ends in zeros.
				last := bytes.TrimRight(p[:n], "\x00")
				t.midLine = len(last) == 0 && t.midLine || len(last) > 0 && last[len(last)-1] != '\n'
			}
			if n > 0 || err != nil {
				return n, err
			}
			continue
		}
		if t.midLine {
			p[0], t.midLine = '\n', false
			return 1, nil
		}
		if t.onlyFirst && t.begun {
			return 0, io.EOF
		}
		if t.inFile && t.pauses {
			t.inFile = false
			return 0, errNextFile
		}
		if err := t.next(); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func (t *tarText) next() error {
	header, err := t.archive.Next()
	if errors.Is(err, io.EOF) {
		return t.passEnd()
	}
	if err != nil {
		return err
	}
	// macOS adds a file of attributes, "._NAME", for each file.
	if !header.FileInfo().Mode().IsRegular() || header.Typeflag == tar.TypeXGlobalHeader || strings.HasPrefix(path.Base(header.Name), "._") {
		return nil
	}
	t.header = header
	return t.open(t.archive)
}

// passEnd goes on with whatever follows an archive's end, such as the next archive.
func (t *tarText) passEnd() error {
	if _, err := skipZeros(t.from); err != nil {
		if t.packed != nil && !errors.Is(err, io.EOF) { // some tars pad what they have compressed
			if padded, end := skipZeros(t.packed); padded && errors.Is(end, io.EOF) {
				t.from.Reset(strings.NewReader(""))
				return io.EOF
			}
		}
		return err
	}
	if start, _ := t.from.Peek(magicBytes); isTar(start) { // a failure to peek shows again at the next read
		t.archive = tar.NewReader(t.from)
		return nil
	}
	return t.open(t.from)
}

// skipZeros reads up to the next byte that is not zero.
func skipZeros(r *bufio.Reader) (skipped bool, _ error) {
	for ; ; skipped = true {
		b, err := r.ReadByte()
		if err != nil {
			return skipped, err
		}
		if b != 0 {
			return skipped, r.UnreadByte()
		}
	}
}

func (t *tarText) open(file io.Reader) error {
	member, err := unpack(file, false, t.layers)
	t.member, t.inFile = member.Reader, true
	if t.pauses {
		pauseBetweenFiles(t.member)
	}
	return err
}

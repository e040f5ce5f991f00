package ship

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"
)

// restartEvery is the least distance between restarts, in a stream's own bytes.
const restartEvery = 256 << 10

// restart is a place from which packed text can be read without the bytes before it, so that a spool need not keep them.
type restart struct {
	Raw  int64 `json:"raw"`  // in the stream
	Text int64 `json:"text"` // in what it unpacks to
	// Mark is the byte-order mark of UTF-16 or UTF-32. A restart without one is at the end of a block of gzip.
	Mark []byte `json:"mark,omitempty"`
	// Bits counts those of the byte at Raw that have been used, and Final says that the block was its member's last.
	Bits  uint8 `json:"bits,omitempty"`
	Final bool  `json:"final,omitempty"`
	// Window is the last text, to which the next blocks may refer. Sum and Size cover the member's text so far.
	Window []byte `json:"window,omitempty"`
	Sum    uint32 `json:"sum,omitempty"`
	Size   uint32 `json:"size,omitempty"`
}

// restarts gathers those that a reader passes.
type restarts struct {
	possible bool
	last     int64 // the Raw of the latest
	found    []*restart
}

func (r *restarts) isDue(raw int64) bool { return raw-r.last >= restartEvery }

func (r *restarts) add(at restart) { r.found, r.last = append(r.found, &at), at.Raw }

func (r *restarts) take() (found []*restart) {
	found, r.found = r.found, nil
	return found
}

// unpack gives the same text as unpack does for a pipe, and finds restarts if the format has any.
func (r *restarts) unpack(raw io.Reader) (unpacked, error) {
	buffered := bufio.NewReaderSize(&stickyReader{from: raw}, 32<<10)
	_, _ = buffered.Peek(2) // a failure to peek shows again at the next read
	start, _ := buffered.Peek(buffered.Buffered())
	switch {
	case isUTF32(start):
		return r.wide(buffered, restart{Mark: slices.Clone(start[:4])}), nil
	case isUTF16(start):
		return r.wide(buffered, restart{Mark: slices.Clone(start[:2])}), nil
	case !hasMagic(start, "\x1f\x8b"):
		return unpack(buffered, true, 0)
	}
	var seen bytes.Buffer
	plain := false
	if inner, err := gzip.NewReader(io.TeeReader(buffered, &seen)); err == nil {
		start, _ = bufio.NewReader(inner).Peek(magicBytes)
		plain = !isPacked(start)
	}
	raw = io.MultiReader(&seen, buffered)
	if !plain {
		return unpack(raw, true, 0)
	}
	return unpacked{Reader: r.gzip(raw, restart{})}, nil
}

// resume returns the text from a restart on, given the stream from there.
func (r *restarts) resume(raw io.Reader, at restart) unpacked {
	r.last = at.Raw
	if len(at.Mark) > 0 {
		at.Raw -= int64(len(at.Mark))
		return r.wide(io.MultiReader(bytes.NewReader(at.Mark), raw), at)
	}
	z := r.gzip(raw, at)
	z.inflate(flate.InflateCheckpoint{BitOffset: at.Bits, Final: at.Final, Window: at.Window})
	return unpacked{Reader: z}
}

// wideDecoder counts what it decodes. It stops only between characters, and each such place is a restart.
type wideDecoder struct {
	transform.Transformer
	at       restart
	restarts *restarts
}

func (r *restarts) wide(raw io.Reader, at restart) unpacked {
	from := unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM)
	if isUTF32(at.Mark) {
		from = utf32.UTF32(utf32.LittleEndian, utf32.ExpectBOM)
	}
	r.possible = true
	return unpacked{Reader: transform.NewReader(raw, &wideDecoder{from.NewDecoder(), at, r}), marked: true}
}

func (w *wideDecoder) Transform(dst, src []byte, ended bool) (made, used int, err error) {
	made, used, err = w.Transformer.Transform(dst, src, ended)
	w.at.Raw, w.at.Text = w.at.Raw+int64(used), w.at.Text+int64(made)
	if w.restarts.isDue(w.at.Raw) {
		w.restarts.add(w.at)
	}
	return made, used, err
}

// gzipText reads gzip's members one after another, as gzip.Reader does, which cannot start inside one.
type gzipText struct {
	from     *bufio.Reader
	restarts *restarts
	header   gzip.Reader
	member   io.Reader // nil before a header
	ended    bool      // the member's trailer is next
	err      error
	// at counts what from has read, and what has been given out.
	at restart
	// next is a restart whose text has not all been given out, so its Sum is not known.
	next *restart
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func (r *restarts) gzip(raw io.Reader, at restart) *gzipText {
	r.possible = true
	z := &gzipText{restarts: r, at: at}
	z.from = bufio.NewReaderSize(readerFunc(func(p []byte) (int, error) {
		n, err := raw.Read(p)
		z.at.Raw += int64(n)
		return n, err
	}), 32<<10)
	return z
}

// inflate starts on a member's blocks.
func (z *gzipText) inflate(from flate.InflateCheckpoint) {
	raw, text := z.at.Raw-int64(z.from.Buffered()), z.at.Text
	z.member = flate.NewReaderOpts(z.from, flate.WithResumeFrom(from), flate.WithEobCallback(func(end flate.InflateCheckpoint) {
		if z.next == nil && z.restarts.isDue(raw+end.CompressedOffset) {
			z.next = &restart{
				Raw: raw + end.CompressedOffset, Text: text + end.UncompressedOffset,
				Bits: end.BitOffset, Final: end.Final, Window: slices.Clone(end.Window),
			}
		}
	}))
}

func (z *gzipText) Read(p []byte) (n int, _ error) {
	for n == 0 && len(p) > 0 && z.err == nil {
		switch {
		case z.ended:
			z.err = z.readTrailer()
		case z.member == nil:
			z.err = z.header.Reset(z.from)
			if z.err == nil {
				z.inflate(flate.InflateCheckpoint{})
			}
		default:
			n, z.err = z.member.Read(p)
			z.count(p[:n])
			if errors.Is(z.err, io.EOF) {
				z.ended, z.err = true, nil
			}
		}
	}
	return n, z.err
}

func (z *gzipText) count(text []byte) {
	if next := z.next; next != nil && next.Text <= z.at.Text+int64(len(text)) {
		before := text[:next.Text-z.at.Text]
		next.Sum, next.Size = crc32.Update(z.at.Sum, crc32.IEEETable, before), z.at.Size+uint32(len(before))
		z.restarts.add(*next)
		z.next = nil
	}
	z.at.Sum = crc32.Update(z.at.Sum, crc32.IEEETable, text)
	z.at.Size, z.at.Text = z.at.Size+uint32(len(text)), z.at.Text+int64(len(text))
}

func (z *gzipText) readTrailer() error {
	var trailer [8]byte
	switch _, err := io.ReadFull(z.from, trailer[:]); {
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	case err != nil:
		return err
	case binary.LittleEndian.Uint32(trailer[:]) != z.at.Sum || binary.LittleEndian.Uint32(trailer[4:]) != z.at.Size:
		return gzip.ErrChecksum
	}
	z.member, z.ended, z.at.Sum, z.at.Size = nil, false, 0, 0
	return nil
}

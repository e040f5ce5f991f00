package intake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// Limits on a request's size, before and after decompression.
const (
	MaxRequestBytes = 64 << 20
	MaxBulkBytes    = 128 << 20
)

// A sender holds memory while it uploads, so it must keep up a pace. It may
// fall bodyGrace behind minBodyRate.
const (
	bodyGrace   = 20 * time.Second
	minBodyRate = 16 << 10 // bytes a second
)

const (
	typicalRatio        = 8 // of logs' size to their compressed size
	typicalChunkedBytes = 64 << 10
)

// expectedBytes guesses a request's memory from its length, which is -1 if unknown.
func expectedBytes(length int, encoding string, limit int) int {
	if length < 0 {
		length = typicalChunkedBytes
	}
	total := bufferBytes(length + 1)
	if encoding != "" {
		length = min(length*typicalRatio, limit)
		total += bufferBytes(length + 1)
	}
	return total + normal.WorkingBytes(length)
}

func tooLarge(limit int) error {
	return &refusal{http.StatusRequestEntityTooLarge, fmt.Sprintf("a request may be %d MiB once decompressed: send fewer lines at a time", limit>>20)}
}

// readAll reads up to limit bytes into a buffer of the lease, which the caller
// frees, even with an error. size is a guess.
func (l *lease) readAll(ctx context.Context, r io.Reader, size, limit int) ([]byte, error) {
	b, err := l.buffer(ctx, min(size, limit)+1)
	for err == nil {
		var n int
		n, err = r.Read(b[len(b):cap(b)])
		b = b[:len(b)+n]
		if len(b) > limit {
			return b, tooLarge(limit)
		}
		if err == nil && len(b) == cap(b) {
			var larger []byte
			larger, err = l.buffer(ctx, min(4*cap(b), limit+1))
			if err == nil {
				larger = append(larger, b...)
			}
			l.free(b)
			b = larger
		}
	}
	if errors.Is(err, io.EOF) {
		return b, nil
	}
	return b, err
}

// pacedReader fails a request body that stalls or trickles, or whose request has been ended.
type pacedReader struct {
	request *http.Request
	control *http.ResponseController
	credit  time.Duration
}

func newPacedReader(w http.ResponseWriter, r *http.Request) *pacedReader {
	return &pacedReader{request: r, control: http.NewResponseController(w), credit: bodyGrace}
}

func (p *pacedReader) Read(b []byte) (int, error) {
	if p.request.Context().Err() != nil {
		return 0, retry(errEnded)
	}
	start := time.Now()
	_ = p.control.SetReadDeadline(start.Add(p.credit)) // unsupported only by a test's recorder
	n, err := p.request.Body.Read(b)
	p.credit = min(p.credit-time.Since(start)+time.Duration(n)*time.Second/minBodyRate, bodyGrace)
	if err == nil || errors.Is(err, io.EOF) {
		_ = p.control.SetReadDeadline(time.Time{})
		return n, err
	}
	// Not 400 or 408, on which senders drop their data.
	return n, &refusal{http.StatusServiceUnavailable, "the body did not arrive whole, or came too slowly"}
}

// decompressor expands data into a buffer of the lease, which the caller
// frees, even with an error. It stops as soon as the limit is passed.
type decompressor func(ctx context.Context, l *lease, data []byte, limit int) ([]byte, error)

var decompressors = map[string]decompressor{
	"gzip": gunzip, "x-gzip": gunzip, "deflate": inflate, "zlib": inflate, "zstd": unzstd, "snappy": unsnappy,
}

var gzipReaders = sync.Pool{New: func() any { return new(gzip.Reader) }}

func gunzip(ctx context.Context, l *lease, data []byte, limit int) ([]byte, error) {
	r := gzipReaders.Get().(*gzip.Reader)
	defer gzipReaders.Put(r)
	if err := r.Reset(bytes.NewReader(data)); err != nil {
		return nil, err
	}
	return l.readAll(ctx, r, len(data)*typicalRatio, limit)
}

func inflate(ctx context.Context, l *lease, data []byte, limit int) ([]byte, error) {
	return l.readAll(ctx, &deflateStreams{source: bytes.NewReader(data)}, len(data)*typicalRatio, limit)
}

// deflateStreams reads one stream after another to the end of its source, as gzip's reader does by itself.
type deflateStreams struct {
	source *bytes.Reader // an io.ByteReader, so no stream reads past its own end
	stream io.Reader
	ended  bool
}

func (d *deflateStreams) Read(b []byte) (n int, err error) {
	if d.stream == nil || d.ended {
		if err := d.open(); err != nil {
			return 0, err
		}
	}
	n, err = d.stream.Read(b)
	d.ended = errors.Is(err, io.EOF)
	if d.ended && d.source.Len() > 0 {
		return n, nil
	}
	return n, err
}

// open starts the next stream. It reuses the reader, since a stream may be only two bytes long.
func (d *deflateStreams) open() (err error) {
	if reader, ok := d.stream.(flate.Resetter); ok {
		return reader.Reset(d.source, nil)
	}
	d.stream, err = zlib.NewReader(d.source)
	if errors.Is(err, zlib.ErrHeader) { // Loki's senders mean the bare stream by "deflate"
		_, err = d.source.Seek(0, io.SeekStart)
		d.stream = flate.NewReader(d.source)
	}
	return err
}

// zstdDecoder writes straight into the caller's buffer, so that it needs no
// window of its own, and fails rather than outgrow that buffer.
var zstdDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))
})

// zstdMargin is a block, and a little more. Within that of the buffer's end, the
// decoder reports a lack of room as it would report damage.
const zstdMargin = 129 << 10

func unzstd(ctx context.Context, l *lease, data []byte, limit int) ([]byte, error) {
	decoder, err := zstdDecoder()
	if err != nil {
		return nil, err
	}
	size := len(data) * typicalRatio
	var header zstd.Header
	if header.Decode(data) == nil && header.HasFCS {
		if header.FrameContentSize > uint64(limit) {
			return nil, tooLarge(limit)
		}
		size = int(header.FrameContentSize) + 64 // the decoder copies in whole words
	}
	for {
		b, err := l.buffer(ctx, min(size, limit+zstdMargin))
		if err != nil {
			return nil, err
		}
		out, err := decoder.DecodeAll(data, b)
		switch {
		case err == nil && len(out) <= limit:
			return b[:len(out)], nil
		case err != nil && !errors.Is(err, zstd.ErrDecoderSizeExceeded) && len(out)+zstdMargin <= cap(b):
			return b, err
		case cap(b) >= limit+zstdMargin:
			return b, tooLarge(limit)
		}
		size = 4 * cap(b)
		if size > limit/4 {
			size = limit + zstdMargin
		}
		l.free(b)
	}
}

// snappyStreamStart begins the framed format, which gRPC means by "snappy". No valid block begins so.
const snappyStreamStart, snappyFrameBytes = "\xff\x06\x00\x00sNaPpY", 64 << 10

func unsnappy(ctx context.Context, l *lease, data []byte, limit int) ([]byte, error) {
	if bytes.HasPrefix(data, []byte(snappyStreamStart)) {
		return l.readAll(ctx, s2.NewReader(bytes.NewReader(data), s2.ReaderMaxBlockSize(snappyFrameBytes)), len(data)*typicalRatio, limit)
	}
	size, err := s2.DecodedLen(data)
	if err != nil {
		return nil, err
	}
	if size > limit {
		return nil, tooLarge(limit)
	}
	b, err := l.buffer(ctx, size)
	if err != nil {
		return nil, err
	}
	_, err = s2.Decode(b[:size], data)
	return b[:size], err
}

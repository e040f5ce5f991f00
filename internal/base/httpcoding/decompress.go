package httpcoding

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// maxWindowBytes is the most that HTTP allows, and so that a proxy may use.
const maxWindowBytes = 8 << 20

// These decoders start no goroutine, so one that is dropped need not be closed.
var decoders = sync.Pool{New: func() any {
	d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowBytes)) // fails only on a bad option
	return d
}}

// Decompress replaces the Body of a reply to a request that accepted Zstd.
func Decompress(response *http.Response) {
	if response.Header.Get("Content-Encoding") == Zstd {
		decoder := decoders.Get().(*zstd.Decoder)
		response.Body = &decodedBody{Closer: response.Body, decoder: decoder, err: decoder.Reset(source{response.Body})}
	}
}

// source wraps the error of a cut connection, which the decoder would take for a clean end before a frame.
type source struct{ io.Reader }

func (s source) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("the reply broke off: %w", err)
	}
	return n, err
}

// decodedBody gives its decoder back in Read, and not in Close, which another goroutine may call during a Read.
type decodedBody struct {
	io.Closer
	decoder *zstd.Decoder
	err     error
}

func (b *decodedBody) Read(p []byte) (n int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	n, b.err = b.decoder.Read(p)
	if b.err != nil {
		_ = b.decoder.Reset(nil) // fails only once closed
		decoders.Put(b.decoder)
	}
	return n, b.err
}

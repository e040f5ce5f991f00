package codec

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// maxText bounds what a damaged length can make a decoder allocate.
const maxText = 64 << 20

var zstdDecoder = valid(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxText)))

func valid[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Decompress appends the contents of a zstd frame.
func Decompress(dst, frame []byte) ([]byte, error) { return zstdDecoder.DecodeAll(frame, dst) }

// Compressor appends src as one zstd frame, with no checksum of its own.
type Compressor func(dst, src []byte) []byte

// CompressText suits text. CompressNumbers is quicker, and suits bytes that have few repeats but are not evenly spread.
// CompressRepeats leaves all but repeats as they are, which is two to ten times as quick to decompress.
var (
	CompressText    = newCompressor(zstd.SpeedDefault, zstd.WithAllLitEntropyCompression(true))
	CompressNumbers = newCompressor(zstd.SpeedFastest, zstd.WithAllLitEntropyCompression(true))
	CompressRepeats = newCompressor(zstd.SpeedFastest, zstd.WithNoEntropyCompression(true))
)

func newCompressor(level zstd.EncoderLevel, literals zstd.EOption) Compressor {
	const windowBytes = 1 << 20
	encoders := sync.Pool{New: func() any {
		return valid(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(windowBytes), literals))
	}}
	return func(dst, src []byte) []byte {
		encoder := encoders.Get().(*zstd.Encoder)
		defer encoders.Put(encoder)
		return encoder.EncodeAll(src, dst)
	}
}

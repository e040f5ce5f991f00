package codec

import (
	"bytes"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"github.com/shardlight/shardlight/internal/scratch"
)

// Effort is how hard an encoder works. Decoders need not be told.
type Effort uint8

const (
	// Quick is for payloads, which live for seconds and are read three times.
	Quick Effort = iota
	// Thorough is for segments.
	Thorough
)

const (
	textStored = iota
	textMinLZ
	textZstd

	minCompressed = 256
	// maxText bounds what a damaged length can make a decoder allocate.
	maxText = 64 << 20
)

// An encoder holds megabytes, so an idle process lets the collector have it.
var zstdEncoders scratch.Pool[*zstd.Encoder]

var zstdDecoder = valid(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxText)))

// compress uses the streaming calls because EncodeAll makes a channel, and a
// channel made under testing/synctest must not outlive its test in a pool.
func compress(text []byte) []byte {
	pooled := zstdEncoders.Get()
	defer zstdEncoders.Put(pooled)
	if *pooled == nil {
		*pooled = valid(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true)))
	}
	encoder := *pooled
	out := bytes.NewBuffer(make([]byte, 0, len(text)/4))
	encoder.ResetContentSize(out, int64(len(text)))
	valid(encoder.Write(text))
	return valid(out, encoder.Close()).Bytes()
}

func valid[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// AppendText appends text compressed: a method, a length and the bytes.
func AppendText(dst, text []byte, effort Effort) []byte {
	method, body := byte(textStored), text
	switch {
	case len(text) < minCompressed:
	case effort == Thorough:
		method, body = textZstd, compress(text)
	case len(text) <= minlz.MaxBlockSize:
		method, body = textMinLZ, valid(minlz.Encode(nil, text, minlz.LevelFastest))
	}
	return append(AppendInt(append(dst, method), len(body)), body...)
}

// Text takes what AppendText wrote. The result is a buffer of its own.
func (r *Reader) Text() []byte {
	method := r.Byte()
	body := r.Bytes(r.Count())
	var text []byte
	var err error
	switch method {
	case textStored:
		return append(text, body...)
	case textMinLZ:
		if n, bad := minlz.DecodedLen(body); bad == nil && n <= minlz.MaxBlockSize {
			text, err = minlz.Decode(nil, body)
		}
	case textZstd:
		text, err = zstdDecoder.DecodeAll(body, nil)
	}
	if err != nil || text == nil {
		r.Fail()
		return nil
	}
	return text
}

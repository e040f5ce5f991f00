package agg

import (
	"encoding/binary"
	"sync"

	"github.com/axiomhq/hyperloglog"
	"github.com/klauspost/compress/zstd"
)

const (
	// A sketch has 2^distinctPrecision registers. Its standard error is then 0.41%, a fifth of distinctError.
	distinctPrecision, distinctError = 16, 0.02
	// maxListed is the most values that are counted exactly.
	maxListed = 4096
)

// A register takes a byte, and holds under three bits of information. The options are valid, so neither call fails.
var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(128<<10))
		return e
	})
	expander = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<20))
		return d
	})
)

func init() {
	functions["distinct"] = function{state: "distinct", newState: func() State { return new(distinct) }, takes: anyText, result: func(c cell) Result {
		d := c.state.(*distinct)
		if d.sketch == nil {
			return Result{Number: float64(len(d.listed)), Valid: true}
		}
		return Result{Number: float64(d.sketch.Estimate()), Valid: true, Error: distinctError}
	}}
}

// distinct lists the 64-bit hashes of a few values, and puts those of many in a HyperLogLog sketch.
//
//	| 0 | hash | hash ...    or    | 1 | the sketch's own encoding, compressed |
type distinct struct {
	listed map[uint64]struct{}
	sketch *hyperloglog.Sketch
}

func (d *distinct) Add(v *Value, _ uint32) { d.addHash(v.Hash()) }

func (d *distinct) addHash(hash uint64) {
	if d.sketch != nil {
		d.sketch.InsertHash(hash)
		return
	}
	if d.listed == nil {
		d.listed = map[uint64]struct{}{}
	}
	d.listed[hash] = struct{}{}
	if len(d.listed) > maxListed {
		d.useSketch()
	}
}

func (d *distinct) useSketch() {
	d.sketch, _ = hyperloglog.NewSketch(distinctPrecision, false) // The precision is valid.
	for hash := range d.listed {
		d.sketch.InsertHash(hash)
	}
	d.listed = nil
}

func (d *distinct) Append(dst []byte) []byte {
	if d.sketch != nil {
		registers, _ := d.sketch.MarshalBinary() // It fails only for an invalid precision.
		return compressor().EncodeAll(registers, append(dst, 1))
	}
	dst = append(dst, 0)
	for hash := range d.listed {
		dst = binary.LittleEndian.AppendUint64(dst, hash)
	}
	return dst
}

func (d *distinct) Merge(encoded []byte) error {
	switch {
	case len(encoded) > 0 && encoded[0] == 1:
		return d.mergeSketch(encoded[1:])
	case len(encoded)%8 != 1:
		return ErrMalformed
	}
	for hashes := encoded[1:]; len(hashes) > 0; hashes = hashes[8:] {
		d.addHash(binary.LittleEndian.Uint64(hashes))
	}
	return nil
}

func (d *distinct) mergeSketch(encoded []byte) error {
	registers, err := expander().DecodeAll(encoded, nil)
	if err != nil {
		return err
	}
	var other hyperloglog.Sketch
	if err := other.UnmarshalBinary(registers); err != nil {
		return err
	}
	if d.sketch == nil {
		d.useSketch()
	}
	return d.sketch.Merge(&other)
}

func (d *distinct) Bytes() int {
	if d.sketch != nil {
		return 1 << distinctPrecision
	}
	return 128 + 20*len(d.listed)
}

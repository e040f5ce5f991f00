package agg

import (
	"encoding/binary"
	"sync"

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
	// expanded holds buffers for the expander, which is quicker with a little room to spare.
	expanded = sync.Pool{New: func() any { return new([len(sketch{}) + 64]byte) }}
)

func init() {
	functions["distinct"] = function{state: "distinct", newList: newList[distinct], takes: anyText, result: func(c cell) Result {
		d := c.state.(*distinct)
		if d.sketch == nil {
			return Result{Number: float64(d.listed), Valid: true}
		}
		return Result{Number: d.sketch.estimate(), Valid: true, Error: distinctError}
	}}
}

// distinct lists the 64-bit hashes of a few values, and puts those of many in a HyperLogLog sketch.
//
//	| 0 | hash | hash ...    or    | 1 | the sketch's registers, compressed |
type distinct struct {
	// slots is a hash table of the listed hashes, with open addressing. 0 marks a free slot.
	slots  []uint64
	listed int
	sketch *sketch
}

func (d *distinct) Add(v *Value, _ uint32) { d.addHash(v.Hash()) }

// TakesOnlyHashes reports whether an input has one state, for which the hashes of the stored values will do.
func (p *Plan) TakesOnlyHashes(in Input) bool {
	for slot := range p.slots {
		if p.Inputs[slot] == in && p.slots[slot].state != "distinct" {
			return false
		}
	}
	return !FoldsCase(p.Fields[in.Field])
}

// AddHashes gives such a state of a cell the Hash of some values.
func (t *Table) AddHashes(cell, slot int, hashes []uint64) {
	t.Change(cell, slot, func(state State) {
		d := state.(*distinct)
		for ; len(hashes) > 0 && d.sketch == nil; hashes = hashes[1:] {
			d.addHash(hashes[0])
		}
		for _, hash := range hashes {
			d.sketch.add(hash)
		}
	})
}

func (d *distinct) addHash(hash uint64) {
	if d.sketch != nil {
		d.sketch.add(hash)
		return
	}
	if 4*d.listed >= 3*len(d.slots) {
		d.moveTo(distinct{slots: make([]uint64, max(8, 4*len(d.slots)))})
	}
	hash, mask := max(hash, 1), uint64(len(d.slots)-1)
	at := hash & mask
	for ; d.slots[at] != 0; at = (at + 1) & mask {
		if d.slots[at] == hash {
			return
		}
	}
	d.slots[at] = hash
	d.listed++
	if d.listed > maxListed {
		d.moveTo(distinct{sketch: new(sketch)})
	}
}

// moveTo takes an empty state's memory, and puts the listed hashes there.
func (d *distinct) moveTo(empty distinct) {
	old := d.slots
	*d = empty
	for _, hash := range old {
		if hash != 0 {
			d.addHash(hash)
		}
	}
}

func (d *distinct) Append(dst []byte) []byte {
	if d.sketch != nil {
		return compressor().EncodeAll(d.sketch[:], append(dst, 1))
	}
	dst = append(dst, 0)
	for _, hash := range d.slots {
		if hash != 0 {
			dst = binary.LittleEndian.AppendUint64(dst, hash)
		}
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
	buffer := expanded.Get().(*[len(sketch{}) + 64]byte)
	defer expanded.Put(buffer)
	registers, err := expander().DecodeAll(encoded, buffer[:0])
	if err != nil || len(registers) != len(sketch{}) {
		return ErrMalformed
	}
	if d.sketch == nil {
		d.moveTo(distinct{sketch: new(sketch)})
	}
	d.sketch.merge((*sketch)(registers))
	return nil
}

func (d *distinct) Bytes() int {
	if d.sketch != nil {
		return len(d.sketch)
	}
	return 40 + 8*len(d.slots)
}

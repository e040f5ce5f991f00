package agg

import (
	"encoding/binary"
	"math"
)

func init() {
	functions["min"] = function{"extremes", newList[extremes], numbers, func(c cell) Result {
		e := c.state.(*extremes)
		return Result{Number: e.least, Valid: e.valid}
	}}
	functions["max"] = function{"extremes", newList[extremes], numbers, func(c cell) Result {
		e := c.state.(*extremes)
		return Result{Number: e.most, Valid: e.valid}
	}}
}

// extremes is the least and the greatest number. It is encoded as those two float64s, or as nothing if there is no number.
type extremes struct {
	least, most float64
	valid       bool
}

const extremesBytes = 16

func (e *extremes) Add(v *Value, _ uint32) {
	if number, ok := v.Number(); ok {
		e.include(number)
	}
}

func (e *extremes) addEach(values []*Value, indexes []uint16) {
	for _, i := range indexes {
		if v := values[i]; v != nil && (!v.parsed || v.number <= e.least || v.number >= e.most) { // Both are 0 until there is a number.
			e.Add(v, 1)
		}
	}
}

func (e *extremes) include(number float64) {
	if !e.valid {
		*e = extremes{number, number, true}
	}
	e.least, e.most = min(e.least, number), max(e.most, number)
}

func (e *extremes) Append(dst []byte) []byte {
	if !e.valid {
		return dst
	}
	dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(e.least))
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(e.most))
}

func (e *extremes) Merge(encoded []byte) error {
	if len(encoded) != 0 && len(encoded) != extremesBytes {
		return ErrMalformed
	}
	for ; len(encoded) > 0; encoded = encoded[8:] {
		e.include(math.Float64frombits(binary.LittleEndian.Uint64(encoded)))
	}
	return nil
}

func (e *extremes) Bytes() int { return 24 }

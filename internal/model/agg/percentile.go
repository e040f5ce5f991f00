package agg

import (
	"encoding/binary"
	"math"
	"math/bits"
	"regexp"
	"strconv"

	"github.com/DataDog/sketches-go/ddsketch/mapping"
)

// The sketch is a little finer than the stated error, so that rounding cannot pass that.
const percentileError, sketchError = 0.01, 0.009

var (
	percentileName = regexp.MustCompile(`^p\d+(\.\d+)?$`)
	binOf, _       = mapping.NewLogarithmicMapping(sketchError) // The accuracy is valid.
	safeBin        = binOf.Index(1e308)
	infiniteBin    = binOf.Index(math.MaxFloat64) + 1
	// zeroBin lies below that of every number above 0.
	zeroBin = indexOf(math.SmallestNonzeroFloat64) - 1
)

func init() {
	families["and percentiles from p0 to p100, such as p99.9"] = func(name string) (function, bool) {
		if !percentileName.MatchString(name) {
			return function{}, false
		}
		percent, err := strconv.ParseFloat(name[1:], 64)
		result := func(c cell) Result { return c.state.(*histogram).percentile(percent) }
		return function{"histogram", newList[histogram], numbers, result}, err == nil && percent <= 100
	}
}

// histogram counts numbers in the bins of a DDSketch, which are each a fixed share wider than the last.
// Bins are numbered from that of 0, and have the sign of their numbers. Each is encoded as its distance from the one before.
//
//	| extremes | bin, count | bin, count ...    in varints, or nothing if there is no number
type histogram struct {
	extremes extremes
	counts   binCounts
}

func (h *histogram) Add(v *Value, lines uint32) {
	if v.bin != 0 || v.findBin() {
		h.extremes.include(v.number)
		h.counts.add(v.bin, uint64(lines))
	}
}

// findBin sets the value's bin, and reports whether it is a number.
func (v *Value) findBin() bool {
	number, ok := v.Number()
	if ok && number != 0 {
		v.bin = int(math.Copysign(float64(indexOf(math.Abs(number))-zeroBin), number))
	}
	return ok
}

func (h *histogram) addEach(values []*Value, indexes []uint16) {
	if len(indexes) > len(h.counts.dense)/8 {
		h.counts.fetch()
	}
	for len(indexes) > 0 && h.counts.dense == nil {
		some := indexes[:min(len(indexes), binsAtOnce)]
		h.addGathered(values, some)
		indexes = indexes[len(some):]
	}
	for indexes = indexes[h.addUsual(values, indexes):]; len(indexes) > 0; {
		h.Add(values[indexes[0]], 1)
		indexes = indexes[1+h.addUsual(values, indexes[1:]):]
	}
}

// A histogram gathers binsAtOnce bins before it counts them. That is enough to make an array with no list first.
const binsAtOnce = 2 * denseFrom

// addGathered adds up to binsAtOnce values.
func (h *histogram) addGathered(values []*Value, indexes []uint16) {
	bins := make([]binCount, 0, binsAtOnce)
	for _, i := range indexes {
		v := values[i]
		if v == nil || v.bin == 0 && !v.findBin() {
			continue
		}
		if v.number <= h.extremes.least || v.number >= h.extremes.most { // Both are 0 until there is a number.
			h.extremes.include(v.number)
		}
		bins = append(bins, binCount{v.bin, 1})
	}
	h.counts.addAll(bins)
}

// addUsual adds values for as long as each changes only a count of the array, and returns how many.
func (h *histogram) addUsual(values []*Value, indexes []uint16) int {
	dense, first, least, most := h.counts.dense, h.counts.first, h.extremes.least, h.extremes.most
	for added, i := range indexes {
		v := values[i]
		if v == nil {
			continue
		}
		at := uint(v.bin - first)
		if v.bin == 0 || v.number < least || v.number > most || at >= uint(len(dense)) || dense[at] == math.MaxUint32 {
			return added
		}
		dense[at]++
	}
	return len(indexes)
}

// numberOf returns the number that stands for a signed bin.
func numberOf(bin int) float64 {
	if bin == 0 {
		return 0
	}
	return math.Copysign(middleOf(max(bin, -bin)+zeroBin), float64(bin))
}

// indexOf returns the bin of a number above 0.
func indexOf(number float64) int {
	switch {
	case math.IsInf(number, 0):
		return infiniteBin
	case number < binOf.MinIndexableValue(): // Some processors' math.Log is wrong there.
		const shift = 10_000
		return binOf.Index(number*(binOf.Value(shift)/binOf.Value(0))) - shift
	}
	return binOf.Index(number)
}

// middleOf returns the number that stands for a bin.
func middleOf(index int) float64 {
	if index >= infiniteBin {
		return math.Inf(1)
	}
	// The mapping's own arithmetic overflows before a float64 does.
	if beyond := index - safeBin; beyond > 0 {
		return min(binOf.Value(safeBin)*(binOf.Value(beyond)/binOf.Value(0)), math.MaxFloat64)
	}
	return binOf.Value(index)
}

func (h *histogram) Append(dst []byte) []byte {
	dst = h.extremes.Append(dst)
	last := 0
	appendBin := func(bin int, count uint64) {
		if distance := uint(bin - last); distance < 0x40 && count < 0x80 { // Both varints mostly have one byte.
			dst = append(dst, byte(distance<<1), byte(count))
		} else {
			dst = binary.AppendUvarint(binary.AppendVarint(dst, int64(bin-last)), count)
		}
		last = bin
	}
	for from := 0; from < len(h.counts.dense); from += 64 {
		for used := h.counts.usedFrom(from); used != 0; used &= used - 1 {
			i := from + bits.TrailingZeros64(used)
			appendBin(h.counts.first+i, uint64(h.counts.dense[i]))
		}
	}
	for _, each := range h.counts.listed {
		appendBin(each.bin, each.count)
	}
	return dst
}

func (h *histogram) Merge(encoded []byte) error {
	if len(encoded) < extremesBytes {
		return h.extremes.Merge(encoded)
	}
	if err := h.extremes.Merge(encoded[:extremesBytes]); err != nil {
		return err
	}
	var room [binsAtOnce]binCount
	bin, bins := 0, room[:0]
	for encoded = encoded[extremesBytes:]; len(encoded) > 0; {
		var count uint64
		if len(encoded) >= 2 && encoded[0]|encoded[1] < 0x80 { // Both varints mostly have one byte.
			bin += int(encoded[0]>>1) ^ -int(encoded[0]&1)
			count, encoded = uint64(encoded[1]), encoded[2:]
		} else {
			distance, n := binary.Varint(encoded)
			long, m := binary.Uvarint(encoded[max(n, 0):])
			if n <= 0 || m <= 0 {
				return ErrMalformed
			}
			bin += int(distance)
			count, encoded = long, encoded[n+m:]
		}
		if bin > infiniteBin-zeroBin || bin < zeroBin-infiniteBin {
			return ErrMalformed
		}
		bins = append(bins, binCount{bin, count})
		if len(bins) == len(room) || len(encoded) == 0 {
			h.counts.addAll(bins)
			bins = bins[:0]
		}
	}
	return nil
}

func (h *histogram) Bytes() int { return h.extremes.Bytes() + h.counts.bytes() }

// percentile returns the least of the numbers that at least this percentage of them do not exceed.
func (h *histogram) percentile(percent float64) Result {
	total := float64(h.counts.total())
	const roundingRoom = 1 - 1e-14 // keeps 99.9% of 1,000 from coming to just over 999
	rank := math.Ceil(percent * total / 100 * roundingRoom)
	result := Result{Number: h.extremes.least, Valid: h.extremes.valid, Error: percentileError}
	switch {
	case rank >= total:
		result.Number = h.extremes.most
	case rank > 1:
		result.Number = max(h.extremes.least, min(roundToFourDigits(numberOf(h.counts.at(uint64(rank)))), h.extremes.most))
	}
	return result
}

// roundToFourDigits drops digits that a bin's middle has and the data may not. It moves a number by at most 0.05%.
func roundToFourDigits(number float64) float64 {
	rounded, err := strconv.ParseFloat(strconv.FormatFloat(number, 'e', 3, 64), 64)
	if err != nil { // It was rounded up, out of range.
		return number
	}
	return rounded
}

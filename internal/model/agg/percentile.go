package agg

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/DataDog/sketches-go/ddsketch"
	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/DataDog/sketches-go/ddsketch/store"
)

// The sketch is a little finer than the stated error, so that rounding cannot pass that.
const percentileError, sketchError = 0.01, 0.009

var (
	percentileName = regexp.MustCompile(`^p\d+(\.\d+)?$`)
	binOf, _       = mapping.NewLogarithmicMapping(sketchError) // The accuracy is valid.
	safeBin        = binOf.Index(1e308)
	infiniteBin    = binOf.Index(math.MaxFloat64) + 1
)

func init() {
	families["and percentiles from p0 to p100, such as p99.9"] = func(name string) (function, bool) {
		if !percentileName.MatchString(name) {
			return function{}, false
		}
		percent, err := strconv.ParseFloat(name[1:], 64)
		result := func(c cell) Result { return c.state.(*histogram).percentile(percent) }
		return function{"histogram", newHistogram, numbers, result}, err == nil && percent <= 100
	}
}

// histogram counts numbers in a DDSketch, whose bins are each a fixed share wider than the last.
//
//	| extremes | the sketch's own encoding |    or nothing, if there is no number
type histogram struct {
	extremes extremes
	sketch   *ddsketch.DDSketch
	added    int
}

func newHistogram() State {
	return &histogram{sketch: ddsketch.NewDDSketchFromStoreProvider(binOf, store.BufferedPaginatedStoreConstructor)}
}

func (h *histogram) Add(v *Value, lines uint32) {
	number, ok := v.Number()
	if !ok {
		return
	}
	h.extremes.include(number)
	h.added += int(lines)
	if number == 0 {
		_ = h.sketch.AddWithCount(0, float64(lines)) // It refuses only vast numbers.
		return
	}
	// The sketch would refuse numbers past about 1.3e308, and take those under 2.3e-308 for 0. Its stores have bins for both.
	side := h.sketch.GetPositiveValueStore()
	if number < 0 {
		side = h.sketch.GetNegativeValueStore()
	}
	side.AddWithCount(indexOf(math.Abs(number)), float64(lines))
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
	if h.extremes.valid {
		dst = h.extremes.Append(dst)
		h.sketch.Encode(&dst, true)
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
	h.added += len(encoded)
	return h.sketch.DecodeAndMergeWith(encoded[extremesBytes:])
}

// Bytes supposes that the numbers span about nine powers of ten.
func (h *histogram) Bytes() int { return 400 + 8*min(h.added, 1200) }

// percentile returns the least of the numbers that at least this percentage of them do not exceed.
func (h *histogram) percentile(percent float64) Result {
	type bin struct{ number, count float64 }
	bins := []bin{{0, h.sketch.GetZeroCount()}}
	for sign, side := range map[float64]store.Store{1: h.sketch.GetPositiveValueStore(), -1: h.sketch.GetNegativeValueStore()} {
		side.ForEach(func(index int, count float64) (stop bool) {
			bins = append(bins, bin{sign * middleOf(index), count})
			return false
		})
	}
	slices.SortFunc(bins, func(a, b bin) int { return cmp.Compare(a.number, b.number) })
	const roundingRoom = 1 - 1e-14 // keeps 99.9% of 1,000 from coming to just over 999
	total := h.sketch.GetCount()
	rank := math.Ceil(percent * total / 100 * roundingRoom)
	result := Result{Number: h.extremes.least, Valid: h.extremes.valid, Error: percentileError}
	switch {
	case rank >= total:
		result.Number = h.extremes.most
	case rank > 1:
		for ; len(bins) > 1 && rank > bins[0].count; bins = bins[1:] {
			rank -= bins[0].count
		}
		result.Number = max(h.extremes.least, min(roundToFourDigits(bins[0].number), h.extremes.most))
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

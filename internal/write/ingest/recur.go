package ingest

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// enoughBits is the evidence that CannotRecur asks for. Two times give 46 bits at most.
const enoughBits = 48

const microsecond, millisecond, second = int64(time.Microsecond), int64(time.Millisecond), int64(time.Second)

var timeBuffers = sync.Pool{New: func() any { return new([]int64) }}

// CannotRecur reports whether the records' times are too precise and irregular for another request to have them by chance.
//
// Digits alone prove nothing: senders pad a coarse time with zeros, add a counter to it, or pass it through a float.
// So a time counts only for the bits by which it misses every prediction that such a sender would meet (see surprise).
// Whole seconds count for nothing, since jobs on many hosts start in the same one. Nanoseconds, where counters and
// a float's error lie, count only beside irregular microseconds, or as the jitter of a clock that was read for line after line.
//
// In doubt the answer is false, which can only store a retry twice. journal/ingest/own-keys.md has the measures that were tried.
func CannotRecur(records []line.Record) bool {
	buffer := timeBuffers.Get().(*[]int64)
	defer timeBuffers.Put(buffer)
	times := (*buffer)[:0]
	for i := range records {
		times = append(times, records[i].Time)
	}
	*buffer = times
	slices.Sort(times)
	times = slices.Compact(times)
	evidence := surprise(times, microsecond)
	if evidence > 0 && evidence < enoughBits {
		evidence += min(surprise(times, 1), evidence*3/5)
	}
	evidence += jitter(times)
	if evidence >= enoughBits {
		return true
	}
	// A float can fall just short of its millisecond.
	for i := range times {
		times[i] = (times[i] + microsecond) / millisecond * millisecond
	}
	return evidence+surprise(slices.Compact(times), millisecond) >= enoughBits
}

// nearWholeSecond reports whether a time may be a whole second with an irregular addition: a hash of
// the line, its offset in a file, or a float's error. Those are the same wherever the same line is logged.
func nearWholeSecond(at int64) bool { return (at+millisecond)%second < 11*millisecond }

// surprise counts the bits, up to enoughBits, in where some rising times lie within a period of 1,000 units.
//
// Each is predicted to lie at the period's start, where an earlier time lay, or a regular step from its
// neighbour. A miss by one unit may be rounding. With milliseconds in a second:
//
//	.000 .001 .002 .003    a counter: no bits
//	.000 .250 .500 .750    an even spread: no bits
//	.137 .140 .402 .871    misses by 137, 3, 207 and 129: 8 + 2 + 8 + 8 bits
func surprise(times []int64, unit int64) int {
	period := 1000 * unit
	place := func(at int64) int64 { return (at%period + period) % period }
	distance := func(gap int64) int64 { return min(place(gap), period-place(gap)) }
	// irregularity is how far the step from times[i] to the next is from a whole period, and from the steps beside it.
	irregularity := func(i int) int64 {
		if i < 0 || i+1 >= len(times) {
			return period
		}
		step := times[i+1] - times[i]
		least := distance(step)
		if i > 0 {
			least = min(least, distance(step-(times[i]-times[i-1])))
		}
		if i+2 < len(times) {
			least = min(least, distance(step-(times[i+2]-times[i+1])))
		}
		return least
	}
	// A clock that ticks in hundredths has fewer places to be than one that ticks in thousandths.
	tick := period
	for i := 0; i < len(times) && tick > unit; i++ {
		tick = gcd(tick, place(times[i]))
	}
	tick = max(tick, unit)
	bitsIn := func(miss int64) int {
		if miss/tick <= 1 {
			return 0
		}
		return bits.Len64(uint64(miss / tick))
	}
	var seen [1000]bool
	var forwards, backwards int // A counter may rise or fall.
	for i := 0; i < len(times) && min(forwards, backwards) < enoughBits; i++ {
		if at := place(times[i]) / unit; !seen[at] && !nearWholeSecond(times[i]) {
			seen[at] = true
			forwards += bitsIn(min(distance(times[i]), irregularity(i-1)))
			backwards += bitsIn(min(distance(times[i]), irregularity(i)))
		}
	}
	return min(forwards, backwards)
}

// jitter counts the bits in the short gaps between some rising times, as when a shipper dates lines while it reads them.
// A counter has one such gap, and a float's rounding adds a few. A line's offset in its file would give many, so
// there are no bits if the times start just after a whole second or millisecond.
func jitter(times []int64) int {
	const (
		shortest, longest = 32, 8192 // in nanoseconds
		freeGaps          = 6
		bitsPerGap        = 3
	)
	if len(times) == 0 || nearWholeSecond(times[0]) || times[0]%millisecond < 50*microsecond {
		return 0
	}
	var seen [longest / 64]uint64
	gaps := -freeGaps
	for i := 1; i < len(times) && gaps*bitsPerGap < enoughBits; i++ {
		if gap := times[i] - times[i-1]; gap >= shortest && gap < longest && seen[gap/64]>>(gap%64)&1 == 0 {
			seen[gap/64] |= 1 << (gap % 64)
			gaps++
		}
	}
	return max(gaps, 0) * bitsPerGap
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

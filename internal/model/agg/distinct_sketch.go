package agg

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// sketch is a HyperLogLog. A hash's first bits choose a register, which keeps the highest rank that it has
// seen: one more than the number of zeros that lead the other bits.
type sketch [1 << distinctPrecision]uint8

const maxRank = 64 - distinctPrecision + 1

func (s *sketch) add(hash uint64) {
	register := &s[hash>>(64-distinctPrecision)]
	*register = max(*register, uint8(min(bits.LeadingZeros64(hash<<distinctPrecision)+1, maxRank)))
}

// merge keeps the higher of each two registers, eight at a time. A rank leaves its byte's top bit free for the comparison.
func (s *sketch) merge(other *sketch) {
	const tops = 0x8080808080808080
	for i := 0; i < len(s); i += 8 {
		a, b := binary.LittleEndian.Uint64(s[i:]), binary.LittleEndian.Uint64(other[i:])&^tops
		aIsHigher := ((a | tops) - b) & tops >> 7 * 0xff
		binary.LittleEndian.PutUint64(s[i:], a&aIsHigher|b&^aIsHigher)
	}
}

// estimate is Ertl's improved estimator, which needs no table of biases. It leaves out
// the term for full registers, of which there are next to none below 10^18 values.
func (s *sketch) estimate() float64 {
	var withRank [256]int
	for _, rank := range s {
		withRank[rank]++
	}
	const registers = float64(len(s))
	var sum float64
	for rank := maxRank; rank > 0; rank-- {
		sum = (sum + float64(withRank[rank])) / 2
	}
	empty := float64(withRank[0]) / registers
	sum += registers * empty
	for weight, before := registers, -1.0; sum != before; weight *= 2 {
		empty *= empty
		before, sum = sum, sum+weight*empty
	}
	return math.Round(registers * registers / (2 * math.Ln2 * sum))
}

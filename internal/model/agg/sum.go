package agg

import (
	"encoding/binary"
	"math"
	"math/big"
)

func init() {
	functions["sum"] = function{"sum", newList[sum], numbers, func(c cell) Result { return c.state.(*sum).dividedBy(1) }}
	functions["avg"] = function{"sum", newList[sum], numbers, func(c cell) Result {
		total := c.state.(*sum)
		return total.dividedBy(total.numbers)
	}}
}

// sum adds decimal numbers without rounding, so that 0.1 and 0.2 make 0.3 whichever replicas answer.
//
//	| numbers | decimals | units | rest, as the text of a fraction, if there is one, or unknownRest |
type sum struct {
	numbers uint64
	// The sum is units / 10^decimals, plus rest if that is not nil. rest takes whatever units has no room for.
	units    int64
	decimals uint8
	rest     *big.Rat
	// unknown says that a number was too long to add.
	unknown bool
}

// maxAddedBytes bounds the work of adding one number exactly, which grows with the square of its length.
const maxAddedBytes = 2000

const unknownRest = "?"

// Two numbers below maxUnits can be added.
const maxUnits = 1 << 61

var powersOfTen = [maxShortDecimals + 1]int64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18,
}

func (s *sum) Add(v *Value, lines uint32) {
	if _, ok := v.Number(); !ok {
		return
	}
	s.numbers += uint64(lines)
	if s.rest != nil {
		v.spendOn(s.rest)
	}
	if v.short && math.Abs(float64(v.units))*float64(lines) < maxUnits {
		s.addShort(v.units*int64(lines), v.decimals)
	} else if exact := v.exactly(); exact != nil {
		s.addRest(exact.Mul(exact, big.NewRat(int64(lines), 1)))
	} else {
		s.unknown = true
	}
}

func (s *sum) addEach(values []*Value, indexes []uint16) {
	isSmall := func(units int64) bool { return -maxUnits < units && units < maxUnits }
	for _, i := range indexes {
		switch v := values[i]; {
		case v == nil:
		case v.short && v.decimals == s.decimals && isSmall(v.units) && isSmall(s.units):
			s.numbers++
			s.units += v.units
		default:
			s.Add(v, 1)
		}
	}
}

func (s *sum) addShort(units int64, decimals uint8) {
	common := max(s.decimals, decimals)
	old, oldFits := scale(s.units, common-s.decimals)
	added, addedFits := scale(units, common-decimals)
	if oldFits && addedFits {
		s.units, s.decimals = old+added, common
		return
	}
	s.addRest(big.NewRat(s.units, powersOfTen[s.decimals]))
	s.units, s.decimals = units, decimals
}

// scale appends zeros to a number, and reports whether the result is small enough to add to another such.
func scale(units int64, zeros uint8) (scaled int64, fits bool) {
	return units * powersOfTen[zeros], math.Abs(float64(units))*float64(powersOfTen[zeros]) < maxUnits
}

func (s *sum) addRest(r *big.Rat) {
	if s.rest == nil {
		s.rest = new(big.Rat)
	}
	s.rest.Add(s.rest, r)
}

func (s *sum) Append(dst []byte) []byte {
	dst = append(binary.AppendUvarint(dst, s.numbers), s.decimals)
	dst = binary.AppendVarint(dst, s.units)
	if s.unknown {
		return append(dst, unknownRest...)
	}
	if s.rest != nil {
		dst = append(dst, s.rest.String()...)
	}
	return dst
}

func (s *sum) Merge(encoded []byte) error {
	numbers, n := binary.Uvarint(encoded)
	if n <= 0 || n == len(encoded) || encoded[n] > maxShortDecimals {
		return ErrMalformed
	}
	decimals, encoded := encoded[n], encoded[n+1:]
	units, n := binary.Varint(encoded)
	if n <= 0 {
		return ErrMalformed
	}
	s.numbers += numbers
	s.addShort(units, decimals)
	if n == len(encoded) {
		return nil
	}
	if string(encoded[n:]) == unknownRest {
		s.unknown = true
		return nil
	}
	rest, ok := new(big.Rat).SetString(string(encoded[n:]))
	if !ok {
		return ErrMalformed
	}
	s.addRest(rest)
	return nil
}

func (s *sum) Bytes() int {
	if s.rest == nil {
		return 32
	}
	return 128 + (s.rest.Num().BitLen()+s.rest.Denom().BitLen())/8
}

// dividedBy rounds only once, to the float64 that is nearest to the quotient.
func (s *sum) dividedBy(divisor uint64) Result {
	if divisor == 0 {
		return Result{}
	}
	if s.unknown {
		return Result{Number: math.Inf(1), Valid: true}
	}
	const exactInFloat = 1 << 52
	units, below := float64(s.units), float64(powersOfTen[s.decimals])*float64(divisor)
	if s.rest == nil && math.Abs(units) < exactInFloat && below < exactInFloat {
		return Result{Number: units / below, Valid: true}
	}
	total := big.NewRat(s.units, powersOfTen[s.decimals])
	if s.rest != nil {
		total.Add(total, s.rest)
	}
	number, _ := total.Quo(total, new(big.Rat).SetUint64(divisor)).Float64()
	return Result{Number: number, Valid: true}
}

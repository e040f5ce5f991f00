package agg

import (
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Value is one value of a field. It is parsed when a State first needs that, and only once,
// so all the lines that have the value should share it. It is for one goroutine at a time.
type Value struct {
	Text string
	// Meter, which may be nil, is told of arithmetic on long numbers. Any other work on a value is quick.
	Meter *query.Meter

	parsed, hashed bool
	// kind is Number, Duration, or else Untyped.
	kind query.Kind
	// If short is set, the number is exactly units / 10^decimals.
	short    bool
	decimals uint8
	units    int64
	number   float64
	hash     uint64
	// bin is that of a percentile, or 0 until one has needed it.
	bin int
}

// maxShortDecimals is the most that an int64 has room for.
const maxShortDecimals = 18

// Number returns the nearest float64, which may be infinite, if the text is what a query takes for a number or a duration.
// A duration counts as its seconds.
func (v *Value) Number() (number float64, ok bool) {
	if !v.parsed {
		v.parse()
	}
	return v.number, v.kind != query.Untyped
}

func (v *Value) parse() {
	v.parsed = true
	if number, ok := query.Float(v.Text); ok {
		v.number, v.kind = number, query.Number
		if whole, fraction, _ := strings.Cut(v.Text, "."); len(fraction) <= maxShortDecimals {
			units, err := strconv.ParseInt(whole+fraction, 10, 64)
			v.short, v.units, v.decimals = err == nil, units, uint8(len(fraction))
		}
	} else if d, ok := query.ParseDuration(v.Text); ok {
		v.kind, v.short, v.units, v.decimals = query.Duration, true, d.Nanoseconds(), 9
		for v.decimals > 0 && v.units%10 == 0 {
			v.units, v.decimals = v.units/10, v.decimals-1
		}
		v.number = float64(v.units) / float64(powersOfTen[v.decimals])
	}
}

// Hash returns a hash of the text, which is the same on every node.
func (v *Value) Hash() uint64 {
	if !v.hashed {
		v.hash, v.hashed = xxh3.HashString(v.Text), true
	}
	return v.hash
}

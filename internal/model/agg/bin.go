package agg

import (
	"errors"
	"math"
	"math/big"
	"time"

	"github.com/shardlight/shardlight/internal/model/query"
)

// bins divides amounts by a width, as decimals, so that 0.3 is in the bin 0.3 of width 0.1.
type bins struct {
	width Value
	exact *big.Rat
}

// ErrWidth reports a bin's width that is of no use.
var ErrWidth = errors.New("a bin's width is a number or a duration above zero, with up to 18 digits and no exponent, as in bin(took_ms, 100) or bin(took, 250ms)")

func newBins(width string) (*bins, error) {
	b := &bins{width: Value{Text: width}}
	if number, _ := b.width.Number(); number <= 0 || !b.width.short {
		return nil, ErrWidth
	}
	b.exact = b.width.exactly()
	return b, nil
}

// CheckWidth returns ErrWidth unless bins can have this width.
func CheckWidth(width string) error {
	_, err := newBins(width)
	return err
}

// Exactly returns a number, or a duration's seconds, as bins read it. It is nil for any other value.
func (v *Value) Exactly() *big.Rat {
	if _, ok := v.Number(); !ok {
		return nil
	}
	return v.exactly()
}

// exactly returns nil for a number that is too long to work with.
func (v *Value) exactly() *big.Rat {
	if v.short {
		return big.NewRat(v.units, powersOfTen[v.decimals])
	}
	if len(v.Text) > maxAddedBytes {
		return nil
	}
	exact, _ := new(big.Rat).SetString(v.Text)
	v.spendOn(exact)
	return exact
}

// spendOn counts a few operations on a fraction.
func (v *Value) spendOn(r *big.Rat) { v.Meter.Spend(r.Num().BitLen() + r.Denom().BitLen()) }

// edgeOf names a value's bin by its lower edge, which is a duration if the width is. It reports false if the value is in none.
func (b *bins) edgeOf(v *Value) (string, bool) {
	if _, ok := v.Number(); !ok {
		return "", false
	}
	edge, ok := b.shortEdge(v)
	if !ok {
		exact := v.exactly()
		if exact == nil {
			return "", false
		}
		exact.Quo(exact, b.exact)
		exact.SetInt(new(big.Int).Div(exact.Num(), exact.Denom()))
		edge, _ = exact.Mul(exact, b.exact).Float64()
	}
	if b.width.kind == query.Duration && math.Abs(edge) < math.MaxInt64/1e9-1 {
		return time.Duration(math.Round(edge * 1e9)).String(), true
	}
	return query.SpellNumber(edge), !math.IsInf(edge, 0)
}

// shortEdge is the quick way to the edge, and reports whether the numbers are short enough for that.
func (b *bins) shortEdge(v *Value) (edge float64, ok bool) {
	if !v.short {
		return 0, false
	}
	decimals := max(v.decimals, b.width.decimals)
	units, unitsFit := scale(v.units, decimals-v.decimals)
	width, widthFits := scale(b.width.units, decimals-b.width.decimals)
	if !unitsFit || !widthFits {
		return 0, false
	}
	units -= (units%width + width) % width
	return float64(units) / float64(powersOfTen[decimals]), math.Abs(float64(units)) < 1<<53
}

// IsBinned reports whether one of the By fields has bins.
func (p *Plan) IsBinned(by int) bool { return p.bins[by] != nil }

// GroupOf returns the value by which a line goes, given that of one of the By fields. Either is nil if there is none.
func (p *Plan) GroupOf(by int, v *Value) *Value {
	if v == nil || !p.IsBinned(by) {
		return v
	}
	if edge, ok := p.bins[by].edgeOf(v); ok {
		return &Value{Text: edge}
	}
	return nil
}

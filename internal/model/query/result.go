package query

import (
	"bytes"
	"cmp"
	"math"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// Result is the value of one column in one row: a number, some text, or nothing.
type Result struct {
	// Number is infinite if the result lies beyond that type's range. It is also +Inf for a sum that is not known, which so ranks first.
	Number float64
	// Valid is false if there is no result, as for the mean of no numbers.
	Valid bool
	// Error is the most by which Number is wrong, as a share of the truth.
	Error float64
	// Texts, unless it is nil, takes the place of Number.
	Texts *Texts
}

// Texts is a result that is one text, or a list of them.
type Texts struct {
	Values []string
	// More says that a list was cut.
	IsList, More bool
}

// TextResult returns the result that is one text.
func TextResult(text string) Result {
	return Result{Valid: true, Texts: &Texts{Values: []string{text}}}
}

// TimeResult returns a time as RFC 3339 text. That has nine decimals, so that times sort as text.
func TimeResult(unixNano int64) Result {
	return TextResult(time.Unix(0, unixNano).UTC().Format("2006-01-02T15:04:05.000000000Z"))
}

// IsCut reports whether the result is a list that lacks some values.
func (r Result) IsCut() bool { return r.Texts != nil && r.Texts.More }

// Text spells a result as a field would hold it. A list is a JSON array.
func (r Result) Text() (text string, ok bool) { return r.spell(math.MaxInt32) }

// spell is Text, but only so many of a list's first bytes need be right.
func (r Result) spell(bytes int) (text string, ok bool) {
	switch {
	case !r.Valid:
		return "", false
	case r.Texts == nil:
		return SpellNumber(r.Number), true
	case !r.Texts.IsList:
		return r.Texts.Values[0], true
	}
	array := []byte{'['}
	for i, value := range r.Texts.Values {
		if i > 0 {
			array = append(array, ',')
		}
		array = scan.AppendQuoted(array, value[:min(len(value), bytes+utf8.UTFMax)])
		if len(array) >= bytes {
			break
		}
	}
	return string(append(array, ']')), true
}

// SpellNumber returns the shortest decimal that reads back as a number. It has no -0, and only an infinity has an exponent.
func SpellNumber(number float64) string {
	if math.IsInf(number, 0) {
		return SpellNumber(math.Copysign(1, number)) + "e999"
	}
	return strconv.FormatFloat(number+0, 'f', -1, 64)
}

// HighestFirst compares two results as a descending sort does.
func HighestFirst(a, b Result) int {
	switch {
	case a.Texts != nil || b.Texts != nil:
	case a.Valid && b.Valid:
		return cmp.Compare(b.Number, a.Number)
	case b.Valid:
		return 1
	case a.Valid:
		return -1
	}
	return bytes.Compare(a.AppendHighestFirst(nil), b.AppendHighestFirst(nil))
}

// AppendHighestFirst appends bytes that compare as HighestFirst does.
func (r Result) AppendHighestFirst(dst []byte) []byte {
	text, ok := r.spell(MaxSortedBytes)
	return appendOrder(dst, text, ok, true)
}

// Bytes is about the result's memory.
func (r Result) Bytes() int {
	size := 64
	if r.Texts != nil {
		for _, value := range r.Texts.Values {
			size += 16 + len(value)
		}
	}
	return size
}

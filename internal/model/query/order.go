package query

import (
	"encoding/binary"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Lines and rows are sorted by bytes that are made from their values, so that nodes and gateways compare them alike.
// In either direction, numbers and durations come first, then other text, and then what lacks the field.
//
//	amount  | 1 | sign | exponent | digits | 0 |     all after the sign is inverted if that is negative
//	text    | 2 | bytes, with 0 as 0 255 | 0 1 |
//	none    | 3 |
//
// In descending order, all after the first byte is inverted. No value's bytes start with another's.
const (
	amountOrder = 1 + iota
	textOrder
	absentOrder
)

// MaxSortedBytes is how much of a text, or how many of a number's digits, decide its place.
const MaxSortedBytes = 1024

func appendOrder(dst []byte, value string, present, descending bool) []byte {
	if !present {
		return append(dst, absentOrder)
	}
	start := len(dst) + 1
	if n, ok := parseAmount(value); ok {
		dst = n.appendOrder(append(dst, amountOrder))
	} else {
		dst = append(dst, textOrder)
		for _, c := range []byte(value[:min(len(value), MaxSortedBytes)]) {
			dst = append(dst, c)
			if c == 0 {
				dst = append(dst, 255)
			}
		}
		dst = append(dst, 0, 1)
	}
	invertIf(descending, dst[start:])
	return dst
}

// parseAmount reads a number, or a duration as its seconds.
func parseAmount(value string) (number, bool) {
	if n, ok := parseNumber(value); ok {
		return n, true
	}
	if d, ok := ParseDuration(value); ok {
		return parseNumber(strconv.FormatInt(int64(d), 10) + "e-9")
	}
	return number{}, false
}

func (n *number) appendOrder(dst []byte) []byte {
	dst = append(dst, byte(1+n.sign))
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(dst, uint32(n.exponent+1<<31))
	for i := range min(n.digits(), MaxSortedBytes) {
		dst = append(dst, n.digit(i))
	}
	dst = append(dst, 0)
	invertIf(n.sign < 0, dst[start:])
	return dst
}

func appendTimeOrder(dst []byte, t time.Time, descending bool) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint64(dst, uint64(t.Unix())^1<<63)
	dst = binary.BigEndian.AppendUint32(dst, uint32(t.Nanosecond()))
	invertIf(descending, dst[start:])
	return dst
}

func invertIf(invert bool, b []byte) {
	for i := 0; invert && i < len(b); i++ {
		b[i] = ^b[i]
	}
}

// AppendOrder appends the place of the line that was last run, as the sort stages give it, with ties by time. The line's ID settles those that are left.
func (p *Pipeline) AppendOrder(dst []byte, r *line.Record) []byte {
	return appendTimeOrder(append(dst, p.order...), time.Unix(0, r.Time), false)
}

// OrderBytes is about the most that AppendOrder appends for a line of the plan.
func (p *Plan) OrderBytes() (bytes int) {
	for _, stage := range p.Stages {
		if sort, ok := stage.(*Sort); ok {
			bytes += len(sort.Keys) * MaxSortedBytes
		}
	}
	return bytes
}

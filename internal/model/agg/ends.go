package agg

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

func init() {
	for name, latest := range map[string]bool{"first": false, "last": true} {
		newEnds := func() stateList { return &listOf[End, *End]{blank: End{Latest: latest}} }
		functions[name] = function{state: name, newList: newEnds, takes: anyText, result: func(c cell) Result {
			if e := c.state.(*End); e.valid {
				return query.TextResult(e.value)
			}
			return Result{}
		}}
		ofTime[map[bool]string{false: "min", true: "max"}[latest]] = function{state: name, newList: newEnds, takes: theTime, result: func(c cell) Result {
			if e := c.state.(*End); e.valid {
				return query.TimeResult(e.key.Time)
			}
			return Result{}
		}}
	}
}

// End is the value of the earliest line, or of the latest, by time and then ID. It takes lines by AddAt, and not by Add.
//
//	| key | value |    or nothing, if there is no line
type End struct {
	Latest bool

	key   line.Key
	value string
	valid bool
}

// Add panics.
func (*End) Add(*Value, uint32) { panic("agg: an End needs each line's key") }

// Prefers reports whether one line is to be taken in place of another, given how their keys compare.
func (e *End) Prefers(order int) bool { return order > 0 && e.Latest || order < 0 && !e.Latest }

// AddAt takes a line's value.
func (e *End) AddAt(key line.Key, value string) {
	if !e.valid || e.Prefers(key.Compare(e.key)) {
		e.key, e.value, e.valid = key, strings.Clone(value), true
	}
}

func (e *End) Append(dst []byte) []byte {
	if !e.valid {
		return dst
	}
	return append(e.key.AppendBytes(dst), e.value...)
}

func (e *End) Merge(encoded []byte) error {
	switch {
	case len(encoded) >= line.KeySize:
		e.AddAt(line.KeyFromBytes(encoded), scan.String(encoded[line.KeySize:]))
	case len(encoded) > 0:
		return ErrMalformed
	}
	return nil
}

func (e *End) Bytes() int { return 64 + len(e.value) }

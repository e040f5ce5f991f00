package agg

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/query"
)

// MaxValues is the most that values() lists.
const MaxValues = 100

func init() {
	functions["values"] = function{state: "values", newList: newList[listing], takes: anyText, result: func(c cell) Result {
		all := c.state.(*listing).values
		return Result{Valid: true, Texts: &query.Texts{Values: all[:min(len(all), MaxValues)], IsList: true, More: len(all) > MaxValues}}
	}}
}

// listing has the least values in the order of their bytes, and one more than are listed. So it does not depend on which came first.
// Each is encoded after its size as a varint.
type listing struct {
	values []string
	bytes  int
}

func (l *listing) Add(v *Value, _ uint32) { l.add(v.Text) }

func (l *listing) add(text string) {
	at, found := slices.BinarySearch(l.values, text)
	if found || at > MaxValues {
		return
	}
	if len(l.values) > MaxValues {
		l.values, l.bytes = l.values[:MaxValues], l.bytes-len(l.values[MaxValues])
	}
	l.values, l.bytes = slices.Insert(l.values, at, strings.Clone(text)), l.bytes+len(text)
}

func (l *listing) Append(dst []byte) []byte {
	for _, value := range l.values {
		dst = appendSized(dst, value)
	}
	return dst
}

func appendSized(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func (l *listing) Merge(encoded []byte) error {
	for len(encoded) > 0 {
		value, rest, err := cutSized(encoded)
		if err != nil {
			return err
		}
		l.add(scan.String(value))
		encoded = rest
	}
	return nil
}

func (l *listing) Bytes() int { return 32 + 24*len(l.values) + l.bytes }

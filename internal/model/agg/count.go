package agg

import (
	"encoding/binary"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

const countName = "count"

// Every cell knows its number of lines, so these need a State only if they have a condition.
func init() {
	functions[countName] = function{takes: nothing, result: func(c cell) Result {
		return Result{Number: float64(c.lines), Valid: true}
	}}
	functions["rate"] = function{takes: nothing, result: func(c cell) Result {
		if c.span <= 0 {
			return Result{}
		}
		return Result{Number: float64(c.lines) / (float64(c.span) / 1e9), Valid: true}
	}}
}

// CountBy returns the stage that counts by some fields.
func CountBy(fields ...string) *query.Stats {
	stats := &query.Stats{Functions: []query.Function{{Name: countName, Label: countName + "()"}}}
	for _, field := range fields {
		stats.By = append(stats.By, query.Group{Field: field, Name: field})
	}
	return stats
}

// countPlan is count() of any lines, which is valid.
var countPlan = sync.OnceValue(func() *Plan {
	p, _ := NewPlan(&query.Plan{Filter: query.Everything()})
	return p
})

// NewCounts returns an empty table whose cells have only their numbers of lines. Any text can be a key.
func NewCounts() *Table { return countPlan().NewTable() }

// lineCount counts the lines that meet a condition. It is encoded as a varint.
type lineCount uint64

func (t *lineCount) Add(_ *Value, lines uint32) { *t += lineCount(lines) }
func (t *lineCount) Append(dst []byte) []byte   { return binary.AppendUvarint(dst, uint64(*t)) }
func (*lineCount) Bytes() int                   { return 8 }

func (t *lineCount) Merge(encoded []byte) error {
	lines, n := binary.Uvarint(encoded)
	if n <= 0 {
		return ErrMalformed
	}
	*t += lineCount(lines)
	return nil
}

// RanksByLines reports whether the first function is the number of lines.
func (p *Plan) RanksByLines() bool {
	return p.Functions[0].Name == countName && p.Functions[0].If == nil
}

// IsPlainCount reports whether a count by at most one field says all that the stage asks.
func (p *Plan) IsPlainCount() bool {
	return len(p.slots) == 0 && (len(p.By) == 0 || len(p.By) == 1 && !p.IsBinned(0) && !p.KeepsCase) && p.Phase == 0
}

// FoldsCase reports whether counts and statistics take a field's values in lower case, so that ERROR and error are one.
func FoldsCase(field string) bool { return field == unpack.LevelField }

// GroupOf returns a field's value as counts and statistics take it.
func GroupOf(field, value string) string {
	if FoldsCase(field) && utf8.ValidString(value) {
		return strings.ToLower(value)
	}
	return value
}

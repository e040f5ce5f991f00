package agg

import (
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/unpack"
)

const countName = "count"

// Every cell knows its number of lines, so count needs no State.
func init() {
	functions[countName] = function{result: func(_ State, lines uint64) Result {
		return Result{Number: float64(lines), Valid: true}
	}}
}

// RanksByLines reports whether the first function is the number of lines.
func (p *Plan) RanksByLines() bool { return p.Functions[0].Name == countName }

// IsPlainCount reports whether a count by at most one field says all that the stage asks.
func (p *Plan) IsPlainCount() bool { return len(p.slots) == 0 && len(p.By) <= 1 }

// FoldsCase reports whether counts and statistics take a field's values in lower case, so that ERROR and error are one.
func FoldsCase(field string) bool { return field == unpack.LevelField }

// GroupOf returns a field's value as counts and statistics take it.
func GroupOf(field, value string) string {
	if FoldsCase(field) && utf8.ValidString(value) {
		return strings.ToLower(value)
	}
	return value
}

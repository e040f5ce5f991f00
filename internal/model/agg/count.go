package agg

import (
	"slices"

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

// IsPlainCount reports whether a count by at most one field says all that the stage asks. A count keeps a level's letter cases apart.
func (p *Plan) IsPlainCount() bool {
	return len(p.slots) == 0 && len(p.By) <= 1 && !slices.Contains(p.By, unpack.LevelField)
}

package parse

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// Every piece of a line repeats the fields of its start by which searches mostly select. Any other may hold text
// that a mask finds only beside the rest of that start, which gateways before cluster version 5 do not see.
var sharedFields = []string{"level", "service", "app", "job", "component", "namespace", "container", "env", "environment", "logger"}

const maxSharedBytes = 256

// shareFields gives a piece those fields.
func (p *Parser) shareFields(e *entry) {
	carry, shared := p.in.Carry, map[string]string{}
	if e.piece == 1 {
		encoded, _ := json.Marshal(shortFieldsOf(e.text)) // Strings always encode.
		carry.PieceFields = string(encoded)
	}
	_ = json.Unmarshal([]byte(carry.PieceFields), &shared) // An earlier release left none.
	for _, name := range slices.Sorted(maps.Keys(shared)) {
		if !hasField(e.fields, name) {
			e.fields = append(e.fields, line.Field{Name: name, Value: shared[name]})
		}
	}
}

func shortFieldsOf(firstPiece string) map[string]string {
	found := map[string]string{}
	for _, f := range (normal.Surroundings{}).Fields(firstPiece) {
		if slices.Contains(sharedFields, f.Name) && len(f.Value) <= maxSharedBytes {
			found[f.Name] = f.Value
		}
	}
	return found
}

func (p *Parser) surroundingsOf(e *entry) (around normal.Surroundings) {
	if e.piece > 1 {
		around = p.in.Carry.PieceAround
	}
	around.After = e.afterPiece
	return around
}

func (p *Parser) passPiece(e *entry) {
	if carry := p.in.Carry; carry.Piece == 0 {
		carry.PieceFields, carry.PieceAround = "", normal.Surroundings{}
	} else {
		carry.PieceAround = p.surroundingsOf(e).Next(e.text)
	}
}

package parse

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// The rules at ingest meet each piece of a line alone. So every piece repeats the fields of the line's start by which rules mostly select.
// Any other may hold text that a mask finds only beside the rest of that start.
var sharedFields = []string{"level", "service", "app", "job", "component", "namespace", "container", "env", "environment", "logger"}

const pieceHeadBytes, maxSharedBytes = 64 << 10, 256

// shareFields gives a piece those fields.
func (p *Parser) shareFields(e *entry) {
	carry, shared := p.in.Carry, map[string]string{}
	if e.piece == 1 {
		encoded, _ := json.Marshal(p.shortFieldsOf(e.text[:min(len(e.text), pieceHeadBytes)])) // Strings always encode.
		carry.PieceFields = string(encoded)
	}
	_ = json.Unmarshal([]byte(carry.PieceFields), &shared) // An earlier release left none.
	for _, name := range slices.Sorted(maps.Keys(shared)) {
		if !hasField(e.fields, name) {
			e.fields = append(e.fields, line.Field{Name: name, Value: shared[name]})
		}
	}
	if carry.Piece == 0 {
		carry.PieceFields = ""
	}
}

func (p *Parser) shortFieldsOf(head string) map[string]string {
	found := map[string]string{}
	decode := func(b *normal.Builder) error {
		b.SetTime(p.in.Now.UnixNano())
		b.SetMessage(head)
		b.End()
		return nil
	}
	_, _ = normal.Run(normal.Options{Clock: p.clock, InputBytes: len(head)}, decode, func(chunk normal.Chunk) error { // A failure finds none.
		for _, f := range chunk.Records[0].Fields {
			if slices.Contains(sharedFields, f.Name) && len(f.Value) <= maxSharedBytes {
				found[strings.Clone(f.Name)] = strings.Clone(f.Value)
			}
		}
		return nil
	})
	return found
}

package query

import (
	"strconv"

	"github.com/shardlight/shardlight/internal/model/line"
)

// SizeField is the field that a Size stage makes.
const SizeField = "line_bytes"

// Size gives a line the bytes of its message and of its stored fields' names and values.
type Size struct{ keepsLines }

func init() { registerLineStage(func() LineStage { return new(Size) }) }

func (*Size) kind() string { return "size" }
func (*Size) walk(*codec)  {}

func (*Size) Reads() Fields  { return Fields{All: true} }
func (*Size) Makes() Fields  { return Fields{Names: []string{SizeField}} }
func (*Size) String() string { return "size" }

func (*Size) start(p *Pipeline) func(*line.Record) bool {
	return func(r *line.Record) bool {
		p.set(r, SizeField, strconv.Itoa(p.size))
		return true
	}
}

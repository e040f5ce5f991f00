package query

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// The limits on a stats stage.
const (
	MaxFunctions = 32
	MaxByFields  = 16
)

// Stats is a plan's aggregate: a row for each group of lines. Each node sums up its lines in the
// states of package agg, which knows the functions, and the gateway merges those into a Table.
type Stats struct {
	Functions []Function
	By        []string
}

// Function is one column of a stats stage, such as p99(took_ms).
type Function struct {
	// Name is in lower case. Field is empty if it takes none.
	Name, Field string
	// Label names the results.
	Label string
}

func (s *Stats) walk(c *codec) {
	pb.List(c.Codec, 1, &s.Functions, func(_ *pb.Codec, f *Function) {
		pb.String(c.Codec, 1, &f.Name)
		pb.String(c.Codec, 2, &f.Field)
		pb.String(c.Codec, 3, &f.Label)
	})
	pb.Strings(c.Codec, 2, &s.By)
	if len(s.Functions) == 0 || len(s.Functions) > MaxFunctions || len(s.By) > MaxByFields {
		c.refuse("stats takes 1 to %d functions, and at most %d fields to go by", MaxFunctions, MaxByFields)
	}
}

// Reads lists each field once, and starts with those of By.
func (s *Stats) Reads() Fields {
	names := slices.Clone(s.By)
	for _, f := range s.Functions {
		if f.Field != "" && !slices.Contains(names, f.Field) {
			names = append(names, f.Field)
		}
	}
	return Fields{Names: names}
}

// Makes lists the functions' labels.
func (s *Stats) Makes() (columns Fields) {
	for _, f := range s.Functions {
		columns.Names = append(columns.Names, f.Label)
	}
	return columns
}

func (s *Stats) String() string {
	var calls, by []string
	for _, f := range s.Functions {
		call := f.Name + "()"
		if f.Field != "" {
			call = f.Name + "(" + spellName(f.Field) + ")"
		}
		if f.Label != call {
			call += " as " + spellName(f.Label)
		}
		calls = append(calls, call)
	}
	for _, name := range s.By {
		by = append(by, spellName(name))
	}
	if by == nil {
		return "stats " + strings.Join(calls, ", ")
	}
	return "stats " + strings.Join(calls, ", ") + " by " + strings.Join(by, ", ")
}

package query

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// The limits on a stats stage.
const (
	MaxFunctions = 32
	MaxByFields  = 16
)

// Stats is a plan's aggregate: a row for each group of lines. Each node sums up its lines in the
// states of package agg, which knows the functions, and the gateway merges those into rows.
type Stats struct {
	Functions []Function
	By        []Group
	// KeepsCase takes a level as it is stored, so that ERROR and error are two groups.
	KeepsCase bool
	// Phase is how many nanoseconds after a multiple of its length each step starts.
	Phase int64
}

// Group is one of the things that a stats stage goes by.
type Group struct {
	Field string
	// Width, unless it is empty, is a number or a duration. The group is then the lower edge of the field's bin.
	Width string
	// Name names the column. It is Field unless there is a Width.
	Name string
}

// Function is one column of a stats stage, such as p99(took_ms).
type Function struct {
	// Name is in lower case. Field is empty if it takes none.
	Name, Field string
	// If, unless it is nil, selects the lines that the function takes.
	If *Node
	// Label names the results.
	Label string
	// IsTime says that a later stage compares the results with a duration. Only the gateway knows it.
	IsTime bool
}

func (s *Stats) walk(c *codec) {
	pb.List(c.Codec, 1, &s.Functions, func(_ *pb.Codec, f *Function) {
		pb.String(c.Codec, 1, &f.Name)
		pb.String(c.Codec, 2, &f.Field)
		pb.String(c.Codec, 3, &f.Label)
		if c.Decoding() || f.If != nil {
			pb.Nested(c.Codec, 4, func() { c.nodeFields(&f.If) })
		}
	})
	s.walkGroups(c)
	pb.Bool(c.Codec, 4, &s.KeepsCase)
	pb.Uint(c.Codec, 5, &s.Phase)
	if len(s.Functions) == 0 || len(s.Functions) > MaxFunctions || !s.HasFewGroups() {
		c.refuse("stats takes 1 to %d functions, and at most %d fields to go by", MaxFunctions, MaxByFields)
	}
}

// walkGroups lists the groups' fields, and then those groups that have bins.
func (s *Stats) walkGroups(c *codec) {
	var fields []string
	var binned []int
	for i, g := range s.By {
		fields = append(fields, g.Field)
		if g.Width != "" {
			binned = append(binned, i)
		}
	}
	pb.Strings(c.Codec, 2, &fields)
	for _, field := range fields[len(s.By):] {
		s.By = append(s.By, Group{Field: field, Name: field})
	}
	pb.List(c.Codec, 3, &binned, func(_ *pb.Codec, at *int) {
		pb.Uint(c.Codec, 1, at)
		if *at < 0 || *at >= len(s.By) {
			c.Fail()
			return
		}
		pb.String(c.Codec, 2, &s.By[*at].Width)
		pb.String(c.Codec, 3, &s.By[*at].Name)
	})
}

// Reads starts with the field of each Group, and then lists once each other field that a function takes. It leaves out those of the conditions.
func (s *Stats) Reads() (fields Fields) {
	for _, g := range s.By {
		fields.Names = append(fields.Names, g.Field)
	}
	for _, f := range s.Functions {
		if f.Field != "" && f.Field != TimeField && !slices.Contains(fields.Names, f.Field) {
			fields.Names = append(fields.Names, f.Field)
		}
	}
	return fields
}

// Columns returns those of the stage's rows.
func (s *Stats) Columns() (c Columns) {
	for _, g := range s.By {
		c.By = append(c.By, g.Name)
	}
	for _, f := range s.Functions {
		c.Values = append(c.Values, f.Label)
	}
	return c
}

// MapLeaves returns a new stage, in whose conditions each leaf is replaced.
func (s *Stats) MapLeaves(change func(leaf *Node) *Node) *Stats {
	mapped := &Stats{Functions: slices.Clone(s.Functions), By: s.By, KeepsCase: s.KeepsCase, Phase: s.Phase}
	for i, f := range s.Functions {
		if f.If != nil {
			mapped.Functions[i].If = f.If.MapLeaves(change)
		}
	}
	return mapped
}

func (s *Stats) String() string {
	var calls, by []string
	for _, f := range s.Functions {
		call := f.Name + "()"
		if f.Field != "" {
			call = f.Name + "(" + spellName(f.Field) + ")"
		}
		if f.If != nil {
			call += " if (" + f.If.String() + ")"
		}
		if f.Label != call {
			call += " as " + spellName(f.Label)
		}
		calls = append(calls, call)
	}
	for _, g := range s.By {
		if g.Width == "" {
			by = append(by, spellName(g.Field))
		} else {
			by = append(by, "bin("+spellName(g.Field)+", "+g.Width+") as "+spellName(g.Name))
		}
	}
	if by == nil {
		return "stats " + strings.Join(calls, ", ")
	}
	return "stats " + strings.Join(calls, ", ") + " by " + strings.Join(by, ", ")
}

// HasFewGroups reports whether the stage keeps to MaxByFields. Each field may have a hidden label beside it, which few lines have.
func (s *Stats) HasFewGroups() bool {
	hidden := 0
	for _, g := range s.By {
		if _, isLabel := pushed.LabelIn(g.Field); isLabel {
			hidden++
		}
	}
	return max(hidden, len(s.By)-hidden) <= MaxByFields
}

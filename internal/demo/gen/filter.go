package gen

import "strings"

// Op is a way to match a value.
type Op uint8

// Words and Substring ignore letter case.
const (
	Words     Op = iota // the text, between word boundaries
	Exact               // the whole value
	Substring           // the text, anywhere
	Pattern             // an RE2 expression
	AtLeast             // a number
)

// Clause matches a line if it matches the named field, or with no Field, the
// message or any one field.
type Clause struct {
	Op           Op
	Field, Value string
}

// Filter matches the lines that all its clauses match. It belongs to no store's query language.
type Filter []Clause

var quoted = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// String writes the filter in Shardlight's query language.
func (f Filter) String() string {
	if len(f) == 0 {
		return "*"
	}
	terms := make([]string, len(f))
	for i, c := range f {
		term := `"` + quoted.Replace(c.Value) + `"`
		switch c.Op {
		case Exact:
			term = "=" + term
		case Substring:
			term = "*" + term + "*"
		case Pattern:
			term = "/" + strings.ReplaceAll(c.Value, "/", `\/`) + "/"
		case AtLeast:
			term = ">=" + c.Value
		}
		if c.Field != "" {
			term = c.Field + ":" + term
		}
		terms[i] = term
	}
	return strings.Join(terms, " ")
}

package query

import (
	"slices"
	"strconv"
)

// MaxTop is the most groups that a Top keeps.
const MaxTop = 10_000

// Top keeps the rows of the N groups whose first function is highest.
type Top struct{ N int }

func (*Top) Reads() Fields    { return Fields{} }
func (*Top) Makes() Fields    { return Fields{} }
func (s *Top) String() string { return "top " + strconv.Itoa(s.N) }
func (s *Top) Leading() int   { return s.N }

func (s *Top) Apply(t *Table) {
	t.Rows = slices.DeleteFunc(t.Rows, func(r Row) bool { return r.Rank >= s.N })
}

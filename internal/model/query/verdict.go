package query

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Verdict says whether a plan selects a line of which a record may show only some. An And is the least of its
// children's verdicts, an Or the greatest, and the negation of Maybe is Maybe.
type Verdict uint8

// The verdicts, in order.
const (
	No Verdict = iota
	Maybe
	Yes
)

// Sight is how much of its line a record shows.
type Sight uint8

const (
	// WholeLine is all of the line.
	WholeLine Sight = iota
	// SomeFields means that the line may have fields which the record lacks.
	SomeFields
	// SomeText means that, and that the line may go on beyond either end of the record's message.
	SomeText
)

// Judge is Match for a record that may not show all of its line. It says Yes or No only if nothing out of sight could change
// that. It also counts as out of sight what a stage leaves out at its limits, and the members of a value that was not taken apart.
func (p *Plan) Judge(r *line.Record, sight Sight) Verdict {
	verdict := p.Filter.judge(r, sight)
	if verdict == No || !p.FiltersInStages() {
		return verdict
	}
	own := line.Record{Time: r.Time, Message: r.Message, Fields: slices.Clone(r.Fields)}
	pipeline := p.NewPipeline(nil)
	for i, s := range p.Stages {
		if isConditional(s) {
			pipeline.stages[i] = func(r *line.Record) bool {
				if pipeline.leftOut {
					sight = max(sight, SomeFields)
				}
				verdict = min(verdict, s.Condition().judge(r, sight))
				return verdict != No
			}
		} else if sight != WholeLine { // What the stage makes may depend on anything that is unseen.
			verdict = min(verdict, Maybe)
			pipeline.stages[i] = func(*line.Record) bool { return false }
		}
	}
	pipeline.Run(&own)
	return verdict
}

func (n *Node) judge(r *line.Record, sight Sight) Verdict {
	switch n.Op {
	case All:
		return Yes
	case Not:
		return Yes - n.Children[0].judge(r, sight)
	case And:
		verdict := Yes
		for i := 0; i < len(n.Children) && verdict != No; i++ {
			verdict = min(verdict, n.Children[i].judge(r, sight))
		}
		return verdict
	case Or:
		verdict := No
		for i := 0; i < len(n.Children) && verdict != Yes; i++ {
			verdict = max(verdict, n.Children[i].judge(r, sight))
		}
		return verdict
	}
	switch matches := n.Match(r); {
	case matches && (sight != SomeText || n.holdsInLongerText()):
		return Yes
	case !matches && sight == WholeLine && !slices.ContainsFunc(r.Fields, n.mayLieUnreadIn):
		return No
	}
	return Maybe
}

// holdsInLongerText reports whether a leaf that matches a record would still do so if its message went on.
func (n *Node) holdsInLongerText() bool {
	switch n.Op {
	case Text, Prefix, Suffix, Substring:
		return true
	case Regexp:
		return n.namesField() || !strings.Contains(n.Value, "$") && !strings.Contains(n.Value, `\z`)
	}
	return n.Op != OfPattern && n.namesField()
}

// mayLieUnreadIn reports whether a leaf's name leads into a value that is only text to it: an object, or an array that is too deep.
func (n *Node) mayLieUnreadIn(f line.Field) bool {
	if !n.namesField() || len(f.Value) <= len("{}") || !n.Reaches(f.Name) {
		return false
	}
	if f.Value[0] == '{' {
		return n.Field != f.Name
	}
	return f.Value[0] == '[' && strings.Count(f.Value, "[")+strings.Count(f.Value, "{") > maxArrayDepth && !isArray(f.Value)
}

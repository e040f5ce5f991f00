package query

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Each stage is one type, in a file named stage_*.go. The interfaces that it has say where it runs: LineStage, TableStage or both.

// MaxStages bounds the stages of a plan.
const MaxStages = 32

// Stage is a step of a Plan after its filter.
type Stage interface {
	// Reads and Makes name the fields of lines that the stage looks at, and that it may add, change or drop.
	Reads() Fields
	Makes() Fields
	// String spells the stage in our own language, without its bar.
	String() string
}

// LineStage runs on the nodes, on one line at a time.
type LineStage interface {
	Stage
	// Condition is nil unless the stage leaves lines out. Such a stage does nothing else.
	Condition() *Node

	// start returns the function that runs the stage for one Pipeline, and reports whether a line is kept.
	start(p *Pipeline) func(r *line.Record) bool
	// kind is the stage's name on the wire, under which it is in lineStages. walk lists its operands.
	kind() string
	walk(c *codec)
}

// lineStages returns a blank stage of each kind, for the decoder.
var lineStages = map[string]func() LineStage{}

func registerLineStage(blank func() LineStage) { lineStages[blank().kind()] = blank }

// keepsLines is embedded in a LineStage that leaves no line out.
type keepsLines struct{}

// Condition returns nil.
func (keepsLines) Condition() *Node { return nil }

// Fields is a set of fields' names.
type Fields struct {
	All   bool
	Names []string
	// Except lists those that All leaves out. Only Cover heeds it.
	Except []string
}

func (f *Fields) add(other Fields) {
	f.All, f.Names = f.All || other.All, append(f.Names, other.Names...)
}

// Cover reports whether the set has a name, or an array that the name leads into.
func (f Fields) Cover(name string) bool {
	return f.All && !slices.Contains(f.Except, name) || slices.ContainsFunc(f.Names, func(own string) bool {
		rest, ok := strings.CutPrefix(name, own)
		return ok && (rest == "" || rest[0] == '.')
	})
}

// DependOn reports whether a stored field may decide what one of the set's fields is, once the stages have run.
func (f Fields) DependOn(stored string) bool {
	return f.All || slices.ContainsFunc(f.Names, func(own string) bool {
		rest, ok := strings.CutPrefix(own, stored)
		return ok && (rest == "" || rest[0] == '.' || strings.HasPrefix(rest, besideSuffix))
	})
}

// IsReserved reports whether no field may have the name.
func IsReserved(name string) bool { return name == TimeField || name == MessageField }

var plainName = regexp.MustCompile(`^[\pL_@][\pL\d_.-]*$`)

// spellName spells a name for a stage.
func spellName(name string) string {
	if plainName.MatchString(name) && !strings.EqualFold(name, "from") {
		return name
	}
	return Quote(name)
}

// spellSource spells the field that a stage reads, unless that is the message.
func spellSource(from string) string {
	if from == MessageField {
		return ""
	}
	return " from " + spellName(from)
}

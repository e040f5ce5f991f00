package rules

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Rules fail safe. A record may show only some of its line, and a field may have a rival value. So a match may have to say
// that it cannot tell. takes is the one place that decides what follows:
//
//	a drop   takes a line only if it surely matches, with each of the rival values
//	a mask   takes a line unless it surely does not match, with each of them
//	a route  has no safe side: it takes a line if what is in sight matches, with any of them that no earlier route has overruled
//
// A sample counts as a drop, and a removal as a mask.

// maxReadings bounds the combinations of rival values that one rule tries. Past it, the rule cannot tell.
const maxReadings = 64

// rival is another value that a field may rightly have.
type rival struct {
	name, value string
	// absent says that the line may rightly lack the field.
	absent bool
	// second says that the value is stored under the name with line.SecondSuffix.
	second bool
	// overruled says that a route has taken the line by the field's first value, and would not have by this one.
	overruled bool
}

// What the rules make of a field's name.
const (
	isRead = 1 << iota
	isSecond
	hidesFields
	hidesText
	hidesPod
)

func (p *Program) traitsOf(name string) (traits uint8) {
	if p.named.DependOn(name) {
		traits |= isRead
	}
	if first, ok := strings.CutSuffix(name, line.SecondSuffix); ok && first != unpack.LevelField && p.named.DependOn(first) {
		traits |= isSecond
	}
	switch name {
	case unpack.ExtraFields:
		traits |= hidesFields
	case line.PodUnknownField:
		traits |= hidesFields | hidesPod
	case line.PartField, line.PieceField, line.CutField:
		traits |= hidesText
	}
	return traits
}

// seen is what the rules know of the present line.
type seen struct {
	sight query.Sight
	// narrowed is the line with only the fields that the rules name, so that twenty rules do not each pass over all the others.
	narrowed line.Record
	// beyond is what ingest read and had no room to store as fields, or nil. unlisted is what the rules name of that.
	beyond   *line.Unlisted
	unlisted []line.Field
	rivals   []rival
	// nested says that a named field may have members.
	nested bool
}

// look begins a line.
func (run *Run) look(r *line.Record, part line.Part) {
	run.sight, run.beyond, run.unlisted, run.rivals = query.WholeLine, part.Unlisted, run.unlisted[:0], run.rivals[:0]
	marked := r.Fields
	if part.Of != nil { // All the parts are in sight, so their number marks nothing.
		marked = marked[partNumber+1:]
		for _, name := range part.Of.Guessed {
			run.rivals = append(run.rivals, rival{name: name, absent: true})
		}
	}
	traits := run.narrow(r, marked)
	if traits&hidesText != 0 {
		run.sight = query.SomeText
	} else if traits&hidesFields != 0 || part.Unlisted != nil || hasBrokenObject(r.Message) {
		run.sight = query.SomeFields
	}
	if part.Unlisted != nil {
		run.addUnlisted(part.Unlisted)
	}
	if traits&hidesPod != 0 {
		run.doubtPodFields()
	}
}

// doubtPodFields is for a line whose pod is unknown. A workload or a label that it has may be its own text's, which the pod's would have overruled.
func (run *Run) doubtPodFields() {
	for _, f := range slices.Concat(run.narrowed.Fields, run.unlisted) {
		if line.IsPodField(f.Name) {
			run.rivals = append(run.rivals, rival{name: f.Name, absent: true})
		}
	}
}

// hasBrokenObject reports whether a message's first line has JSON behind a prefix that is cut short or malformed, and so gave no fields.
// Ingest passes over such text as prose. It does report the faults of a message that starts as an object.
func hasBrokenObject(message string) bool {
	if strings.IndexByte(message, '{') <= 0 {
		return false
	}
	rest, _, _ := strings.Cut(message, "\n")
	for {
		at := strings.IndexByte(rest, '{')
		if at < 0 {
			return false
		}
		if !strings.HasPrefix(strings.TrimLeft(rest[at+1:], blanks), `"`) {
			rest = rest[at+1:]
			continue
		}
		j := scan.NewJSON(rest[at:], new(scan.Arena))
		j.Raw()
		after, sound := j.Rest()
		if !sound {
			return true
		}
		rest = after
	}
}

// narrow takes in the line as it is now, and returns the traits of the marked fields, which are its last ones.
func (run *Run) narrow(r *line.Record, marked []line.Field) (all uint8) {
	run.narrowed, run.nested = line.Record{Time: r.Time, Message: r.Message, Fields: run.narrowed.Fields[:0]}, false
	for i, f := range r.Fields {
		traits := run.named.answer(f.Name, run.program.traitsOf)
		if traits == 0 {
			continue
		}
		if traits&(isRead|isSecond) != 0 {
			run.narrowed.Fields = append(run.narrowed.Fields, f)
			run.nested = run.nested || holdsValues(f)
		}
		if i >= len(r.Fields)-len(marked) {
			all |= traits
			if traits&isSecond != 0 {
				run.addSecond(r, f)
			}
		}
	}
	return all
}

// addSecond takes each element of an array by itself, since that is how several losers share the second name.
func (run *Run) addSecond(r *line.Record, f line.Field) {
	name := strings.TrimSuffix(f.Name, line.SecondSuffix)
	if _, contested := r.Field(name); !contested {
		return
	}
	var values []string
	j := scan.NewJSON(f.Value, new(scan.Arena))
	for more := j.Peek() == '[' && j.Enter('['); more && len(values) < maxReadings; more = j.More(']') {
		values = append(values, j.Text())
	}
	if len(values) == 0 || !j.Done() && len(values) < maxReadings {
		values = []string{f.Value}
	}
	for _, value := range values {
		run.rivals = append(run.rivals, rival{name: name, value: value, second: true})
	}
}

// maxUnlisted bounds the repeats of named fields that are tried. The others stay out of sight.
const maxUnlisted = 1000

func (run *Run) addUnlisted(unlisted *line.Unlisted) {
	for f := range unlisted.Fields() {
		traits := run.named.answer(f.Name, run.program.traitsOf)
		if len(run.unlisted)+len(run.rivals) >= maxUnlisted {
			return
		} else if traits&isSecond != 0 {
			run.addSecond(&run.narrowed, f)
		}
		if traits&isRead == 0 {
			continue
		}
		other := rival{name: f.Name, value: f.Value}
		if stored, listed := run.narrowed.Field(f.Name); !listed {
			run.unlisted = append(run.unlisted, f)
		} else if stored != f.Value && !slices.Contains(run.rivals, other) {
			run.rivals = append(run.rivals, other)
		}
	}
}

// keepAsRival is for a field that is about to be masked as a copy of masked text. The copy may be by chance, and must cost no line.
func (run *Run) keepAsRival(f line.Field) {
	if run.named.answer(f.Name, run.program.traitsOf)&isRead != 0 {
		run.rivals = append(run.rivals, rival{name: f.Name, value: f.Value})
	}
}

// takes reports whether a step applies to the present line, r.
func (run *Run) takes(s *step, r *line.Record) bool {
	if s.match == nil {
		return true
	}
	if s.narrow {
		r = &run.narrowed
	}
	if run.sight == query.WholeLine && len(run.rivals) == 0 && !run.nested && len(s.match.Stages) == 0 { // Every verdict is sure.
		return s.match.Match(r) && (s.searchMatch == nil || s.searchMatch.Match(r))
	}
	readings, all := run.readings(s, r)
	switch {
	case s.Drops():
		return all && !slices.ContainsFunc(readings, func(r *line.Record) bool {
			return s.match.Judge(r, run.sight) != query.Yes || s.searchMatch != nil && s.searchMatch.Judge(r, run.sight) != query.Yes
		})
	case s.hides():
		return !all || slices.ContainsFunc(readings, func(r *line.Record) bool { return s.match.Judge(r, run.sight) != query.No })
	}
	if s.match.Match(readings[0]) {
		run.overrule(s, readings[0])
		return true
	}
	return slices.ContainsFunc(readings[1:], s.match.Match)
}

// overrule keeps later routes from the second values against which a route has just decided. The sender wins:
// with a route for each tenant, a line that only mentions another tenant must not go to that tenant's dataset.
func (run *Run) overrule(route *step, r *line.Record) {
	for i, other := range run.rivals {
		if other.second && route.named.DependOn(other.name) {
			first, _ := r.Field(other.name)
			run.rivals[i].overruled = other.overruled || !route.match.Match(other.in(r, first))
		}
	}
}

// readings returns r with its unlisted fields, in each combination of the rival values that a step reads, and whether that is all of them.
func (run *Run) readings(s *step, r *line.Record) (readings []*line.Record, all bool) {
	if len(run.unlisted) > 0 {
		r = &line.Record{Time: r.Time, Message: r.Message, Fields: slices.Concat(r.Fields, run.unlisted)}
	}
	readings, all = append(run.scratch[:0], r), true
	for _, other := range run.rivals {
		// A rule that names the second value tells the two apart itself.
		if !s.named.DependOn(other.name) || other.second && slices.Contains(s.named.Names, other.name+line.SecondSuffix) {
			continue
		}
		if other.overruled && s.Dataset != "" {
			continue
		}
		first, _ := r.Field(other.name)
		for _, reading := range readings {
			if value, has := reading.Field(other.name); !has || value != first {
				continue // It has another rival's value already.
			} else if len(readings) == maxReadings {
				all = false
				break
			}
			readings = append(readings, other.in(reading, first))
		}
	}
	run.scratch = readings
	return readings, all
}

// in returns a copy of r that has the rival in place of the first value.
func (other rival) in(r *line.Record, first string) *line.Record {
	fields := make([]line.Field, 0, len(r.Fields))
	for _, f := range r.Fields {
		switch {
		case f.Name == other.name && other.absent:
			continue
		case f.Name == other.name:
			f.Value = other.value
		case other.second && f.Name == other.name+line.SecondSuffix: // A word may match either value.
			f.Value = first
		}
		fields = append(fields, f)
	}
	return &line.Record{Time: r.Time, Message: r.Message, Fields: fields}
}

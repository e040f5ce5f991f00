package query

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// A json or logfmt stage takes up to maxStageFields keys from one line, whose dotted names have up to maxStageNameBytes.
const maxStageFields, maxStageNameBytes = 1000, 1024

// maxAddedBytes bounds the fields that all stages add to one line, since groups may overlap.
const maxAddedBytes = 2 * line.MaxLineBytes

// MayMake reports whether a stage can give a line a field of this name, or an array that the name leads into.
func (q *Query) MayMake(name string) bool {
	first, _, _ := strings.Cut(name, ".")
	return !isReserved(name) && slices.ContainsFunc(q.Stages, func(s Stage) bool {
		return s.Op == JSON || s.Op == Logfmt || s.Op == Size && name == SizeField ||
			s.Op == Extract && s.expression.re.SubexpIndex(first) >= 0
	})
}

// FiltersInStages reports whether a line that Root matches may yet be left out.
func (q *Query) FiltersInStages() bool {
	return slices.ContainsFunc(q.Stages, func(s Stage) bool { return s.Op == Where })
}

// StagesRead reports whether the stages look at a stored field, or at the message.
func (q *Query) StagesRead(name string) bool {
	return slices.ContainsFunc(q.Stages, func(s Stage) bool {
		if s.Op == Where {
			return s.Filter.reads(name)
		}
		return s.Op == Size || DependsOn(s.From, name)
	})
}

// besideSuffix ends the name of a value that a json or logfmt stage found, if the line has another under the plain name.
const besideSuffix = "_extracted"

// DependsOn reports whether a stored field may decide what the named field is, once the stages have run.
func DependsOn(name, stored string) bool {
	rest, ok := strings.CutPrefix(name, stored)
	return ok && (rest == "" || rest[0] == '.' || strings.HasPrefix(rest, besideSuffix))
}

func (n *Node) reads(stored string) bool {
	if n.IsLeaf() {
		return n.Field == "" || DependsOn(n.Field, stored)
	}
	return slices.ContainsFunc(n.Children, func(child *Node) bool { return child.reads(stored) })
}

// isReserved reports whether no field may have the name.
func isReserved(name string) bool { return name == "time" || name == MessageField }

// Pipeline runs a query's Stages on one line after another. It is for one goroutine at a time.
type Pipeline struct {
	stages []Stage
	meter  Meter
	arena  scan.Arena
	// finders has one for each extract stage that has run.
	finders []*groupFinder
	// found has the fields that the current stage has read.
	found []line.Field
	names unpack.Names
	// room is how many more bytes of fields the current line may get.
	room int
	// size is that of the current line, before any stage.
	size int
}

// NewPipeline returns a Pipeline whose long work calls pause. Unless that is nil, its user must defer Catch.
func (q *Query) NewPipeline(pause Pause) *Pipeline {
	return &Pipeline{stages: q.Stages, meter: Meter{Pause: pause}, finders: make([]*groupFinder, len(q.Stages))}
}

// Run adds the stages' fields to r, in place of any with the same names, and reports
// whether every where keeps the line. The new strings are valid until the next Run.
func (p *Pipeline) Run(r *line.Record) bool {
	p.arena.Reset()
	p.room, p.size = maxAddedBytes, r.Size()
	for i := range p.stages {
		s := &p.stages[i]
		if s.Op != Where {
			p.addFields(i, r)
		} else if !s.Filter.match(r, &p.meter) {
			return false
		}
	}
	return true
}

// ValueOf returns a record's message, or the value of one of its fields.
func ValueOf(r *line.Record, name string) (value string, ok bool) {
	if name == MessageField {
		return r.Message, true
	}
	return r.Field(name)
}

func (p *Pipeline) addFields(stage int, r *line.Record) {
	s := &p.stages[stage]
	text, ok := ValueOf(r, s.From)
	if !ok && s.Op != Size {
		return
	}
	p.found = p.found[:0]
	p.meter.Spend(1 + len(text))
	switch s.Op {
	case Extract:
		p.readGroups(stage, text)
	case JSON:
		p.readJSON(shown(text))
	case Logfmt:
		p.readLogfmt(shown(text))
	case Size:
		p.add(SizeField, strconv.Itoa(p.size))
	}
	if s.Op == JSON || s.Op == Logfmt {
		p.addUnpacked(r)
		return
	}
	for _, f := range p.found {
		if at := p.find(r, f.Name); at >= 0 {
			r.Fields[at] = f
		} else {
			r.Fields = append(r.Fields, f)
		}
	}
}

func (p *Pipeline) find(r *line.Record, name string) int {
	p.meter.Spend(len(r.Fields))
	return slices.IndexFunc(r.Fields, func(f line.Field) bool { return f.Name == name })
}

// addUnpacked gives a line the fields that were found, as ingest would store them. The line keeps each field that it has.
func (p *Pipeline) addUnpacked(r *line.Record) {
	for _, f := range p.names.MergeRepeats(p.found[:min(len(p.found), maxStageFields)], &p.arena) {
		if f.Name == unpack.LevelField {
			f.Value = unpack.StoredLevel(f.Value)
		}
		at := p.find(r, f.Name)
		if at >= 0 && (r.Fields[at].Value == f.Value || f.Name == unpack.LevelField && strings.EqualFold(r.Fields[at].Value, f.Value)) {
			continue
		}
		if at >= 0 || isReserved(f.Name) {
			f.Name += besideSuffix
			at = p.find(r, f.Name)
		}
		if at < 0 && p.fits(f.Name, f.Value) {
			r.Fields = append(r.Fields, f)
		}
	}
}

// fits takes room for a field, if there is any.
func (p *Pipeline) fits(name, value string) bool {
	if name == "" || len(name) > maxStageNameBytes || len(name)+len(value) > p.room {
		return false
	}
	p.room -= len(name) + len(value)
	return true
}

func (p *Pipeline) add(name, value string) {
	if p.fits(name, value) {
		p.found = append(p.found, line.Field{Name: name, Value: value})
	}
}

// readGroups takes the named groups that have a part in the first match.
func (p *Pipeline) readGroups(stage int, text string) {
	if p.finders[stage] == nil {
		p.finders[stage] = &groupFinder{expression: p.stages[stage].expression}
	}
	e := p.finders[stage]
	text, places := e.find(text, &p.meter)
	for i, name := range e.re.SubexpNames() {
		if places != nil && places[2*i] >= 0 {
			p.add(name, text[places[2*i]:places[2*i+1]])
		}
	}
}

// readJSON takes the members of the object that starts at the first brace, if that object is sound.
func (p *Pipeline) readJSON(text string) {
	start := strings.IndexByte(text, '{')
	if start < 0 {
		return
	}
	j := scan.NewJSON(text[start:], &p.arena)
	object := unpack.Object{Fields: p.found, Arena: &p.arena, NameBytes: maxAddedBytes}
	object.Read(&j)
	if _, sound := j.Rest(); sound {
		p.found = object.Fields
	}
}

// readLogfmt takes each key=value pair, and passes over any other words.
func (p *Pipeline) readLogfmt(text string) {
	for text != "" && len(p.found) < maxStageFields {
		var run unpack.Run
		p.found, run = unpack.AppendPairs(p.found, text, maxStageFields, &p.arena)
		text = run.Rest
		space := strings.IndexAny(text, " \t\n\r")
		if space < 0 {
			return
		}
		text = text[space+1:]
	}
}

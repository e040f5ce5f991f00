package query

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// A json or logfmt stage takes up to maxStageFields keys from one line, whose dotted names have up to maxStageNameBytes.
const maxStageFields, maxStageNameBytes = 1000, 1024

// maxAddedBytes bounds the fields that all stages add to one line, since groups may overlap.
const maxAddedBytes = 2 * line.MaxLineBytes

// besideSuffix ends the name of a value that a json or logfmt stage found, if the line has another under the plain name.
const besideSuffix = "_extracted"

// Pipeline runs a plan's Stages on one line after another. It is for one goroutine at a time.
type Pipeline struct {
	// Dataset names that of the next line. See NeedsDataset.
	Dataset      string
	needsDataset bool
	// withoutElements is for MatchWithoutElements.
	withoutElements bool

	stages []func(r *line.Record) bool
	meter  Meter
	arena  scan.Arena
	// found is scratch space, for the fields that a stage reads from one text.
	found []line.Field
	names unpack.Names
	// room is how many more bytes of fields the current line may get.
	room int
	// leftOut says that a limit, or a fault in an object, has kept a field from the current line.
	leftOut bool
	// size is that of the current line, before any stage.
	size int
	// knowsText says that AsPushed has found the text of the current line.
	knowsText bool
	// storedMessage is that line's text before any stage rewrote it.
	storedMessage string
	origins       origins
	// order is the current line's place, as the sort stages have given it.
	order []byte
}

// NewPipeline returns a Pipeline whose long work calls pause. Unless that is nil, its user must defer Catch.
func (p *Plan) NewPipeline(pause Pause) *Pipeline {
	pipeline := &Pipeline{Dataset: line.DefaultDataset, meter: Meter{Pause: pause}}
	for _, s := range p.Stages {
		pipeline.stages = append(pipeline.stages, s.start(pipeline))
	}
	return pipeline
}

// Run adds the stages' fields to r, and reports whether every stage keeps the line. The new strings are valid until the next Run.
func (p *Pipeline) Run(r *line.Record) bool {
	p.arena.Reset()
	p.room, p.leftOut, p.size, p.order = maxAddedBytes, false, shownSize(r), p.order[:0]
	p.origins = origins{given: p.origins.given[:0], set: p.origins.set[:0]}
	for _, run := range p.stages {
		if !run(r) {
			return false
		}
	}
	return true
}

// shownSize is r.Size without the hidden fields.
func shownSize(r *line.Record) int {
	size := len(r.Message)
	for _, f := range r.Fields {
		if !pushed.IsHidden(f.Name) {
			size += len(f.Name) + len(f.Value)
		}
	}
	return size
}

// reading returns the function of a stage that makes fields from the text of another, in the lines that have that.
func (p *Pipeline) reading(from string, read func(r *line.Record, text string)) func(*line.Record) bool {
	return func(r *line.Record) bool {
		if text, ok := p.valueOf(r, from); ok {
			p.meter.Spend(1 + len(text))
			read(r, text)
		}
		return true
	}
}

// set gives a line a field that the query itself names, in place of any that it has. A level gets its usual word.
func (p *Pipeline) set(r *line.Record, name, value string) {
	if name == unpack.LevelField {
		value = unpack.StoredLevel(value)
	}
	if !p.fits(name, value) {
		return
	}
	if at := p.find(r, name); at >= 0 {
		r.Fields[at].Value = value
	} else {
		r.Fields = append(r.Fields, line.Field{Name: name, Value: value})
	}
}

// unset takes a field from a line, if it has that.
func (p *Pipeline) unset(r *line.Record, name string) (value string, had bool) {
	at := p.find(r, name)
	if at < 0 {
		return "", false
	}
	value = r.Fields[at].Value
	r.Fields = slices.Delete(r.Fields, at, at+1)
	return value, true
}

// Match reports whether a filter selects a line, and counts the work as the pipeline's.
func (p *Pipeline) Match(n *Node, r *line.Record) bool { return n.match(r, &p.meter) }

func (p *Pipeline) find(r *line.Record, name string) int {
	p.meter.Spend(len(r.Fields))
	return slices.IndexFunc(r.Fields, func(f line.Field) bool { return f.Name == name })
}

// addUnpacked gives a line the fields that were found, as ingest would store them. The line keeps each field that it has.
func (p *Pipeline) addUnpacked(r *line.Record, keepsSentLevel bool) {
	var original string // the word of a level that the line gets under another
	p.leftOut = p.leftOut || len(p.found) >= maxStageFields
	for _, f := range p.names.MergeRepeats(p.found[:min(len(p.found), maxStageFields)], &p.arena) {
		sent := f.Value
		if f.Name == unpack.LevelField {
			f.Value = unpack.StoredLevel(f.Value)
		}
		at := p.find(r, f.Name)
		if at >= 0 && (r.Fields[at].Value == f.Value || f.Name == unpack.LevelField && strings.EqualFold(r.Fields[at].Value, f.Value)) {
			continue
		}
		if at >= 0 || IsReserved(f.Name) {
			f.Name += besideSuffix
			at = p.find(r, f.Name)
		}
		if at < 0 && p.fits(f.Name, f.Value) {
			r.Fields = append(r.Fields, f)
			if f.Name == unpack.LevelField && f.Value != sent {
				original = sent
			}
		}
	}
	if keepsSentLevel && original != "" && p.find(r, unpack.LevelOriginal) < 0 {
		p.set(r, unpack.LevelOriginal, original)
	}
}

// fits takes room for a field, if there is any.
func (p *Pipeline) fits(name, value string) bool {
	if name == "" || len(name) > maxStageNameBytes || len(name)+len(value) > p.room {
		p.leftOut = true
		return false
	}
	p.room -= len(name) + len(value)
	return true
}

package query

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// A label was given with its line, or set by a stage, or else read from the text by ingest. Loki has only the first
// two kinds, so one of the third must never change what a parser gives. See journal/queries/pushed-labels.md.

// origins says where the labels of the current line come from.
type origins struct {
	// heeded is false in a plan for nodes before cluster version 5.
	heeded bool
	// listed says that the line has its given labels' names. Otherwise those of a stream are taken for them.
	listed     bool
	given, set []string
	// named has the fields of the labels that the query names.
	named []string
	// allSet says that the line's fields have stood in for the members of its text.
	allSet bool
}

// takePushedLabels notes a line's given labels, and puts their values where AsLabels looks first. It removes the hidden fields.
func (p *Pipeline) takePushedLabels(r *line.Record) {
	p.found = p.found[:0]
	for _, f := range r.Fields {
		if label, ok := pushed.LabelIn(f.Name); ok {
			p.found = append(p.found, line.Field{Name: SourceOf(label).Fields[0], Value: f.Value})
		} else if f.Name == pushed.LabelsField {
			p.origins.listed = true
			p.origins.given = slices.AppendSeq(append(p.origins.given, ServiceLabel, DetectedLevelLabel), strings.SplitSeq(f.Value, pushed.LabelSeparator))
		}
	}
	r.Fields = pushed.WithoutHidden(r.Fields)
	for _, f := range p.found {
		p.unset(r, f.Name)
		r.Fields = append(r.Fields, f)
	}
}

func (p *Pipeline) isAmong(labels []string, label string) bool {
	p.meter.Spend(len(labels))
	return slices.Contains(labels, label)
}

// isOnlyRead reports whether a line can have a label only because ingest has read it.
func (p *Pipeline) isOnlyRead(label string) bool {
	return p.origins.heeded && !p.isAmong(p.origins.given, label) && !p.isAmong(p.origins.set, label)
}

// dropRead is for a parser that names a label. What ingest has read must not stand in for it where the parser finds none.
func (p *Pipeline) dropRead(r *line.Record, label string) {
	if p.isOnlyRead(label) {
		p.unset(r, FieldOfLabel(label))
	}
}

// standInMark, before a label's name, is a field that says that the message only stands in for that label. A later parser's value replaces it.
const standInMark = scratchMark + "for "

// MessageKeys are the usual keys whose value ingest takes for the message.
var MessageKeys = []string{"log", "message", "msg"}

// standIn gives a line its message as the label of one of those.
func (p *Pipeline) standIn(r *line.Record, key string) {
	p.addParsed(r, key, r.Message)
	p.setLabel(r, standInMark+key, "true")
}

// addParsed gives a line a label from its text.
func (p *Pipeline) addParsed(r *line.Record, label, value string) {
	if value == "" {
		return
	}
	if p.origins.listed && p.isAmong(p.origins.given, label) {
		label += besideSuffix
	}
	own := p.label(r, label)
	if own == value {
		p.noteSet(label)
		return
	}
	if own != "" {
		_, stoodIn := p.unset(r, standInMark+label)
		switch {
		case stoodIn:
		case p.origins.heeded && p.isAmong(p.origins.set, label): // The first value counts.
			return
		case !p.origins.listed && (!p.origins.heeded || !p.isRepeatOf(own, value)): // It may have been given.
			label += besideSuffix
			if p.origins.heeded && p.label(r, label) != "" {
				p.noteSet(label)
				return
			}
		}
	}
	if len(r.Fields) < 2*maxStageFields && p.fits(label, value) {
		p.setLabel(r, label, value)
	}
}

func (p *Pipeline) noteSet(label string) {
	if !p.isAmong(p.origins.set, label) {
		p.origins.set = append(p.origins.set, label)
	}
}

// isRepeatOf reports whether a stored value is the array that ingest makes of a repeated name, and has a value in it.
func (p *Pipeline) isRepeatOf(stored, value string) bool {
	p.meter.Spend(len(stored))
	j := scan.NewJSON(stored, &p.arena)
	for ok := j.Enter('['); ok; ok = j.More(']') {
		if j.Text() == value {
			return true
		}
	}
	return false
}

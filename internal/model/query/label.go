package query

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// The stages in label*.go are LogQL's. They see a line's fields as labels: a name has only letters, digits
// and underscores, and an empty value is an absent one. AsLabels comes before any of them.

// The labels that say why a stage failed on a line.
const ErrorLabel, ErrorDetailsLabel = "__error__", "__error_details__"

// The labels that every line has.
const ServiceLabel, DetectedLevelLabel = "service_name", "detected_level"

// reservedMark ends the field of a label whose name no field may have. scratchMark starts a field that is no label.
const reservedMark, scratchMark = "'", "#"

// FieldOfLabel returns the field that holds a label after AsLabels.
func FieldOfLabel(label string) string {
	if IsReserved(label) {
		return label + reservedMark
	}
	return label
}

// LabelOfField is the inverse of FieldOfLabel. It fails for a field that stages pass to each other.
func LabelOfField(field string) (label string, ok bool) {
	return strings.TrimSuffix(field, reservedMark), !strings.HasPrefix(field, scratchMark)
}

// LabelName returns a name with an underscore for each character that a label cannot have.
func LabelName(name string) string {
	if name != "" && name[0]-'0' < 10 {
		name = "_" + name
	}
	return strings.Map(func(r rune) rune {
		if r >= 'a' && r <= 'z' || r >= 'A' && r <= 'Z' || r >= '0' && r <= '9' {
			return r
		}
		return '_'
	}, name)
}

// IsStoredLabel reports whether a stored field of this name is a label.
func IsStoredLabel(name string) bool {
	return !IsReserved(name) && name != unpack.LevelOriginal && name != ErrorLabel && name != ErrorDetailsLabel
}

// LabelSource says where a stored line has a label: in the first of some fields that has a value.
type LabelSource struct {
	Label  string
	Fields []string
	// Default is the value if the line has none of the fields.
	Default string
	// Lower puts the value in lower case.
	Lower bool
}

// DerivedLabels are those that are not simply the field of their name.
var DerivedLabels = []LabelSource{
	{Label: ServiceLabel, Fields: []string{ServiceLabel, "service", "app", "container", "job"}, Default: pushed.UnknownService},
	{Label: DetectedLevelLabel, Fields: []string{unpack.LevelField}, Default: "unknown", Lower: true},
	{Label: unpack.LevelField, Fields: []string{unpack.LevelOriginal, unpack.LevelField}},
}

// SourceOf returns a label's source, but for the fields that have it under another spelling.
func SourceOf(label string) LabelSource {
	for _, derived := range DerivedLabels {
		if derived.Label == label {
			return derived
		}
	}
	return LabelSource{Label: label, Fields: []string{FieldOfLabel(label)}}
}

// Value returns the label, given a way to look up a line's fields.
func (s LabelSource) Value(field func(name string) (string, bool)) string {
	for _, name := range s.Fields {
		if value, _ := field(name); value != "" && s.Lower {
			return strings.ToLower(value)
		} else if value != "" {
			return value
		}
	}
	return s.Default
}

// AsLabels turns a line's stored fields into labels. Of several fields that give one name, the one that has it already wins, or else the least.
type AsLabels struct {
	keepsLines
	// Stored are the fields that later stages depend on.
	Stored []string
	// Stream has the labels that count as given, in a line that does not list its own.
	Stream []string
}

func init() { registerLineStage(func() LineStage { return new(AsLabels) }) }

func (*AsLabels) kind() string { return "labels" }
func (s *AsLabels) walk(c *codec) {
	pb.Strings(c.Codec, 2, &s.Stored)
	// Field 3 is retired.
	pb.Strings(c.Codec, 4, &s.Stream)
}

func (s *AsLabels) Reads() Fields  { return Fields{Names: s.Stored} }
func (*AsLabels) Makes() Fields    { return Fields{All: true} }
func (s *AsLabels) String() string { return s.kind() }

func (s *AsLabels) start(p *Pipeline) func(*line.Record) bool {
	derived := make([]string, len(DerivedLabels))
	names := map[string]string{}
	return func(r *line.Record) bool {
		if pushed.HasHidden(r.Fields) {
			p.takePushedLabels(r)
		}
		for i, source := range DerivedLabels {
			derived[i] = source.Value(r.Field)
		}
		p.renameAsLabels(r, names)
		for i, source := range DerivedLabels {
			p.setLabel(r, source.Label, derived[i])
		}
		r.Fields = slices.DeleteFunc(r.Fields, func(f line.Field) bool { return !IsStoredLabel(f.Name) })
		o := &p.origins
		o.heeded, o.set, o.named = len(s.Stream) > 0, o.set[:0], s.Stored
		o.listed = o.listed && o.heeded
		if !o.listed {
			o.given = append(o.given[:0], s.Stream...)
		}
		return true
	}
}

// renameAsLabels remembers some of the new names.
func (p *Pipeline) renameAsLabels(r *line.Record, names map[string]string) {
	if len(names) > maxStageFields {
		clear(names)
	}
	p.found = p.found[:0]
	kept := r.Fields[:0]
	for _, f := range r.Fields {
		if f.Value == "" || pushed.IsHidden(f.Name) {
			continue
		}
		label, known := names[f.Name]
		if !known {
			name := strings.Clone(f.Name)
			label = LabelName(name)
			if reserved, _ := LabelOfField(name); IsReserved(reserved) {
				label = name
			}
			names[name] = label
		}
		if label == f.Name {
			kept = append(kept, f)
		} else {
			p.found = append(p.found, f)
		}
	}
	r.Fields = kept
	slices.SortFunc(p.found, byName)
	for _, f := range p.found {
		f.Name = names[f.Name]
		if p.find(r, f.Name) < 0 {
			r.Fields = append(r.Fields, f)
		}
	}
}

func byName(a, b line.Field) int { return strings.Compare(a.Name, b.Name) }

func (p *Pipeline) label(r *line.Record, label string) string {
	if at := p.find(r, FieldOfLabel(label)); at >= 0 {
		return r.Fields[at].Value
	}
	return ""
}

// setLabel removes the label if the value is empty.
func (p *Pipeline) setLabel(r *line.Record, label, value string) {
	name := FieldOfLabel(label)
	p.unset(r, name)
	if value != "" {
		r.Fields = append(r.Fields, line.Field{Name: name, Value: value})
		p.noteSet(label)
	}
}

// failLine marks a line with an error, unless it has one.
func (p *Pipeline) failLine(r *line.Record, kind, details string) {
	if p.label(r, ErrorLabel) == "" {
		p.setLabel(r, ErrorLabel, kind)
		p.setLabel(r, ErrorDetailsLabel, details)
	}
}

// labelStage is embedded in the stages that follow AsLabels, which reads their stored fields for them.
type labelStage struct{ keepsLines }

func (labelStage) Reads() Fields { return Fields{} }
func (labelStage) Makes() Fields { return Fields{All: true} }

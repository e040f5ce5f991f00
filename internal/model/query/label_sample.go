package query

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func init() {
	registerLineStage(func() LineStage { return new(Sample) })
	registerLineStage(func() LineStage { return new(Series) })
}

// The fields that Sample and Series make.
const SampleField, SeriesField = scratchMark + "sample", scratchMark + "series"

// Sample gives a line the number that one of its labels stands for, if it has that label. With no Label, it is the message's length.
type Sample struct {
	labelStage
	Label string
	Unit  Unit
}

func (*Sample) kind() string     { return "sample" }
func (s *Sample) String() string { return s.kind() }
func (s *Sample) walk(c *codec) {
	pb.String(c.Codec, 2, &s.Label)
	pb.Uint(c.Codec, 3, &s.Unit)
}

func (s *Sample) Reads() Fields {
	if s.Label == "" {
		return Fields{Names: []string{MessageField}}
	}
	return Fields{}
}

func (s *Sample) start(p *Pipeline) func(*line.Record) bool {
	return func(r *line.Record) bool {
		if s.Label == "" {
			p.setLabel(r, SampleField, strconv.Itoa(len(r.Message)))
		} else if text := p.label(r, s.Label); text != "" {
			number, err := s.Unit.Read(text)
			if err != nil || math.IsNaN(number) || math.IsInf(number, 0) {
				number = 0
				p.failLine(r, "SampleExtractionErr", s.Label+" is not a finite number")
			}
			p.setLabel(r, SampleField, SpellNumber(number))
		}
		return true
	}
}

// Series puts some of a line's labels in one field, to go by: the listed ones or, with Without, all the others. A line with an error gets only that.
type Series struct {
	labelStage
	Labels  []string
	Without bool
	// ReadsAll says that any stored field may be among the labels.
	ReadsAll bool
	// Named, unless it is empty, has the only labels that may be among them although ingest alone has read them.
	Named []string
}

func (*Series) kind() string     { return "series" }
func (s *Series) String() string { return s.kind() }
func (s *Series) Reads() Fields  { return Fields{All: s.ReadsAll} }
func (s *Series) walk(c *codec) {
	pb.Strings(c.Codec, 2, &s.Labels)
	pb.Bool(c.Codec, 3, &s.Without)
	pb.Bool(c.Codec, 4, &s.ReadsAll)
	pb.Strings(c.Codec, 5, &s.Named)
}

func (s *Series) start(p *Pipeline) func(*line.Record) bool {
	var key []byte
	return func(r *line.Record) bool {
		key = key[:0]
		p.meter.Spend(len(r.Fields) * (1 + len(s.Labels)))
		if failure := p.label(r, ErrorLabel); failure != "" {
			key = AppendLabel(key, ErrorLabel, failure)
		} else {
			p.found = p.found[:0]
			for _, f := range r.Fields {
				if label, ok := LabelOfField(f.Name); ok && s.has(p, label) {
					p.found = append(p.found, line.Field{Name: label, Value: f.Value})
				}
			}
			slices.SortFunc(p.found, byName)
			for _, f := range p.found {
				key = AppendLabel(key, f.Name, f.Value)
			}
		}
		p.setLabel(r, SeriesField, string(key))
		return true
	}
}

func (s *Series) has(p *Pipeline, label string) bool {
	return slices.Contains(s.Labels, label) != s.Without && (len(s.Named) == 0 || p.origins.allSet || !p.isOnlyRead(label) || p.isAmong(s.Named, label))
}

// AppendLabel adds a label to the key of a series, as NAME=LENGTH:VALUE.
func AppendLabel(key []byte, name, value string) []byte {
	key = append(append(key, name...), '=')
	key = strconv.AppendInt(key, int64(len(value)), 10)
	return append(append(key, ':'), value...)
}

// SplitSeries returns the labels in the key of a series.
func SplitSeries(key string) map[string]string {
	labels := map[string]string{}
	for key != "" {
		name, rest, _ := strings.Cut(key, "=")
		digits, rest, _ := strings.Cut(rest, ":")
		length, _ := strconv.ParseUint(digits, 10, 31)
		end := min(int(length), len(rest))
		labels[name], key = rest[:end], rest[end:]
	}
	return labels
}

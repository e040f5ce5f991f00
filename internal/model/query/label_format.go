package query

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query/format"
)

func init() {
	registerLineStage(func() LineStage { return new(Format) })
	registerLineStage(func() LineStage { return new(Decolorize) })
}

// Format rewrites labels, or the message. Every template sees the labels as they were before the stage.
type Format struct {
	labelStage
	Rewrites []Rewrite
}

// Rewrite moves the label From to Label. With no From it fills in a template, which with no Label becomes the message.
type Rewrite struct{ Label, From, Template string }

func (*Format) kind() string     { return "format" }
func (s *Format) String() string { return s.kind() }
func (*Format) Reads() Fields    { return Fields{Names: []string{MessageField}} }
func (s *Format) walk(c *codec) {
	pb.List(c.Codec, 2, &s.Rewrites, func(_ *pb.Codec, w *Rewrite) {
		pb.String(c.Codec, 1, &w.Label)
		pb.String(c.Codec, 2, &w.From)
		pb.String(c.Codec, 3, &w.Template)
		if _, err := format.Parse(w.Template); err != nil {
			c.refuse("%w", err)
		}
	})
	if len(s.Rewrites) > MaxNames {
		c.refuse("label_format may set %d labels", MaxNames)
	}
}

func (s *Format) start(p *Pipeline) func(*line.Record) bool {
	templates := make([]*format.Template, len(s.Rewrites))
	for i, w := range s.Rewrites {
		templates[i], _ = format.Parse(w.Template) // walk has checked it.
	}
	labels := map[string]string{}
	return func(r *line.Record) bool {
		for _, t := range templates {
			for _, label := range t.Labels {
				labels[label] = p.label(r, label)
			}
		}
		for i, w := range s.Rewrites {
			if w.From != "" {
				if value, had := p.unset(r, FieldOfLabel(w.From)); had {
					p.setLabel(r, w.Label, value)
				}
				continue
			}
			text, work, err := templates[i].Run(r.Message, labels)
			p.meter.Spend(work)
			switch {
			case err != nil:
				p.failLine(r, "TemplateFormatErr", err.Error())
			case w.Label == "":
				r.Message = text
			case p.fits(w.Label, text):
				p.setLabel(r, w.Label, text)
			default:
				p.failLine(r, "TemplateFormatErr", format.ErrTooLong.Error())
			}
		}
		return true
	}
}

// Decolorize takes the colour codes out of the message.
type Decolorize struct{ labelParser }

func (*Decolorize) kind() string     { return "decolorize" }
func (s *Decolorize) String() string { return s.kind() }
func (*Decolorize) walk(*codec)      {}

func (*Decolorize) start(p *Pipeline) func(*line.Record) bool {
	return p.reading(MessageField, func(r *line.Record, text string) { r.Message = Shown(text) })
}

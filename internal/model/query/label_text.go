package query

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// AsPushed replaces a line's message with the text that was pushed, where that is known. It is a plan's first stage.
type AsPushed struct {
	keepsLines
	// ReadsAll says that a later stage reads the text, which may need any stored field.
	ReadsAll bool
}

func init() { registerLineStage(func() LineStage { return new(AsPushed) }) }

func (*AsPushed) kind() string     { return "pushed" }
func (s *AsPushed) walk(c *codec)  { pb.Bool(c.Codec, 2, &s.ReadsAll) }
func (s *AsPushed) Reads() Fields  { return Fields{All: s.ReadsAll} }
func (*AsPushed) Makes() Fields    { return Fields{} }
func (s *AsPushed) String() string { return s.kind() }

func (*AsPushed) start(p *Pipeline) func(*line.Record) bool {
	var text []byte
	return func(r *line.Record) bool {
		p.knowsText = false
		if pushed.HasHidden(r.Fields) {
			r.Message, p.knowsText = pushed.Text(r, &text)
			p.takePushedLabels(r)
		}
		p.storedMessage = r.Message
		p.meter.Spend(len(r.Message))
		return true
	}
}

package query

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Logfmt makes a field of each key=value pair in a text, and passes over any other words.
type Logfmt struct {
	Unpacking
}

func init() { registerLineStage(func() LineStage { return new(Logfmt) }) }

func (*Logfmt) kind() string { return "logfmt" }

func (s *Logfmt) String() string { return "logfmt" + spellSource(s.From) }

func (s *Logfmt) start(p *Pipeline) func(*line.Record) bool {
	return p.reading(s.From, func(r *line.Record, text string) {
		text, p.found = Shown(text), p.found[:0]
		for text != "" && len(p.found) < maxStageFields {
			var run unpack.Run
			p.found, run = unpack.AppendPairs(p.found, text, maxStageFields, &p.arena)
			space := strings.IndexAny(run.Rest, " \t\n\r")
			if space < 0 {
				break
			}
			text = run.Rest[space+1:]
		}
		p.addUnpacked(r, s.keepsSentLevel)
	})
}

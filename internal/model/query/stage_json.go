package query

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// JSON makes fields of the members of the object that starts at a text's first brace, if that object is sound.
type JSON struct {
	Unpacking
}

func init() { registerLineStage(func() LineStage { return new(JSON) }) }

func (*JSON) kind() string { return "json" }

func (s *JSON) String() string { return "json" + spellSource(s.From) }

func (s *JSON) start(p *Pipeline) func(*line.Record) bool {
	return p.reading(s.From, func(r *line.Record, text string) {
		text = Shown(text)
		start := strings.IndexByte(text, '{')
		if start < 0 {
			return
		}
		j := scan.NewJSON(text[start:], &p.arena)
		object := unpack.Object{Fields: p.found[:0], Arena: &p.arena, NameBytes: maxAddedBytes}
		object.Read(&j)
		p.found = object.Fields
		if _, sound := j.Rest(); sound {
			p.addUnpacked(r, s.keepsSentLevel)
		} else {
			p.leftOut = p.leftOut || strings.Contains(text[start:], `":`)
		}
	})
}

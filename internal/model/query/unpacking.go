package query

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Unpacking is what the stages json and logfmt share.
type Unpacking struct {
	keepsLines
	// From is the field that has the text, or MessageField.
	From string
	// keepsSentLevel is set by KeepSentLevels.
	keepsSentLevel bool
}

type unpackingStage interface{ unpacking() *Unpacking }

func (u *Unpacking) unpacking() *Unpacking { return u }

func (u *Unpacking) walk(c *codec) {
	pb.String(c.Codec, 2, &u.From)
	pb.Bool(c.Codec, 3, &u.keepsSentLevel)
}

// Reads includes the level if level_original depends on whether the line has a level of its own.
func (u *Unpacking) Reads() Fields {
	if u.keepsSentLevel {
		return Fields{Names: []string{u.From, unpack.LevelField}}
	}
	return Fields{Names: []string{u.From}}
}

// Makes is every field.
func (*Unpacking) Makes() Fields { return Fields{All: true} }

// KeepSentLevels has each json and logfmt stage, those of subqueries too, make level_original when it gives a line a level
// under its usual word, as ingest does. It changes the plan, so it comes before any use.
//
// A parsed plan lacks this, since stored rules and deletes must keep their meaning. A node that does not
// support cluster version 6 cannot decode a plan that has it, so no answer mixes the two meanings.
func (p *Plan) KeepSentLevels() {
	for _, s := range p.Stages {
		if u, ok := s.(unpackingStage); ok {
			u.unpacking().keepsSentLevel = true
		}
	}
	p.MapLeaves(func(leaf *Node) *Node {
		if leaf.Subquery != nil {
			leaf.Subquery.KeepSentLevels()
		}
		return leaf
	})
}

// KeepsSentLevels reports whether KeepSentLevels has changed one of the plan's own stages.
func (p *Plan) KeepsSentLevels() bool {
	return slices.ContainsFunc(p.Stages, func(s LineStage) bool {
		u, ok := s.(unpackingStage)
		return ok && u.unpacking().keepsSentLevel
	})
}

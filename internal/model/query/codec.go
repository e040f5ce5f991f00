package query

import (
	"errors"
	"fmt"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// Encoded is the part of a Plan that nodes run: all but its Table and its Limit. A plan has only one encoding, so
// that serves as its key in a cache. It is a byte for the version, and then protobuf:
//
//	plan   1 filter: node   2 stages: stage …   3 aggregate   5 ranking
//	stage  1 kind, as text; from 2 on, what the stage's walk lists
//	node   1 op   2 children: node …   3 field   4 value   5 flags   6 relation   7 pieces: {1 text, 2 wildcard} …
//
// A node that passed over a part that it does not know would give a wrong answer. So Decode refuses any bytes
// that Encode would not write, and a new stage or field needs no new version. A new meaning for the same bytes does.
//
// The empty Encoded stands for every line.
type Encoded string

const planVersion = 1

// The limits on an encoded plan. Each is above what our own language can give, but for a long name before a long group.
const (
	MaxPlanBytes = 512 << 10
	maxNodes     = 64 << 10
	maxNodeDepth = 512
)

// Encode returns an error if the plan is past a limit.
func (p *Plan) Encode() (Encoded, error) {
	encoded, c := p.encode()
	if len(encoded) > MaxPlanBytes {
		c.refuse("the query is too large: with each term's field written out, it may take %d bytes", MaxPlanBytes)
	}
	if c.err != nil {
		return "", c.err
	}
	return Encoded(encoded), nil
}

// Key returns a string that two leaves share only if they match the same values. It is empty if the leaf cannot be encoded.
func (n *Node) Key() string {
	encoded, _ := (&Plan{Filter: n}).Encode()
	if n.coloured && encoded != "" {
		return string(encoded) + "\x1b"
	}
	return string(encoded)
}

func (p *Plan) encode() ([]byte, *codec) {
	c := &codec{plan: p}
	return pb.Append(append(make([]byte, 0, 128), planVersion), c), c
}

// ErrMalformed reports bytes that are no plan, or one that this release cannot run.
var ErrMalformed = errors.New("the query's plan cannot be read")

// Decode returns the plan.
func (e Encoded) Decode() (*Plan, error) {
	switch {
	case e == "":
		return &Plan{Filter: Everything()}, nil
	case e[0] != planVersion:
		return nil, fmt.Errorf("%w: it has version %d, and this release reads %d", ErrMalformed, e[0], planVersion)
	case len(e) > MaxPlanBytes:
		return nil, ErrMalformed
	}
	c := &codec{plan: new(Plan)}
	if err := pb.Decode([]byte(e[1:]), c); err != nil || c.err != nil {
		return nil, errors.Join(ErrMalformed, c.err)
	}
	if again, _ := c.plan.encode(); string(again) != string(e) {
		return nil, ErrMalformed
	}
	return c.plan, nil
}

// codec writes or reads one plan, and holds it to the same limits either way.
type codec struct {
	*pb.Codec
	plan *Plan
	err  error

	depth, nodes, leaves, sortKeys int
	// budget is charged for the expressions that are decoded. steps and parseCost add up those that are encoded, literals too.
	budget           Budget
	steps, parseCost int
	// hiddenBudget is for the copies of expressions that test hidden labels, which few lines have.
	hiddenBudget Budget
}

func (c *codec) refuse(format string, args ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, args...)
	}
	if c.Decoding() {
		c.Fail()
	}
}

// Walk lists the plan's fields.
func (c *codec) Walk(inner *pb.Codec) {
	c.Codec = inner
	p, stages := c.plan, 0
	c.node(1, &p.Filter)
	pb.List(inner, 2, &p.Stages, func(_ *pb.Codec, s *LineStage) {
		c.stage(s)
		if _, added := (*s).(*Cluster); !added {
			stages++
		}
		if stages > MaxStages || len(p.Stages) > 2*MaxStages+1 {
			c.refuse("a query may have %d stages", MaxStages)
		}
	})
	if c.Decoding() || p.Aggregate != nil {
		pb.Nested(inner, 3, func() {
			if c.Decoding() {
				p.Aggregate = new(Stats)
			}
			p.Aggregate.walk(c)
		})
	}
	if c.Decoding() || p.Ranking != nil {
		pb.Nested(inner, 5, func() {
			if c.Decoding() {
				p.Ranking = new(Ranking)
			}
			p.Ranking.walk(c)
		})
	}
}

func (c *codec) stage(s *LineStage) {
	var kind string
	if !c.Decoding() {
		kind = (*s).kind()
	}
	pb.String(c.Codec, 1, &kind)
	if c.Decoding() {
		if lineStages[kind] == nil {
			c.refuse("this release has no stage %.40q", kind)
			return
		}
		*s = lineStages[kind]()
	}
	(*s).walk(c)
}

// node is a field that must be there. Once decoded, it is nil only if the decoding has failed.
func (c *codec) node(num pb.Number, n **Node) {
	pb.Nested(c.Codec, num, func() { c.nodeFields(n) })
	if *n == nil {
		c.Fail()
	}
}

func (c *codec) nodeFields(n **Node) {
	c.depth++
	c.nodes++
	defer func() { c.depth-- }()
	if c.depth > maxNodeDepth || c.nodes > maxNodes {
		c.refuse("the query is too large: its plan may have %d nodes, nested %d deep", maxNodes, maxNodeDepth)
		return
	}
	var w wireNode
	if !c.Decoding() {
		w = wireNodeOf(*n)
		c.measure(*n)
	}
	pb.Uint(c.Codec, 1, &w.op)
	pb.List(c.Codec, 2, &w.children, func(_ *pb.Codec, child **Node) { c.nodeFields(child) })
	pb.String(c.Codec, 3, &w.field)
	pb.String(c.Codec, 4, &w.value)
	pb.Uint(c.Codec, 5, &w.flags)
	pb.String(c.Codec, 6, &w.relation)
	pb.List(c.Codec, 7, &w.pieces, func(_ *pb.Codec, p *Piece) {
		pb.String(c.Codec, 1, &p.Text)
		pb.Uint(c.Codec, 2, &p.Wildcard)
	})
	if !c.Decoding() {
		return
	}
	budget := &c.budget
	if _, isHidden := pushed.LabelIn(w.field); isHidden {
		budget = &c.hiddenBudget
	}
	built, err := w.build(budget)
	if err != nil {
		c.refuse("%w", err)
	} else if w.flags&flagVerbatim != 0 {
		built = built.Verbatim()
	}
	*n = built
}

func (c *codec) measure(n *Node) {
	if n.IsLeaf() {
		c.leaves++
	}
	if n.Subquery != nil {
		c.refuse("a subquery must run before its plan is sent")
	}
	if n.Op == Regexp {
		c.steps, c.parseCost = c.steps+n.expression.cost, c.parseCost+n.expression.parseCost
	}
}

package query

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// ClusterField is the name by which a query addresses the cluster that holds a line. No field of the line, stored or made, can take its place.
const ClusterField = "shardlight_cluster"

// Cluster gives a line the ClusterField, in place of any that it has. No query spells it: InCluster adds it.
type Cluster struct {
	keepsLines
	Name string
}

func init() { registerLineStage(func() LineStage { return new(Cluster) }) }

func (*Cluster) kind() string    { return "cluster" }
func (s *Cluster) walk(c *codec) { pb.String(c.Codec, 2, &s.Name) }

func (*Cluster) Reads() Fields    { return Fields{} }
func (*Cluster) Makes() Fields    { return Fields{Names: []string{ClusterField}} }
func (s *Cluster) String() string { return "cluster " + Quote(s.Name) }

func (s *Cluster) start(p *Pipeline) func(*line.Record) bool {
	return func(r *line.Record) bool {
		p.room += len(ClusterField) + len(s.Name) // It must fit, whatever other stages have added.
		p.set(r, ClusterField, s.Name)
		return true
	}
}

// InCluster returns what the nodes of the named cluster are to run. Each test of the ClusterField is decided here, so it costs them nothing.
// A Cluster stage comes before whatever else takes that field, and with counted, at the end. A second InCluster changes nothing.
func (p *Plan) InCluster(name string, counted bool) *Plan {
	own := line.Record{Fields: []line.Field{{Name: ClusterField, Value: name}}}
	bound := p.MapLeaves(func(leaf *Node) *Node {
		switch {
		case leaf.Field != ClusterField:
			return leaf
		case leaf.Match(&own):
			return Everything()
		}
		return Negate(Everything())
	})
	stages, named := bound.Stages, false
	bound.Stages, bound.Ranking = nil, p.Ranking
	nameIf := func(needed bool) {
		if needed && !named {
			bound.Stages, named = append(bound.Stages, &Cluster{Name: name}), true
		}
	}
	for _, s := range stages {
		nameIf(slices.Contains(s.Reads().Names, ClusterField) || slices.Contains(s.Makes().Except, ClusterField))
		_, names := s.(*Cluster)
		bound.Stages, named = append(bound.Stages, s), names || named && !s.Makes().Cover(ClusterField)
	}
	nameIf(counted || p.Aggregate != nil && slices.Contains(p.Aggregate.Reads().Names, ClusterField))
	return bound
}

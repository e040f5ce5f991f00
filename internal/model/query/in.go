package query

import (
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/unpack"
)

// An In leaf starts with a subquery. The gateway runs that first, and puts in the leaf's place one that has its values.
// Those travel as hashes of 128 bits, so that their length does not matter.

const (
	// MaxSubqueries bounds those of one query, nested or not, and MaxMembers the values of each. They then fit in a plan.
	MaxSubqueries, MaxMembers = 3, 10_000

	memberBytes = 16
	// Up to maxSpelledMembers values, of up to maxSpelledBytes, are also spelled out, so that an index can find them.
	maxSpelledMembers, maxSpelledBytes = 32, 128
)

// NewSubquery returns the leaf for a field whose value is one that a plan gives. The plan has an OnlyField.
// The leaf matches no line, and cannot be encoded.
func NewSubquery(field string, sub *Plan) *Node { return &Node{Op: In, Field: field, Subquery: sub} }

// Members returns the different values that a subquery's results stand for: an array stands for its elements. It fails past MaxMembers.
func Members(results []string) (values []string, ok bool) {
	set := map[string]bool{}
	overflows := func(value string) bool {
		set[value] = true
		return len(set) > MaxMembers
	}
	tooMany := slices.ContainsFunc(results, func(result string) bool {
		if isArray(result) {
			return anyElement(result, "", overflows)
		}
		return overflows(result)
	})
	return slices.Sorted(maps.Keys(set)), !tooMany
}

// NewIn returns the node for a field that has one of some values, whole and exactly, or as an element. A level is in any letter case.
func NewIn(field string, values []string) *Node {
	n := &Node{Op: In, Field: field}
	members := make([]string, len(values))
	for i, value := range values {
		hash := n.hashOf(value)
		members[i] = string(hash[:])
	}
	slices.Sort(members)
	n.members = strings.Join(slices.Compact(members), "")
	isUnfit := func(value string) bool { return len(value) > maxSpelledBytes || isArray(value) }
	if len(values) == 0 || len(values) > maxSpelledMembers || field == unpack.LevelField || slices.ContainsFunc(values, isUnfit) {
		return n
	}
	var spelled []*Node
	for _, value := range values {
		spelled = append(spelled, NewExact(field, value))
	}
	return AllOf(AnyOf(spelled...), n)
}

func (n *Node) hashOf(value string) [memberBytes]byte {
	if n.Field == unpack.LevelField {
		value = strings.ToLower(value)
	}
	return xxh3.HashString128(value).Bytes()
}

func (n *Node) hasMember(value string) bool {
	hash := n.hashOf(value)
	_, found := sort.Find(len(n.members)/memberBytes, func(i int) int {
		return strings.Compare(asString(hash[:]), n.members[i*memberBytes:][:memberBytes])
	})
	return found
}

// OnlyField returns the name in the plan's last stage if that is a Keep of one field or column, and otherwise "".
func (p *Plan) OnlyField() string {
	kept := p.KeptFields()
	if p.Aggregate != nil {
		kept = nil
		if len(p.Table) > 0 {
			if s, ok := p.Table[len(p.Table)-1].(*Keep); ok {
				kept = s.Names
			}
		}
	}
	if len(kept) != 1 || kept[0] == TimeField {
		return ""
	}
	return kept[0]
}

// Subqueries lists the leaves that have one, but not those inside them.
func (p *Plan) Subqueries() (leaves []*Node) {
	p.MapLeaves(func(leaf *Node) *Node {
		if leaf.Subquery != nil {
			leaves = append(leaves, leaf)
		}
		return leaf
	})
	return leaves
}

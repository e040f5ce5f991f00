package query

import (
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

// Members gathers the different values that a subquery's results stand for. It keeps only their hashes, and a few short ones.
type Members struct {
	leaf   Node
	hashes map[[memberBytes]byte]bool
	// spelled has every value, unless one is unfit or there are too many.
	spelled []string
}

// NewMembers returns the empty set of a field's values.
func NewMembers(field string) *Members {
	return &Members{leaf: Node{Op: In, Field: field}, hashes: map[[memberBytes]byte]bool{}}
}

// Add takes a result. An array stands for its elements. It reports false past MaxMembers.
func (m *Members) Add(result string) bool {
	if isArray(result) {
		return !anyElement(result, "", m.overflows)
	}
	return !m.overflows(result)
}

func (m *Members) overflows(value string) bool {
	hash := m.leaf.hashOf(value)
	if !m.hashes[hash] && len(m.spelled) < maxSpelledMembers && len(value) <= maxSpelledBytes && !isArray(value) {
		m.spelled = append(m.spelled, strings.Clone(value))
	}
	m.hashes[hash] = true
	return len(m.hashes) > MaxMembers
}

// In returns the node for a field that has one of the values, whole and exactly, or as an element. A level is in any letter case.
func (m *Members) In() *Node {
	var members []string
	for hash := range m.hashes {
		members = append(members, string(hash[:]))
	}
	slices.Sort(members)
	n := &Node{Op: In, Field: m.leaf.Field, members: strings.Join(members, "")}
	if len(members) == 0 || len(m.spelled) < len(members) || n.Field == unpack.LevelField {
		return n
	}
	var spelled []*Node
	for _, value := range slices.Sorted(slices.Values(m.spelled)) {
		spelled = append(spelled, NewExact(n.Field, value))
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

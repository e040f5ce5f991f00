package query

import (
	"slices"
	"strings"
)

// NewIn returns the In leaf of values that are known. Unlike Members, it takes any number of them, and each as it is.
func NewIn(field string, values []string) *Node {
	n := &Node{Op: In, Field: field}
	hashes := make([]string, len(values))
	for i, value := range values {
		hash := n.hashOf(value)
		hashes[i] = string(hash[:])
	}
	return inOfUnsorted(field, hashes)
}

// UnionOfIn returns the leaf that matches what any of some In leaves does. They must all be of one field.
func UnionOfIn(leaves []*Node) *Node {
	var hashes []string
	for _, leaf := range leaves {
		for rest := leaf.members; rest != ""; rest = rest[memberBytes:] {
			hashes = append(hashes, rest[:memberBytes])
		}
	}
	return inOfUnsorted(leaves[0].Field, hashes)
}

func inOfUnsorted(field string, hashes []string) *Node {
	slices.Sort(hashes)
	return &Node{Op: In, Field: field, members: strings.Join(slices.Compact(hashes), "")}
}

// MemberCount returns how many values an In leaf has, and 0 for any other node.
func (n *Node) MemberCount() int { return len(n.members) / memberBytes }

// MemberHashes returns an In leaf's values in the form that InOfHashes takes. The records of deletes store it.
func (n *Node) MemberHashes() string { return n.members }

// InOfHashes is the inverse of MemberHashes.
func InOfHashes(field, hashes string) (_ *Node, ok bool) {
	return &Node{Op: In, Field: field, members: hashes}, field != "" && len(hashes)%memberBytes == 0
}

// SplitMembers returns In leaves that each fit in a plan, and between them have the values of this one.
func (n *Node) SplitMembers() (leaves []*Node) {
	const most = MaxSubqueries * MaxMembers * memberBytes
	for rest := n.members; rest != ""; rest = rest[min(most, len(rest)):] {
		leaves = append(leaves, &Node{Op: In, Field: n.Field, members: rest[:min(most, len(rest))]})
	}
	return leaves
}

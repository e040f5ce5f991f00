package query

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// Match reports whether the node selects r.
func (n *Node) Match(r *line.Record) bool { return n.match(r, nil) }

// MatchLine is Match with its work counted, so that it can be paused.
func (n *Node) MatchLine(r *line.Record, meter *Meter) bool { return n.match(r, meter) }

func (n *Node) match(r *line.Record, meter *Meter) bool {
	switch n.Op {
	case All:
		return true
	case And:
		for _, c := range n.Children {
			if !c.match(r, meter) {
				return false
			}
		}
		return true
	case Or:
		for _, c := range n.Children {
			if c.match(r, meter) {
				return true
			}
		}
		return false
	case Not:
		return !n.Children[0].match(r, meter)
	case OrInName:
		leaf := n.Children[0]
		inName := func(name string) bool { return !pushed.IsHidden(name) && leaf.MatchMetered(name, meter) }
		return leaf.match(r, meter) || slices.ContainsFunc(r.Fields, func(f line.Field) bool { return inName(f.Name) }) || pushed.HasNullKey(r, inName)
	case InText:
		return n.matchInText(r, meter)
	case OfPattern:
		meter.Spend(1 + len(r.Message))
		return n.matchOfPattern(r)
	}
	if n.Field == MessageField {
		return n.MatchMetered(r.Message, meter)
	}
	for i := range r.Fields {
		if n.MatchField(r.Fields[i].Name, r.Fields[i].Value, meter) {
			return true
		}
	}
	return n.Field == "" && n.MatchMetered(r.Message, meter)
}

// namesField reports whether a leaf tests one field other than the message.
func (n *Node) namesField() bool { return IsFilterField(n.Field) }

// Reaches reports whether a leaf can match a value that is stored under this
// name. errors.code reaches "errors", whose value may be an array of objects.
func (n *Node) Reaches(stored string) bool {
	if n.Field == "" {
		return !pushed.IsHidden(stored)
	}
	path, ok := strings.CutPrefix(n.Field, stored)
	return ok && (path == "" || path[0] == '.' && stored != MessageField)
}

// MatchField reports whether a leaf matches the value v that is stored under
// this name. meter may be nil.
func (n *Node) MatchField(stored, v string, meter *Meter) bool {
	if n.Field == "" && !pushed.IsHidden(stored) || n.Field == stored {
		return n.MatchMetered(v, meter)
	}
	if n.verbatim || !n.Reaches(stored) {
		return false
	}
	meter.Spend(1 + len(v))
	return looksLikeArray(v) && n.mayHaveMember(v) && n.mayMatchElement(v) && n.matchElements(v, n.Field[len(stored):], meter) && isArray(v)
}

// MatchValue reports whether a leaf matches one value of its own field, or any
// of the value's elements. It keeps no reference to v.
func (n *Node) MatchValue(v string) bool { return n.MatchMetered(v, nil) }

// MatchMetered is MatchValue with its work counted, so that it can be paused.
func (n *Node) MatchMetered(v string, meter *Meter) bool {
	meter.Spend(1 + len(v))
	if n.verbatim {
		return n.matchVerbatim(v, meter)
	}
	if n.Op == In {
		return n.hasMember(v) || isArray(v) && n.matchElements(v, "", meter)
	}
	if n.Op == Present || n.Op == OfPattern || !looksLikeArray(v) {
		return n.matchOne(v, meter)
	}
	return n.matchBracketed(v, meter)
}

// matchOne tests a value that is not taken apart any further.
func (n *Node) matchOne(v string, meter *Meter) bool {
	if n.Op == Compare {
		return n.compare(v)
	}
	if n.Kind != Untyped {
		if equal, sameKind := n.equals(v); sameKind {
			return equal
		}
	}
	switch n.Op {
	case Text, Prefix, Suffix, Substring:
		return n.matchText(v, meter)
	case Pattern:
		return n.matchPattern(v, meter)
	case Exact:
		return v == n.Value || (!n.ascii || !IsASCII(v)) && canonicallyEqual(v, n.Value)
	case Regexp:
		return n.expression.match(v, meter)
	case OfPattern:
		return n.matchOfPattern(&line.Record{Message: v})
	case In:
		return n.hasMember(v)
	case Present:
		return true
	}
	panic("query: MatchValue on a node that is not a leaf")
}

// NewExact returns the leaf for a field's whole value.
func NewExact(field, value string) *Node {
	n := &Node{Op: Exact, Field: field, Value: value, ascii: IsASCII(value)}
	// After ESC and "[", a decomposed letter ends an escape where a composed one does not.
	if !strings.ContainsRune(value, escape) {
		n.require(Fold(value), true, true)
	}
	return n
}

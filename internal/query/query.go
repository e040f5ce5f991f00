// Package query is the search language: its parser, its notion of a word, and
// the matchers that define which lines a query selects.
//
// Query.Match is the definition. An index may skip a line only if Match would
// reject it, and each leaf states what any matching value must contain
// (Node.Terms and Node.Needles) so that an index need not know the syntax.
//
// A parsed query is immutable and safe for concurrent use.
package query

import (
	"regexp"

	"github.com/shardlight/shardlight/internal/line"
)

// MessageField is the name by which a query addresses a line's message.
const MessageField = "message"

// Op is the kind of a Node.
type Op uint8

// The operators. Those from Text onwards are leaves, which test one value.
const (
	All Op = iota // *
	And
	Or
	Not       // has exactly one child
	Text      // timeout, "connection reset": between word boundaries
	Prefix    // time*: starts at a word boundary
	Suffix    // *out: ends at a word boundary
	Substring // *out*
	Exact     // host:=web-17
	Regexp    // /5\d\d ms/
	Compare   // status:>=500
	Present   // trace_id:*
)

// Query is a parsed query.
type Query struct {
	Source string // as it was typed
	Root   *Node
}

// Node is an operator over its Children, or a leaf.
type Node struct {
	Op       Op
	Children []*Node

	// Field is the field that a leaf tests, or MessageField. If it is empty the
	// leaf tests the message and every field's value, and any one may match.
	Field string
	// Value is the leaf's operand without quotes, stars or slashes.
	Value string
	// Needles are folded strings. Fold(v) contains every one of them, for any
	// value v that the leaf matches. There may be none.
	Needles []string
	// Terms are the words of the Needles, in order.
	Terms []Term

	text     *textMatcher
	re       *regexp.Regexp
	cost     int    // of re, for each byte
	relation string // <, <=, > or >=
	bound    number
}

// Term is a folded word, or piece of one, that every matching value contains.
type Term struct {
	Word string
	// Starts and Ends report whether the value's word is known to start and to
	// end where Word does. With both, Words yields it for every matching value.
	Starts, Ends bool
	// Joined reports that this word directly follows the previous term's word
	// in the value, with exactly Gap (folded, perhaps empty) between them.
	Joined bool
	Gap    string
}

// Whole reports whether the term is a whole word of every matching value.
func (t Term) Whole() bool { return t.Starts && t.Ends }

// IsLeaf reports whether the node tests a value, with MatchValue.
func (n *Node) IsLeaf() bool { return n.Op >= Text }

// Match reports whether the query selects r.
func (q *Query) Match(r *line.Record) bool { return q.Root.Match(r) }

// Match reports whether the node selects r.
func (n *Node) Match(r *line.Record) bool {
	switch n.Op {
	case All:
		return true
	case And:
		for _, c := range n.Children {
			if !c.Match(r) {
				return false
			}
		}
		return true
	case Or:
		for _, c := range n.Children {
			if c.Match(r) {
				return true
			}
		}
		return false
	case Not:
		return !n.Children[0].Match(r)
	}
	switch n.Field {
	case MessageField:
		return n.MatchValue(r.Message)
	case "":
		for i := range r.Fields {
			if n.MatchValue(r.Fields[i].Value) {
				return true
			}
		}
		return n.MatchValue(r.Message)
	}
	v, ok := r.Field(n.Field)
	return ok && n.MatchValue(v)
}

// MatchValue reports whether a leaf matches one value that is present. It
// keeps no reference to v.
func (n *Node) MatchValue(v string) bool { return n.MatchMetered(v, nil) }

// MatchMetered is MatchValue with its work counted, so that it can be paused.
func (n *Node) MatchMetered(v string, meter *Meter) bool {
	meter.Spend(1 + len(v))
	switch n.Op {
	case Text, Prefix, Suffix, Substring:
		return n.text.match(v, meter)
	case Exact:
		return v == n.Value
	case Regexp:
		return (n.text == nil || n.text.match(v, meter)) && n.matchRegexp(v, meter)
	case Compare:
		return n.compare(v)
	case Present:
		return true
	}
	panic("query: MatchValue on a node that is not a leaf")
}

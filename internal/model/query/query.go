// Package query says what a query means: its Plan, its notion of a word, and the matchers that define which
// lines it selects. It knows no syntax. Package syntax builds plans from our own language, and another
// language can build them with the same constructors. A gateway sends the nodes a plan, and never text.
//
// Plan.Match is the definition. An index may skip a line only if Match would
// reject it, and each leaf states what any matching value must contain
// (Node.Terms, among its IndexWords) so that an index need not know the operators.
package query

// MessageField is the name by which a query addresses a line's message.
const MessageField = "message"

// Op is the kind of a Node.
type Op uint8

// The operators. Those from Text to OfPattern are leaves, which test one value. Their numbers are part of a plan's encoding.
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
	Pattern   // host:web-*-prod, and the field's part of host=web-17
	OfPattern // pattern("order <#> left <_>"): tests the message's template
	OrInName  // has one child, a leaf with no field, which it also looks for in the names of fields
	In        // trace_id:in(level:error | fields trace_id)
	InText    // has one child, a leaf with no field, which it looks for in the text that was pushed
)

// Node is an operator over its Children, or a leaf.
type Node struct {
	Op       Op
	Children []*Node

	// Field is the field that a leaf tests, or MessageField. If it is empty the
	// leaf tests the message and every field's value, and any one may match.
	Field string
	// Value is the leaf's operand without quotes, outer stars or slashes.
	Value string
	// Folded is the text that a Text, Prefix, Suffix or Substring leaf looks for.
	// Starts and Ends say whether it must start, and end, at the edge of a word.
	Folded       string
	Starts, Ends bool
	// Kind is the kind of the whole values that the leaf does not compare as text.
	Kind Kind

	// Terms each fit one of the IndexWords of any value that the leaf matches.
	// There may be none, and a leaf with a Kind has none.
	Terms []Term
	// TextTerms are the same, but for matches by a value or element of the leaf's Kind.
	TextTerms []Term
	// Phrases are the stretches of folded text that the TextTerms are cut from. Each is one Term, with its gaps.
	Phrases []Term
	// Needles are folded strings that every matching Plain value contains, once folded.
	Needles []string
	// Choices, if there are any, say more than Terms: all the terms of one of them fit any value that the leaf matches.
	Choices [][]Term

	// Subquery is that of an In leaf whose values are not yet known.
	Subquery *Plan

	// verbatim is set by Verbatim, and coloured by Coloured.
	verbatim, coloured bool

	members    string // of an In leaf: the hashes of its values, in order
	spelled    bool   // a value of the leaf's Kind must also be spelled as Value is, letter case aside
	ascii      bool   // Folded, an Exact leaf's Value, or a Pattern's folded text is ASCII
	hasEscaped bool   // Folded has a character that JSON escapes
	operand    operand
	relation   string // <, <=, > or >=
	pattern    *pattern
	expression *expression
	literal    *Literal // of a Regexp that was made from one
}

// IsLeaf reports whether the node tests a value, with MatchValue.
func (n *Node) IsLeaf() bool { return Text <= n.Op && n.Op <= OfPattern || n.Op == In }

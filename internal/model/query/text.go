package query

import (
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/base/find"
)

// NewText returns the leaf for text with no wildcard inside it. starts and ends
// say whether a match must start, and end, at the edge of a word.
func NewText(field, text string, starts, ends bool) *Node {
	n := &Node{Field: field, Value: text, Folded: Fold(text), Starts: starts, Ends: ends}
	switch {
	case starts && ends:
		n.Op = Text
		n.setOperand(parseTerm(text))
	case starts:
		n.Op = Prefix
		n.setOperand(parseOctets(text))
	case ends:
		n.Op = Suffix
	default:
		n.Op = Substring
	}
	n.ascii, n.hasEscaped = IsASCII(n.Folded), strings.ContainsFunc(n.Folded, isEscaped)
	n.require(n.Folded, starts, ends)
	return n
}

// setOperand lets the leaf compare whole values of the operand's kind, if it names a field.
func (n *Node) setOperand(o operand) {
	if n.namesField() {
		n.operand, n.Kind = o, o.kind
	}
}

func (n *Node) matchText(v string, meter *Meter) bool {
	switch {
	case n.Folded == "":
		// Every value has the empty substring, but "" asks for an empty value.
		return n.Op != Text || Fold(v) == ""
	case n.ascii && showsItsASCII(v):
		return n.find(v, 0, meter) >= 0
	case n.ascii || HasEscape(v):
		return n.findsFolded(v, meter)
	}
	// A match has a character beyond ASCII, so only the text around those is folded. The margin keeps its cut ends out of a match's sight.
	margin := len(n.Folded) + maxWrittenEscape
	for at := find.BareASCII(asBytes(v)); at < len(v); {
		from, end := max(at-margin, 0), at
		for at < len(v) && at-end <= 2*margin {
			// Scripts with spaces have short stretches of ASCII, which are not worth a call.
			end = min(at+32, len(v))
			at = end + find.BareASCII(asBytes(v[end:]))
		}
		if n.findsFolded(v[from:min(end+margin, len(v))], meter) {
			return true
		}
	}
	return false
}

func (n *Node) findsFolded(v string, meter *Meter) bool {
	return withFolded(v, meter, func(folded string) bool { return n.find(folded, 0, meter) >= 0 })
}

var foldBuffers = sync.Pool{New: func() any { return new([]byte) }}

// withFolded calls test with Fold(v), which test must not keep.
func withFolded(v string, meter *Meter, test func(folded string) bool) bool {
	buffer := foldBuffers.Get().(*[]byte)
	defer foldBuffers.Put(buffer)
	*buffer = appendFold((*buffer)[:0], v, meter)
	return test(asString(*buffer))
}

// accepts reports whether an occurrence at s[start:end] is a match.
func (n *Node) accepts(s string, start, end int) bool {
	return n.mayStart(s, start) && n.mayEnd(s, end)
}

func (n *Node) mayStart(s string, at int) bool {
	return isCharacterEdge(s, at) && (!n.Starts || isWordStart(s, at))
}

func (n *Node) mayEnd(s string, at int) bool {
	return isCharacterEdge(s, at) && (!n.Ends || isWordEdge(s, at))
}

// find returns the offset of the first match in s[from:], or -1. s is folded, or the leaf is ASCII and s showsItsASCII.
func (n *Node) find(s string, from int, meter *Meter) int {
	for at := from; ; at++ {
		// The rest of a long text is compared here, where the work is counted.
		head := n.Folded[:min(len(n.Folded), find.QuickNeedleBytes)]
		skipped := find.Index(asBytes(s[at:]), head)
		if skipped < 0 {
			return -1
		}
		meter.Spend(len(n.Folded))
		at += skipped
		if find.HasPrefix(asBytes(s[at+len(head):]), n.Folded[len(head):]) && n.accepts(s, at, at+len(n.Folded)) {
			return at
		}
	}
}

package query

import (
	"fmt"
	"regexp"
)

// Literal is text that is matched as it stands, with none of the folding and word rules of a Text leaf.
type Literal struct {
	Text    string
	AnyCase bool
	// StartsToken says that no letter, digit, "_" or "-" comes before it. So -5 is not in web-5.
	StartsToken bool
	// EndsWord says that it ends at the edge of an ASCII word.
	EndsWord bool
}

// MaxLiteralBytes bounds a Literal's text.
const MaxLiteralBytes = 1024

// NewLiteral returns a Regexp leaf for a literal. It is tried only on values that have the text, so it is charged to no Budget.
func NewLiteral(field string, l Literal) (*Node, error) {
	if len(l.Text) > MaxLiteralBytes {
		return nil, fmt.Errorf("literal text may be %d bytes long", MaxLiteralBytes)
	}
	expr := EscapeSlashes(regexp.QuoteMeta(l.Text))
	if l.AnyCase {
		expr = "(?i:" + expr + ")"
	}
	if l.StartsToken {
		expr = `(?:^|[^\pL\pM\pN_-])` + expr
	}
	if l.EndsWord {
		expr += `\b`
	}
	n, _, err := newRegexp(field, expr, MaxExpressionCost)
	if err != nil {
		return nil, err
	}
	n.literal = &l
	return n, nil
}

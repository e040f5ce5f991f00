package query

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestPatternTerms(t *testing.T) {
	for _, c := range []struct {
		query, message string
		want           bool
	}{
		{`pattern("order <#> left <_>")`, "order 88-4123  left \x1b[1mOslo\x1b[0m\n\tat somewhere", true},
		{`pattern("order <#> left <_>")`, "order none left Oslo", false},
		{`pattern("order <#> left <_>")`, "order 7 left New York", false},
		{`(message:pattern("order <#> <...>"))`, "order 7 left New York", true},
		{`pattern("order <#> <...>")`, "order 7", false},
		{`pattern("Order <#>")`, "order 7", false},
		{`-pattern("[<#>]")`, "[1, 2]", false},
		{`pattern("<#>")`, "[1]", false},
		{`pattern("")`, " ", true},
		// Any other form is text.
		{`pattern(x)`, "bad pattern(x) given", true},
		{`pattern("x").test`, `bad pattern("x").test`, true},
		{`"pattern(\"x\")"`, `bad pattern("x")`, true},
	} {
		q := MustParse(c.query)
		if got := q.Match(&line.Record{Message: c.message}); got != c.want || MustParse(q.Root.String()).Root.String() != q.Root.String() {
			t.Errorf("%s, spelled %s, on %q gives %v", c.query, q.Root, c.message, got)
		}
	}
}

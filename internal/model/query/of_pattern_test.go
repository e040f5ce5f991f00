package query_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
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
		q := syntax.MustParse(c.query)
		if got := q.Match(&line.Record{Message: c.message}); got != c.want || syntax.MustParse(q.Filter.String()).Filter.String() != q.Filter.String() {
			t.Errorf("%s, spelled %s, on %q gives %v", c.query, q.Filter, c.message, got)
		}
	}
}

package query

import "testing"

// The terms of /café/ are folded and cut at the accent, so they have a "cafe" that the stored array lacks.
func TestAnExpressionWithAnAccentFindsAnElement(t *testing.T) {
	for _, c := range []struct {
		field, expr, array string
		want               bool
	}{
		{"tags", `^café$`, `["tea","café"]`, true},
		{"", `(?i)^CAFÉ`, `["tea","café"]`, true},
		{"tags.name", `café`, `[{"name":"un café"}]`, true},
		{"tags.name", `Größe`, `[{"name":"Größe"}]`, true},
		{"tags", `"café"`, `["un \"café\""]`, true},
		{"tags", `^café$`, `["tea","cafe"]`, false},
		{"tags.name", `café`, `[{"name":"thé","other":"café"}]`, false},
	} {
		n, err := NewRegexp(c.field, c.expr, new(Budget))
		if err != nil {
			t.Fatal(err)
		}
		if got := n.MatchField("tags", c.array, nil); got != c.want {
			t.Errorf("%s matches %s: %v, want %v", n, c.array, got, c.want)
		}
	}
}

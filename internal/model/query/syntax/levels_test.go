package syntax

import "testing"

func TestALevelThatIngestRewritesGetsAHint(t *testing.T) {
	hint := func(source string) (meant string) {
		for _, h := range MustParse(source).levelHints(nil) {
			meant += h.Query
		}
		return meant
	}
	for _, c := range [][2]string{
		{`level:warning warning`, `level:warn warning`},
		{`NOT level=CRITICAL`, `NOT level=fatal`},
		{`level != "Warning"`, `level != "warn"`},
		{`"level":=err`, `"level":=error`},
		{`level:(err OR crit*)`, `level:(error OR fatal*)`},
		{`level:/(?i)warning|critical/`, `level:/(?i)warn|fatal/`},
		{`a | where level:warning`, `a | where level:warn`},
		{`level:W`, `level:warn`},
		{`level:50`, `(level:50 OR level_original:50)`},
		{`level!=3`, `(level!=3 level_original!=3)`},
		{`level:WARN`}, {`level:err*`}, {`level:/err\w/`}, {`level:(warn OR warning)`}, {`level:audit`}, {`severity:warning`}, {`warning`},
	} {
		if got := hint(c[0]); got != c[1] {
			t.Errorf("%s is offered as %q, want %q", c[0], got, c[1])
		}
	}
}

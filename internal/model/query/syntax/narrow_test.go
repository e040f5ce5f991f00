package syntax

import (
	"strings"
	"testing"
)

func TestNarrow(t *testing.T) {
	for source, want := range map[string]string{
		"": "k:=v", "*": "k:=v", "a b": "a b k:=v", "k:=v a": "k:=v a", "-k:=v": "-k:=v k:=v", `"a OR b"`: `"a OR b" k:=v`,
		"a OR b": "(a OR b) k:=v", `a"b OR x OR c"d`: `(a"b OR x OR c"d) k:=v`, "a:1 || b:2": "(a:1 || b:2) k:=v",
		"x OR f(y": "", // any spelling will do
	} {
		got, err := MustParse(source).Narrow("k:=v")
		if err != nil || want != "" && got != want {
			t.Errorf("%q became %q, %v", source, got, err)
		}
	}
	if _, err := MustParse(strings.Repeat("a", MaxLength)).Narrow("k:=v"); err == nil {
		t.Error("a query grew past its limit")
	}
}

func TestAFilterAfterStagesChangesNothingBeforeIt(t *testing.T) {
	const filter = `path:="v1/ users"`
	for source, want := range map[string]string{
		"a | json | stats count() by k | top 3":   `a | json | where ` + filter + ` | stats count() by k | top 3`,
		"a -b | json | where x -jar":              `a -b | json | where x -jar | where ` + filter,
		"/api | json":                             `"/api" | json | where ` + filter,
		"a | logfmt | where /api | stats count()": `"a" | logfmt | where "/api" | where ` + filter + ` | stats count()`,
		"a | json | where error: ":                `a | json | where error: | where ` + filter,
	} {
		if got, err := MustParse(source).Narrow(filter); got != want || err != nil {
			t.Errorf("%q became %q, %v", source, got, err)
		}
	}
	if got, err := MustParse("a | json").Narrow("x | stats count()"); err == nil {
		t.Errorf("a filter turned lines into a table: %q", got)
	}
}

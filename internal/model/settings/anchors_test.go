package settings

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileWithAliasesReadsAsItDoesWrittenOut(t *testing.T) {
	var names []string
	for i := range 60 {
		names = append(names, fmt.Sprint("d", i))
	}
	role := "{read: [" + strings.Repeat(strings.Join(names, ", ")+", ", 4) + "]}"
	roles := func(first, others string) string {
		text := "roles:\n  r: " + first
		for i := range 200 {
			text += fmt.Sprintf("\n  r%d: %s", i, others)
		}
		return text
	}
	for aliased, plain := range map[string]string{
		roles("&r "+role, "*r"):       roles(role, role),
		roles("&r "+role, "{<<: *r}"): roles(role, role),
		"datasets: {a: &a {retention: 2d, hot: 1d}, b: {<<: [{retention: 3d}, *a]}}":    "datasets: {a: {retention: 2d, hot: 1d}, b: {retention: 3d, hot: 1d}}",
		"datasets: {a: &a {retention: 2d}, b: &b {retention: 3d, <<: *a}, c: {<<: *b}}": "datasets: {a: {retention: 2d}, b: {retention: 3d}, c: {retention: 3d}}",
		"datasets: {a: {<<: &l [{retention: 2d}]}, b: {<<: *l}}":                        "datasets: {a: {retention: 2d}, b: {retention: 2d}}",
		"datasets: {a: {&k retention: 2d}, b: {*k : 3d}}":                               "datasets: {a: {retention: 2d}, b: {retention: 3d}}",
		"rules: [&m {mask: a, with: x}, {<<: *m, mask: b}, *m]":                         "rules: [{mask: a, with: x}, {mask: b, with: x}, {mask: a, with: x}]",
	} {
		want, err := ParseFile(plain)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := ParseFile(aliased); err != nil || !Of(got.entries...).Equal(Of(want.entries...)) {
			t.Errorf("%.80q reads otherwise: %v", aliased, err)
		}
	}
}

package query

import (
	"strings"
	"testing"
)

func TestExpressionsThatAreSlowToParseAreRefused(t *testing.T) {
	for _, source := range []string{
		"/(?i)" + strings.Repeat("[B-𞥂]", 1000) + "/",
		"/(?si:[" + strings.Repeat(`\x42-\x{1e942}`, 3) + "])/",
		strings.Repeat("/(?i)[B-𞥂]/ ", 3),
		"/[" + strings.Repeat(`\pL`, 1000) + "]/",
	} {
		if _, err := Parse(source); err == nil || !strings.Contains(err.Error(), "too costly") {
			t.Errorf("%.40s: %v", source, err)
		}
	}
	MustParse(`/(?i)[a-zа-я\x{4e00}-\x{9fff}]+\pL-\d/ /` + strings.Repeat("[B-𞥂]", 1000) + "/")
}

// BenchmarkParse has a usual query, and the slowest known of each kind.
func BenchmarkParse(b *testing.B) {
	fill := func(part string) string { return strings.Repeat(part, (MaxLength-20)/len(part)) }
	for name, source := range map[string]string{
		"usual":          `level:error service=payments 88-4123`,
		"folded-ranges":  "/(?i)" + strings.Repeat("[B-𞥂]", 1000) + "/",
		"widest-allowed": "/(?i)[B-𞥂][B-𞥂]/",
		"classes":        "/(?i)^[" + strings.Repeat(`\pL`, 199) + "]{900}$/",
		"anchored":       `/^` + strings.Repeat(`\pL?\pN?`, 99) + `$/`,
		"repeats":        `/^(?:\pL|\pN\pS){240}$/`,
		"perl-classes":   "/(?i)[" + fill(`\W`) + "]/",
		"open-classes":   "/" + fill("[[:"),
		"open-terms":     strings.Repeat("/["+strings.Repeat("a", 28)+" ", 1000),
		"alternatives":   "/" + fill("a|ab|") + "/",
		"nested":         "/" + strings.Repeat("(?:a|", 4000) + strings.Repeat(")", 4000) + "/",
		"prefixes":       "/" + strings.Repeat("(?:", 900) + strings.Repeat("[ab]x|[ab]y)", 900) + "/",
		"open-quotes":    strings.Repeat("'"+strings.Repeat("a", 28)+" or ", 500),
		"read-twice":     strings.Repeat("a: (", 60) + "b" + strings.Repeat(")", 60),
		"never-closed":   strings.Repeat("a: (", 30) + strings.Repeat("a", 30000),
		"negations":      strings.Repeat(strings.Repeat("not ", 60)+"a:b ", 120),
		"wildcards":      "a:=" + fill("a*"),
		"long-word":      fill(`"a"`),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if q, err := Parse(source); err == nil {
					q.Hints()
				}
			}
		})
	}
}

package syntax

import (
	"runtime"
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

func TestLookingForAnEndIsBounded(t *testing.T) {
	for _, term := range []string{"'a=b ", "!`a ", "f:=‘a ", " /[:", "/[a "} {
		p := parser{src: strings.Repeat(term, 1000) + strings.Repeat("x", MaxLength-1000*len(term))}
		if _, err := p.parse(); err == nil || !strings.Contains(err.Error(), "never closed") {
			t.Errorf("%q: %v after %d bytes", term, err, p.scanned)
		}
	}
	for _, source := range []string{"/" + strings.Repeat("[:", 16000), strings.Repeat("/api/orders/88-4123 OR ", 1000) + "a", strings.Repeat("'pasted text' ", 1000)} {
		p := parser{src: source}
		if _, err := p.parse(); err != nil || p.scanned > 16*len(source) {
			t.Errorf("%.20q: %v after %d bytes", source, err, p.scanned)
		}
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAQueryTakesNoMoreMemoryThanItSays(t *testing.T) {
	var scattered strings.Builder
	for r := range rune(5000) {
		scattered.WriteRune(0x4e00 + 2*r)
	}
	for _, source := range []string{`/^\pL{990}$/`, "/^[" + scattered.String() + "]{990}$/", strings.Repeat(`/\pL1/ `, 190), strings.Repeat(`"a few words" `, 1000)} {
		before := liveHeap()
		q := MustParse(source)
		if took := liveHeap() - before; took > q.Bytes() || q.Bytes() > 8<<20 {
			t.Errorf("%.20q takes %d kB, and says %d", source, took>>10, q.Bytes()>>10)
		}
	}
}

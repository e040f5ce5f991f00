package segment

import (
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

var (
	oddWords = strings.Fields(`took Took TOOK id ids a I of user sha256 x1 1x 0 00 7 15 200 1234 123456 12345678901234567 0x1F deadbeef 3e5 512ms
		10.0.1.7 10.0.1.7:80 fe80::1 -1.5 HTTP/1.1 traceID XMLHttpRequest abcdefghijklmnopqrstuvwx abcdefghijklmnopqrstuvwxy 9f86d081884c7d659a2feaa0c55ad015
		café Straße İd ſet 用户 用户id1 ошибка ٣ １２ ﬁle 2f 20id nid 31m`)
	oddGaps = []string{
		" ", " ", "=", "", ": ", ", ", ".", "-", "/", "_", "  ", "\t", `="`, `","`, "', '", " [", "] ", " -------- ", "%20", "%2F", "%", `\n`, `\u0020`, `\\`, "#012",
		"\n", "\r\n", "\n\tat ", "\x00", "\x1b[31m", "\x1b[0m ", "\x1b[", `\u001b[0m`, "\u00a0", "—", "：", "\u0301", "\ufe0f", "\u200b", "\u212a", "😀", "\xff",
	}
)

// repetitiveValues draws a few statements from a few words, so that each word and phrase is frequent. Some values are near misses of those.
func repetitiveValues(w *world) func() string {
	some := func(all []string, count int) func() string {
		var few []string
		for range count {
			few = append(few, all[w.IntN(1+w.IntN(2*len(all)))%len(all)])
		}
		return func() string { return few[w.IntN(len(few))] }
	}
	word, gap, slot := some(oddWords, 2+w.IntN(8)), some(oddGaps, 2+w.IntN(6)), w.slot()
	if w.IntN(3) == 0 { // Words that start and end alike are the easiest to mistake for each other.
		word = some(strings.Fields("1 11 12 112 1a aa a1 aaa 21 a 11111 aa1"), 3+w.IntN(4))
		slot = func() string { return w.Letters("1112a", 1+w.IntN(6)) }
	}
	const slotMark, noiseMark = "<slot>", "<noise>"
	statements := make([][]string, 1+w.IntN(4))
	for i := range statements {
		var parts []string
		for range 2 + w.IntN(7) {
			parts = append(parts, []string{slotMark, word()}[min(w.IntN(6), 1)], gap())
		}
		if w.IntN(4) > 0 { // Random letters keep a value out of the groups, and so in the text.
			parts = slices.Insert(parts, 2*w.IntN(len(parts)/2+1), noiseMark, gap())
		}
		statements[i] = parts[w.IntN(4)/3 : len(parts)-w.IntN(2)]
	}
	arrays := w.IntN(8) - 4
	return func() string {
		parts := slices.Clone(statements[w.IntN(len(statements))])
		if w.IntN(4) == 0 {
			at := w.IntN(len(parts))
			parts[at] = []string{word(), gap(), strings.ToUpper(parts[at]), parts[at] + oddGaps[w.IntN(len(oddGaps))], parts[at] + word()}[w.IntN(5)]
		}
		v := strings.ReplaceAll(strings.ReplaceAll(strings.Join(parts, ""), slotMark, slot()), noiseMark, w.Letters("ghjklmpqvwyz", 4))
		if w.IntN(4) < arrays {
			element, _ := json.Marshal(v) // Every string can be encoded.
			return []string{`["` + v + `"]`, "[" + string(element) + "]", `[15,{"id":` + string(element) + `},"took"]`}[w.IntN(3)]
		}
		return v
	}
}

// expressionAbout returns an expression for a piece of a value, in which some characters are classes, optional or repeated.
func expressionAbout(w *world, v string) string {
	piece := []rune(v[w.IntN(len(v)):])
	e := []string{"", "", "", "^", `\b`, `\B`, "(?i)", "(?-i)", "(?m)^", "(?s).", `\W`, `\D`, `(^|\s)`}[w.IntN(13)]
	oneIn := 20 + w.IntN(100)
	for _, r := range piece[:min(len(piece), 2+w.IntN(18))] {
		same, class := regexp.QuoteMeta(string(r)), `\W`
		switch {
		case r < ' ' || r == '/':
			same = fmt.Sprintf(`\x%02x`, r)
		case '0' <= r && r <= '9':
			same, class = []string{same, `\d`, `\d`, "[0-4]"}[w.IntN(4)], `\d{1,3}`
		case 'a' <= r|0x20 && r|0x20 <= 'z':
			class = "[a-z]"
		}
		forms := []string{class, ".", same + "?", same + "+", same + `\b`, "(" + same + "|=)", `\D`, ".*", same}
		e += forms[min(w.IntN(oneIn), len(forms)-1)]
	}
	return "/(" + e + []string{"", "", `\D`, "$", `\b`, `\B`, `\d`, `\W`, `\S`, ".", `(\D|$)`, `[^a-z]`, `[[:ascii:]]`}[w.IntN(13)] + ")/"
}

// termAbout returns a term of any kind that is made from a value.
func termAbout(w *world, v string) string {
	words := strings.Fields(v)
	if len(words) == 0 {
		return "a:*"
	}
	from := w.IntN(len(words))
	phrase := strings.ToValidUTF8(strings.Join(words[from:min(len(words), from+1+w.IntN(4))], " "), "")
	return []string{queryAbout(w.Random, v), queryAbout(w.Random, v), expressionAbout(w, v), w.Query([]string{v}, 0).Source, query.Quote(phrase)}[w.IntN(5)]
}

// checkRepeatedTerms stores some records in every way, and asks each source overlapping queries that are made from them.
func checkRepeatedTerms(t *testing.T, w *world, records []line.Record, queries int) {
	m := new(model)
	for some := range slices.Chunk(records, 200+w.IntN(200)) {
		m.add(newBatch(uint64(len(m.batches)), some), some)
	}
	m.sort()
	var parts []Source
	for from := 0; from < len(m.batches); {
		to := from + 1 + w.IntN(len(m.batches)-from)
		parts, from = append(parts, segmentOf(t, memtableOf(t, line.Pos(1+from), m.batches[from:to]).Snapshot())), to
	}
	merged, memory := segmentOf(t, parts...), memtableOf(t, 1, m.batches).Snapshot()
	UseCache(merged, NewCache(64<<20))
	sources := []Source{memory, segmentOf(t, memory), merged, openBytes(t, denseFileOf(t, merged))}
	checkScan(t, "every line", sources[3], NewPlan(syntax.MustParse("").Plan), m.lines, allKeys, w)
	terms := []string{"a:*"}
	for range queries {
		terms = append(terms, termAbout(w, records[w.IntN(len(records))].Message))
		fresh, old := terms[len(terms)-1], terms[w.IntN(min(len(terms), 12))]
		source := []string{old + " " + fresh, fresh + " OR " + old, old + " NOT (" + fresh + ")", fresh}[min(w.IntN(10), 3)]
		parsed, err := syntax.Parse(source)
		if err != nil {
			continue // It is past a limit, or has no word.
		}
		var matches []modelLine
		for i := range m.lines {
			if parsed.Match(&m.lines[i].Record) {
				matches = append(matches, m.lines[i])
			}
		}
		for i, s := range sources {
			about := fmt.Sprintf("%s, query %+q", []string{"memory", "sealed", "merged", "dense"}[i], source)
			var got Counts
			if err := finish(s.Count(NewPlan(parsed.Plan), math.MinInt64, math.MaxInt64, &got)); err != nil || got.Buckets[Bucket{}] != uint64(len(matches)) {
				t.Errorf("%s: %d lines (%v), want %d", about, got.Buckets[Bucket{}], err, len(matches))
				checkScan(t, about, s, NewPlan(parsed.Plan), matches, allKeys, w) // That shows the first wrong line.
			} else if w.IntN(20) == 0 {
				checkCount(t, about, s, NewPlan(parsed.Plan), matches, w.keys(m), w)
			}
		}
	}
}

func TestRepetitiveLinesAgreeWithThePlainMatcher(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(seeds()+5)/6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			value, records := repetitiveValues(w), make([]line.Record, 3000)
			for i := range records {
				records[i] = line.Record{Time: w.time(), Message: value()}
				if w.IntN(4) == 0 {
					records[i].Fields = []line.Field{{Name: []string{"a", fmt.Sprint("id", i%500)}[w.IntN(2)], Value: value()}}
				}
			}
			checkRepeatedTerms(t, w, records, 200)
		})
	}
}

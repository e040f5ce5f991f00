package text

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// storeOf writes strings, each of which is some values, and returns a Cursor on them.
func storeOf(t testing.TB, places bool, values [][]string) *Cursor {
	var file bytes.Buffer
	out := page.NewWriter(&file)
	w := NewWriter(out, new(idfilter.Builder), places, nil)
	for _, some := range values {
		w.Add(strings.Join(some, "\n"))
		for _, v := range some {
			w.IndexValue(v)
		}
	}
	store := w.Finish()
	if err := out.Close(make([]byte, 8)); err != nil {
		t.Fatal(err)
	}
	return new(store.Open(&page.File{Reader: bytes.NewReader(file.Bytes()), Pages: int64(file.Len() / page.Size)}))
}

// checkCandidates requires that the candidates have every match, and that the sure ones match. It returns how many strings are left to test.
func checkCandidates(t testing.TB, c *Cursor, values [][]string, leaf *query.Node) (matches, unsure int) {
	t.Helper()
	// So many strings are wanted that the index always seems worth reading.
	found := c.Candidates(NewSearch(leaf, leaf.TextTerms), Wanted{Count: 1 << 30}, new(rowset.Arena))
	for i, some := range values {
		matched := slices.ContainsFunc(some, leaf.MatchValue)
		candidate, sure := found.All || found.Set != nil && found.Set.Has(i), found.Sure != nil && found.Sure.Has(i)
		if matched && !candidate || sure && !matched {
			t.Fatalf("op %d, %q, starts %t, ends %t: %q has match %t, candidate %t, sure %t", leaf.Op, leaf.Value, leaf.Starts, leaf.Ends, some, matched, candidate, sure)
		}
		matches, unsure = matches+int(one(matched)), unsure+int(one(candidate && !sure))
	}
	return matches, unsure
}

var (
	testWords = strings.Fields("a to To TO tO took 5 50 503 5é 2027 20to ntook ab12 x1 0123456789abcdef0123 aVeryLongWordOfManyMoreBytesThanAKeyHas Zoë ZOE\u0308 İd i\u0307d " +
		"Ωμέγα заказ 横 浜 の 한글 ไทย عربي हिन्दी \u212a ſ")
	testGaps = []string{
		" ", " ", "", "=", "_", ": ", `":"`, ".", "-", "%", "%20", `\n`, `\`, "#012", "\n", "，", "—", " → ", " \u0301", "\u0301", "≠", "\u037e", "\ufe0f", "\xff", "\xe2\x80",
		"\x1b[31m", "\x1b", "😀", "1\ufe0f\u20e3", "→\u20d7", " ------", " -------", " -------------- ", " ------------- ", " ------------- \u0301", " ------------------ ",
	}
)

// testValues returns variations of a few values, so that neighbours share some runs and break others.
func testValues(r *rand.Rand) (values [][]string) {
	some := func(all []string) func() string {
		all = slices.Clone(all)
		r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return func() string { return all[r.IntN(1+r.IntN(8))] }
	}
	word, gap := some(testWords), some(testGaps)
	piece := func(i int) string { return []func() string{gap, word}[i%2]() }
	var pieces []string
	for range 400 {
		switch at := r.IntN(1 + len(pieces)); {
		case r.IntN(20) == 0 || at == len(pieces):
			pieces = append(pieces[:r.IntN(1+at)], "")
			for range 1 + r.IntN(12) {
				pieces = append(pieces, piece(len(pieces)))
			}
		case r.IntN(2) == 0:
			pieces[at] = piece(at)
		}
		v := strings.Join(pieces, "")
		values = append(values, [][]string{{v}, {v}, {v}, {v}, {word(), v}, {}, {fmt.Sprintf(`["%s",%+q]`, v, word()+" "+word())}}[r.IntN(1+r.IntN(7))])
	}
	return values
}

var digitRuns = regexp.MustCompile(`\d+`)

func testLeaf(r *rand.Rand, v string) *query.Node {
	piece := v[r.IntN(len(v)):]
	piece = piece[:min(len(piece), 1+r.IntN(1+r.IntN(80)))]
	if r.IntN(8) > 0 {
		piece = strings.ToValidUTF8(piece, "")
	}
	switch r.IntN(8) {
	case 0:
		return query.NewExact("message", v)
	case 1, 2, 3:
		expression := digitRuns.ReplaceAllStringFunc(regexp.QuoteMeta(piece), func(digits string) string {
			return []string{digits, digits[:1] + strings.Repeat(`\d`, len(digits)-1)}[r.IntN(2)]
		})
		expression = []string{"", "", "^", `\b`, "(?i)", `\s`}[r.IntN(6)] + expression + []string{"", "", `\D`, "$", `\b`, "[a-z]", "[ -~]", `\W`}[r.IntN(8)]
		if leaf, err := query.NewRegexp("", expression, new(query.Budget)); err == nil && !strings.Contains(piece, "\x1b") {
			return leaf
		}
	}
	return query.NewText("", piece, r.IntN(4) > 0, r.IntN(4) > 0)
}

func checkSeed(t *testing.T, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 0))
	values := testValues(r)
	c := storeOf(t, seed%8 > 0, values)
	for range 150 {
		if v := strings.Join(values[r.IntN(len(values))], ""); v != "" {
			checkCandidates(t, c, values, testLeaf(r, v))
		}
	}
}

func TestCandidatesAgreeWithThePlainMatcherInManyScripts(t *testing.T) {
	t.Parallel()
	for seed := range race.Trials(120) {
		checkSeed(t, uint64(seed))
	}
}

func FuzzCandidatesOfASeed(f *testing.F) {
	f.Add(uint64(1000))
	f.Fuzz(checkSeed)
}

// FuzzPhrase stores two values often enough to give their words places.
func FuzzPhrase(f *testing.F) {
	f.Add("user Zoë signed in", "横浜 user%20Zoë", "user zoë", true, true)
	f.Fuzz(func(t *testing.T, a, b, text string, starts, ends bool) {
		values := slices.Repeat([][]string{{a}, {a}, {b}, {b, a}}, minPlacedStrings)
		checkCandidates(t, storeOf(t, true, values), values, query.NewText("", text, starts, ends))
	})
}

func TestPlacesSettlePhrases(t *testing.T) {
	t.Parallel()
	var values [][]string
	for i := range 3000 {
		filler := strings.Repeat("x ", i%7)
		values = append(values, []string{filler + []string{
			`横浜 the Πειραιάς depot, → [{"day":"2027-01-06"}] took 503 ms`, `浜横 depot the Πάτρα {"day":"2027-06-01"} took, 503 ms`, "Took 503 ms",
		}[i%3]})
	}
	c := storeOf(t, true, values)
	leaves := []*query.Node{}
	for _, text := range []string{"横浜", "THE ΠΕΙΡΑΙΆΣ DEPOT", "01-06", `[{"day`, "depot,", "→", "Πειρ", `2027-06-01"} took`} {
		leaves = append(leaves, query.NewText("", text, true, text != "Πειρ"))
	}
	for _, expression := range []string{`took 503 ms`, `\bTook 503 m`, `06"}\] took 5\d\d\D`} {
		leaf, err := query.NewRegexp("", expression, new(query.Budget))
		if err != nil {
			t.Fatal(err)
		}
		leaves = append(leaves, leaf)
	}
	for _, leaf := range leaves {
		// The first few strings with a word that may be an ID have no place for it. Those that differ only in case are tested for an expression.
		if matches, unsure := checkCandidates(t, c, values, leaf); matches != 1000 || unsure > oftenSeen+1000*int(one(leaf.Op == query.Regexp && leaf.Value[0] != '0')) {
			t.Errorf("%s has %d matches, and leaves %d strings to test", leaf.Value, matches, unsure)
		}
	}
}

func TestWordsPastTheLimitsHaveNoPlaceAndAreStillFound(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("a ", maxPlaces-2) + "one two%20three four"
	values := slices.Repeat([][]string{{long}, {"two one four three"}}, minPlacedStrings)
	c := storeOf(t, true, values)
	for _, text := range []string{"a one", "one two%20three four", "three four", "two one", "four a", long[len(long)-400:]} {
		checkCandidates(t, c, values, query.NewText("", text, true, true))
	}
}

func TestWordsAreThoseOfTheFoldedValue(t *testing.T) {
	t.Parallel()
	var f wordFinder
	for seed := range uint64(race.Trials(100)) {
		for _, some := range testValues(rand.New(rand.NewPCG(seed, 1))) {
			v := strings.Join(some, "")
			f.scan(v)
			folded, want, got := []byte(query.Fold(v)), []string{}, []string{}
			query.FoldedWords(folded, func(word []byte) { want = append(want, string(word)) })
			for i, start := range f.words.Starts[:f.words.Len] {
				got = append(got, string(folded[start:f.words.Ends[i]]))
				if start > 0 && lex.StartsEscape(folded[start-1]) && f.startAfterEscape(start, f.words.Ends[i]) > 0 {
					got = append(got, string(folded[f.startAfterEscape(start, f.words.Ends[i]):f.words.Ends[i]]))
				}
			}
			if !bytes.Equal(f.folded(), folded) || !slices.Equal(got, want) {
				t.Fatalf("%q is folded to %q and has the words %q, want %q and %q", v, f.folded(), got, folded, want)
			}
		}
	}
}

func TestAFrameOfManyTracesSparesThePlacesOfItsCommonWords(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	var values [][]string
	for range 20_000 {
		var trace strings.Builder
		for range 12 {
			fmt.Fprintf(&trace, "\tat com.example.%s%s\n", strings.Repeat("inner.", r.IntN(3)), []string{"Pool.take(Pool", "Router.handle(Router", "Pool.give(Pool"}[r.IntN(1+r.IntN(3))])
		}
		values = append(values, []string{trace.String()})
	}
	c := storeOf(t, true, values)
	for _, text := range []string{"at com.example.Pool.give(Pool", "example.inner.Router", "give(Pool\n\tat com.example.Router", "Router.give"} {
		leaf := query.NewText("", text, true, true)
		if _, unsure := checkCandidates(t, c, values, leaf); unsure > 3*minRepeats {
			t.Errorf("%q leaves %d strings to test", text, unsure)
		}
	}
	search := NewSearch(query.NewText("", "at com.example.Pool.give(Pool", true, true), nil)
	if sure := c.sureByRepeatedLines(search, c.phraseSourcesOf(search.phrase), new(rowset.Arena)); sure.Count() < len(values)/4 {
		t.Errorf("the repeated lines prove only %d strings", sure.Count())
	}
}

func TestAMatchAmongManyPlacesOfItsWordsIsFound(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	values := make([][]string, 6000)
	for i := range values {
		var v strings.Builder
		for range r.IntN(120) {
			v.WriteString([]string{"red ", "fox ", "and ", "hen "}[r.IntN(4)])
		}
		values[i] = []string{v.String()}
	}
	c := storeOf(t, true, values)
	for _, text := range []string{"red fox", "red red red", "hen and red fox and hen"} {
		if matches, unsure := checkCandidates(t, c, values, query.NewText("", text, true, true)); matches == 0 || unsure > 100 {
			t.Errorf("%q has %d matches, and leaves %d strings to test", text, matches, unsure)
		}
	}
}

package segment

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// frequentRecords have so few words that most get contexts, and some phrases too. Those of seed 1 are stored as samples, and must never change.
func frequentRecords(seed uint64) []line.Record {
	// below favours small numbers.
	below := func(n int) int {
		seed = seed*6364136223846793005 + 1442695040888963407
		return int((seed >> 48) * (seed >> 32 & 0xffff) * (seed >> 16 & 0xffff) * uint64(2*n) >> 48 % uint64(n))
	}
	words := strings.Fields("not the 15 id Not a 503 1 traceID 7ms knot 20id 123456 12345678901234567 abcdef aVeryLongWordOfManyBytes x1 é")
	if seed > 1 {
		words[2], words[4] = "123456", "sha256"
	}
	gaps := []string{" ", "=", ", ", ".", "%20", "_", "': '", `":"`, `\n`, "\n", " ------ ", "\x00", "#012", " é ", "\u0301 ", "\x1b[31m ", "\x1b[0m", "\ufe0f", "\u212a"}
	value := func() string {
		v := []string{"", "(", " '", `["`}[below(4)] + words[below(len(words))]
		for range 7 - below(8) {
			v += gaps[below(len(gaps))] + words[below(len(words))]
		}
		if v[0] == '[' {
			return v + `"]`
		}
		return v + []string{"", ".", "')"}[below(3)]
	}
	records := make([]line.Record, 4000)
	for i := range records {
		records[i] = line.Record{Message: value(), Fields: []line.Field{{Name: []string{"a", fmt.Sprint("r", i%500)}[i%2], Value: value()}}}
	}
	return records
}

var digitRuns = regexp.MustCompile(`\d+`)

// queryAbout returns a phrase or an expression that is made from a piece of some value.
func queryAbout(r querytest.Random, v string) string {
	piece := v[r.IntN(len(v)):]
	piece = strings.ToValidUTF8(piece[:min(len(piece), 2+r.IntN(1+r.IntN(36)))], "")
	expression := digitRuns.ReplaceAllStringFunc(regexp.QuoteMeta(piece), func(digits string) string {
		others := strings.Repeat(`\d`, len(digits)-1)
		return []string{digits, digits[:1] + others, digits[:1] + others, `\d` + others, `[1-4]` + others, `\d+`}[r.IntN(6)]
	})
	expression = strings.NewReplacer("\n", `\n`, "\x00", `\x00`).Replace(expression)
	expression = []string{"", "", "", "", "^", `\b`, `\B`, "(?i)", "(?m)^", `\s`, "."}[r.IntN(11)] + expression + []string{"", "", `\D`, `\D`, "$", `\b`, `\d`, `\W`, "."}[r.IntN(9)]
	quoted := query.Quote(piece)
	forms := []string{quoted, quoted, "*" + quoted + "*", "*" + quoted, quoted + "*", "/(" + expression + ")/"}
	return []string{"", "", "a:", "message:"}[r.IntN(4)] + forms[min(r.IntN(10), len(forms)-1)]
}

// The stored samples show that no change to the index loses the matches in older files.
func TestPhrasesOfFrequentWords(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 2; seed++ {
		records, r := frequentRecords(seed), querytest.NewRandom(seed)
		table := tableOf(t, len(records), func(i int) line.Record { return records[i] })
		sources := map[string]Source{"sealed": segmentOf(t, table)}
		if seed == 1 {
			if *writeSample {
				if err := os.WriteFile("testdata/segment-v4-frequent", denseFileOf(t, table), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			for _, name := range []string{"segment-v2-frequent", "segment-v3-frequent", "segment-v4-frequent"} {
				sources[name] = openBytes(t, readSample(t, name))
			}
		}
		for range race.Trials(500) {
			checkCountIn(t, sources, records, queryAbout(r, records[r.IntN(len(records))].Message))
		}
	}
}

// checkCountIn compares a query's count in each of the sources with a plain count of their records.
func checkCountIn(t *testing.T, sources map[string]Source, records []line.Record, source string) {
	var want uint64
	q := syntax.MustParse(source)
	for i := range records {
		if q.Match(&records[i]) {
			want++
		}
	}
	for name, s := range sources {
		if got := countOf(t, s, source); got != want {
			t.Errorf("%s, query %q: %d lines, want %d", name, source, got, want)
		}
	}
}

func TestMatchesInEveryBlockAreFoundWithoutReadingTheText(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	const lines = 30_000
	file := fileOf(t, tableOf(t, lines, func(i int) line.Record {
		return line.Record{Message: r.Letters("ghijklmnopqrstuvwxyz", 100) + []string{"?ids=123,45 ('Lyon', x", "?ids=45,123 'Lyon')", " ids 1234 Lyon"}[i%3]}
	}))
	for _, source := range []string{`/ids=1\d\d\D/`, `/ids \d{4}/`, `"Lyon',"`, `"('lyon"`, `/ids=[3-5]\d\b/`} {
		checkFoundByIndex(t, file, source, lines/3, len(file)/20)
	}
}

// endlessContexts gives one frequent word a new context nearly each time, until the index takes no more.
func endlessContexts(r querytest.Random) []line.Record {
	records := make([]line.Record, 6000)
	for i := range records {
		var message strings.Builder
		for range 200 {
			message.WriteString("go" + r.Letters("!$&*+,-./:;<=>?@", 5))
		}
		records[i].Message = message.String()
	}
	return records
}

func TestAWordWithEndlessContextsIsStillFound(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	records := endlessContexts(r)
	sources := map[string]Source{"sealed": segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))}
	for range race.Trials(40) {
		checkCountIn(t, sources, records, query.Quote(records[r.IntN(len(records))].Message[7*r.IntN(199):][:9]))
	}
}

// Once the index is full, a line that leaves a phrase midway keeps the first word's context, but has none for a later word.
func TestAWordWithNoContextProvesNoPhrase(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	const phrase = "the task has yet to serialize an access due to a concurrent update"
	var records []line.Record
	// Lines are indexed in the order of their text.
	add := func(initial, text string) {
		records = append(records, line.Record{Message: initial + r.Letters("ghijklmnopqrstuvwxyz", 100) + " " + text})
	}
	for range 6000 {
		add("a", phrase)
	}
	records = append(records, endlessContexts(r)...)
	for end := range len(phrase) {
		add("z", phrase[:end]+" other")
	}
	sources := map[string]Source{"sealed": segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))}
	words := strings.Fields(phrase)
	for cut := range len(words) - 1 {
		checkCountIn(t, sources, records, query.Quote(strings.Join(words[:len(words)-cut], " ")))
	}
}

// What an expression asks of one number's digits must not be joined to the text before another that starts alike.
func TestAnExpressionWithTwoNumbersThatStartAlike(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	records := make([]line.Record, 3000)
	for i := range records {
		records[i].Message = r.Letters("ghijklmnop", 30) + " status=503 in 52 ms (5 tries)"
	}
	sources := map[string]Source{"sealed": segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))}
	for _, source := range []string{`/status=5\d\d in 5\d ms/`, `/=5\d\d .. 5\d\D/`, `/ 5\d\D.*\(5\b/`, `/=5\d+.*\(5\D/`} {
		checkCountIn(t, sources, records, source)
	}
}

// Each value is made of parts of a few long phrases. So it often has all the contexts of one, but not side by side.
func TestLongPhrasesOfFrequentWords(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r := querytest.NewRandom(seed)
		words := strings.Fields("0 36 537 like Like Gecko geckos Macintosh x86 1234567 aVeryLongWordOfManyBytes 20like")
		gaps := []string{" ", " ", "/", ".", "; ", ") (", "%20", `\n`}
		var phrases [2][]string
		for i := range phrases {
			for range 12 {
				phrases[i] = append(phrases[i], words[r.IntN(len(words))]+gaps[r.IntN(len(gaps))])
			}
		}
		value := func() string {
			parts := slices.Clone(phrases[r.IntN(len(phrases))])
			switch at := r.IntN(len(parts)); r.IntN(8) {
			case 0, 1:
				parts = slices.Concat(parts[:at], []string{"other "}, parts[max(0, at-r.IntN(6)):])
			case 2:
				parts[at] = []string{"x", "é", "\x1b[0m", "%20", " "}[r.IntN(5)] + parts[at]
			case 3:
				parts[at] = strings.TrimRight(parts[at], " /.;()") + []string{"s ", "\u0301 ", "7 "}[r.IntN(3)]
			case 4:
				return strings.TrimRight(strings.Join(parts[:at+1], ""), " /.;()")
			}
			return strings.Join(parts, "")
		}
		records := make([]line.Record, 6000)
		for i := range records {
			field := line.Field{Name: fmt.Sprint("r", i%500), Value: fmt.Sprintf([]string{"%s", `["%s"]`}[i%7/6], value())}
			records[i] = line.Record{Message: r.Letters("ghijklmnop", 6) + " " + value(), Fields: []line.Field{field, {Name: field.Name + "x", Value: value()}}}
		}
		sources := map[string]Source{"sealed": segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))}
		for range race.Trials(120) {
			parts := phrases[r.IntN(len(phrases))][r.IntN(9):]
			phrase := strings.Join(parts[:2+r.IntN(len(parts)-1)], "")
			checkCountIn(t, sources, records, query.Quote(phrase[r.IntN(2)*strings.IndexAny(phrase, ` /.;)%\`):len(phrase)-r.IntN(3)]))
		}
	}
}

func TestALongFrequentPhraseIsFoundWithoutReadingTheText(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	const lines, phrase = 30_000, "AppleWebKit/537.36 (KHTML, like Gecko) Chrome/32.0.1700.107 Safari/537.36"
	file := fileOf(t, tableOf(t, lines, func(int) line.Record {
		return line.Record{Message: r.Letters("ghijklmnopqrstuvwxyz", 100) + " " + phrase}
	}))
	for _, part := range []string{phrase, strings.TrimSuffix(phrase, "537.36"), phrase[strings.Index(phrase, "("):]} {
		checkFoundByIndex(t, file, query.Quote(part), lines, len(file)/10)
	}
}

func TestAlternationsOfFrequentWords(t *testing.T) {
	t.Parallel()
	records, r := frequentRecords(3), querytest.NewRandom(3)
	sources := map[string]Source{"sealed": segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))}
	branches := strings.Fields(`not Not knot the then traceID trace sha256 123456 abcdef 20id not=\d (?i:THE) \bnot absent`)
	for range race.Trials(200) {
		r.Shuffle(len(branches), func(i, j int) { branches[i], branches[j] = branches[j], branches[i] })
		form := []string{`/(%s)/`, `/(%s)/`, `a:/(%s)/`, `r1:/(%s)/`, `/(?i)(%s)\b/`, `/^(%s)/`, `/(%s)$/`, `/(%s).*id/`, `/ (%s)\W/`}[r.IntN(9)]
		checkCountIn(t, sources, records, fmt.Sprintf(form, strings.Join(branches[:2+r.IntN(2)], "|")))
	}
}

func TestAnAlternationIsFoundWithoutReadingTheText(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	const lines = 30_000
	file := fileOf(t, tableOf(t, lines, func(i int) line.Record {
		return line.Record{Message: r.Letters("!$&*+,-./:;<=>?@", 200) + []string{" refused 404 ;", " reset 503 ;", " replied 200 ;"}[i%3]}
	}))
	checkFoundByIndex(t, file, `/timeout|refused|reset/`, 2*lines/3, len(file)/10)
}

// checkFoundByIndex checks a query's count in a file, and that it reads no more than so many bytes.
func checkFoundByIndex(t *testing.T, file []byte, source string, want uint64, mostBytes int) {
	reader := &countingReader{ReaderAt: bytes.NewReader(file)}
	s, err := Open(reader, int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	if got := countOf(t, s, source); got != want || reader.bytes > mostBytes {
		t.Errorf("%s found %d lines, and read %d bytes of %d", source, got, reader.bytes, len(file))
	}
}

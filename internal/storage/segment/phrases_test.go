package segment

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// freeText draws words from a small vocabulary, so that their postings say little and their word pairs much.
func freeText(r querytest.Random, words int) string {
	gaps := []string{" ", " ", " ", "=", ", ", ".", "%20", "%2F", `\n`, "#012", " é ", "\u0301 ", "\x1b[31m ", "\ufe0f", "\n"}
	var b strings.Builder
	for range words {
		b.WriteString([]string{r.Letters("noT", 1+r.IntN(5)), r.Letters("019", 1+r.IntN(10)), r.Letters("ab1", 1+r.IntN(4))}[r.IntN(3)])
		b.WriteString(gaps[r.IntN(1+r.IntN(len(gaps)))])
	}
	return b.String()
}

// The property test's tables are too small to have repeated lines.
func TestPhrasesInALargeText(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	frames := []string{`["a b", 12]`, "10.20.30.40", "1500.000ms"}
	for range 60 {
		frames = append(frames, freeText(r, 4))
	}
	value := func() string {
		v := freeText(r, 1+r.IntN(8))
		for r.IntN(3) == 0 {
			v += "\n" + frames[r.IntN(len(frames))]
		}
		return []string{v, v, v, v, fmt.Sprintf(`["\u0061 %s", -1, "%s"]`, r.Letters("not", 3), r.Letters("no1 ", 9)), fmt.Sprintf(`[{"to": "%s"}, 19]`, r.Letters("no1 ", 9)), "[\n" + frames[0] + "\n]"}[r.IntN(1+r.IntN(7))]
	}
	records := make([]line.Record, 4000)
	for i := range records {
		records[i] = line.Record{Message: value(), Fields: []line.Field{{Name: []string{"a", fmt.Sprint("r", i)}[r.IntN(2)], Value: value()}}}
	}
	table := tableOf(t, len(records), func(i int) line.Record { return records[i] })
	sources := map[string]Source{"memtable": table, "sealed": segmentOf(t, table)}

	lastDigits := regexp.MustCompile(`(\d)\d*$`)
	for range race.Trials(600) {
		record := &records[r.IntN(len(records))]
		piece := []string{record.Message, record.Fields[0].Value, frames[r.IntN(len(frames))], "a " + r.Letters("not", 3)}[r.IntN(4)]
		piece = piece[r.IntN(len(piece)):]
		piece = strings.ToValidUTF8(piece[:min(len(piece), 1+r.IntN(16))], "")
		expression := lastDigits.ReplaceAllStringFunc(regexp.QuoteMeta(piece), func(digits string) string {
			return digits[:1] + strings.Repeat(`\d`, len(digits)-1) + []string{"", `\D`}[r.IntN(2)]
		})
		expression = strings.ReplaceAll(expression, "\n", `\n`)
		quoted := query.Quote(piece)
		forms := []string{quoted, quoted, quoted, "*" + quoted + "*", "*" + quoted, quoted + "*", "/" + expression + "/", "/^" + expression + "/", "/" + expression + "$/"}
		source := []string{"", "", "a:", "message:"}[r.IntN(4)] + forms[r.IntN(len(forms))]
		checkCountIn(t, sources, records, source)
	}
}

func TestPhrasesOfCommonWordsAreFoundWithoutReadingTheText(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	const lines, traces = 10_000, 5000
	file := fileOf(t, tableOf(t, lines, func(i int) line.Record {
		message := "not " + r.Letters("ghijklmnopqrstuvwxyz", 100) + " the 503"
		if i < traces {
			message += "\n\tat Thread.run(Thread.java:83)"
		} else if i == traces {
			message += " not the, not 503."
		}
		return line.Record{Message: message}
	}))
	for source, want := range map[string]uint64{`"not the"`: 1, `/not 5\d\d\D/`: 1, `"Thread.run(Thread.java:83"`: traces} {
		reader := &countingReader{ReaderAt: bytes.NewReader(file)}
		s, err := Open(reader, int64(len(file)))
		if err != nil {
			t.Fatal(err)
		}
		if got := countOf(t, s, source); got != want || reader.bytes > len(file)/10 {
			t.Errorf("%s found %d lines, and read %d bytes of %d", source, got, reader.bytes, len(file))
		}
	}
}

func TestPairsOfNumbersPassTheFilterOfIDsOnlyIfTheyAreThere(t *testing.T) {
	t.Parallel()
	values := []string{"q=a%2081-4123", "%2F82-4123", `\n83-4123`, "#01284-4123", "é 85\x1b[0m-41\ufe0f23", `["86\u002d4124"]`, "%20to 87 4123"}
	file := fileOf(t, tableOf(t, 300*len(values), func(i int) line.Record { return line.Record{Message: values[i%len(values)]} }))
	read := func(source string, want uint64) int {
		reader := &countingReader{ReaderAt: bytes.NewReader(file)}
		s, err := Open(reader, int64(len(file)))
		if err != nil {
			t.Fatal(err)
		}
		reader.bytes = 0
		if got := countOf(t, s, source); got != want {
			t.Errorf("%s found %d lines, want %d", source, got, want)
		}
		return reader.bytes
	}
	for _, source := range []string{"81-4123", "82-4123", "83-4123", "84-4123", "85-4123", "86-4124"} {
		read(source, 300)
	}
	if size := read("87-4123", 0); size > 2*page.Size {
		t.Errorf("an absent pair read %d bytes", size)
	}
}

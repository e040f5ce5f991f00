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
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/race"
)

func countOf(t *testing.T, s Source, source string) uint64 {
	var counts Counts
	if err := finish(s.Count(NewPlan(syntax.MustParse(source).Plan), 0, 1, &counts)); err != nil {
		t.Fatalf("%s: %v", source, err)
	}
	return counts.Buckets[Bucket{}]
}

// The property test's tables are too small for some paths: a vocabulary of many
// zones, thousands of slot words, and automata that overflow.
func TestPiecesAndExpressionsInALargeVocabulary(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	const letters, hex = "ghijklmnopqrstuvwxyzXYZ", "0123456789abcdef"
	messages := make([]string, 12_000)
	for i := range messages {
		number := r.Uint64N(1 << r.IntN(64))
		messages[i] = []string{
			fmt.Sprintf("order %d-%04d by u%s took %d ms", r.IntN(99), r.IntN(5000), r.Letters(letters, 5)+"7", number),
			fmt.Sprintf("trace %s of %s", r.Letters(hex, 32), r.Letters("01", 19)),
			fmt.Sprintf("%s %d %s", r.Letters(letters, 1+r.IntN(30)), number, r.Letters(hex, 1+r.IntN(20))),
			fmt.Sprintf("%s %s\u0301 1\ufe0f%d", r.Letters(letters, []int{9, 140, 600}[max(0, r.IntN(300)-297)]), r.Letters(letters, 6), r.IntN(9)),
		}[i%4]
	}
	table := tableOf(t, len(messages), func(i int) line.Record { return line.Record{Message: messages[i]} })
	sources := map[string]Source{"memtable": table, "sealed": segmentOf(t, table)}

	queries := []string{`/1[01]{14}0\b/`, `/7[0-9a-f]{9}[89]\b/`, `/u[g-m]{2}\w*7 took [1-4]/`, `/ 1\D/`, `/x.{12}k/`, `/(ghij|mnop|took 5)\d?/`, `*der*`}
	for range 150 {
		whole := messages[r.IntN(len(messages))]
		piece := whole[r.IntN(len(whole)):]
		piece = query.Quote(piece[:min(len(piece), 1+r.IntN(9))])
		queries = append(queries, []string{"*" + piece + "*", "*" + piece, piece + "*"}[r.IntN(3)])
	}
	for _, long := range messages {
		if len(long) > 140 {
			queries = append(queries, "*"+long[130:138]+"*")
		}
	}
	records := make([]line.Record, len(messages))
	for i, message := range messages {
		records[i].Message = message
	}
	for _, source := range queries {
		checkCountIn(t, sources, records, source)
	}
}

func TestARarePieceIsFoundWithoutReadingTheText(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	file := fileOf(t, tableOf(t, 30_000, func(i int) line.Record {
		words := []string{r.Letters("ghijklmnopqrstuvwxyz", 12), r.Letters("ghijklmnopqrstuvwxyz", 12)}
		if i == 7 {
			words = append(words, "voicemailboxes", "503")
		}
		return line.Record{Message: strings.Join(words, " ")}
	}))
	reader := &countingReader{ReaderAt: bytes.NewReader(file)}
	s, err := Open(reader, int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	for source, want := range map[string]uint64{`*mailbox*`: 1, `*boxes`: 1, `/boxes 5\d\d/`: 1, `/mailbox|letterbox/`: 1, `"none":*`: 0} {
		reader.bytes = 0
		if got := countOf(t, s, source); got != want || reader.bytes > len(file)/8 {
			t.Errorf("%s found %d lines, and read %d bytes of %d", source, got, reader.bytes, len(file))
		}
	}
}

// With about one new word a line, the vocabulary is many times quicker to search than the text, however short the piece.
func TestAShortPieceIsFoundWithoutReadingTheText(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	const lines = 30_000
	file := fileOf(t, tableOf(t, lines, func(i int) line.Record {
		return line.Record{Message: r.Letters("pqrstuvwxyz", 6) + r.Letters("!$&*+,-./:;<=>?@", 40) + []string{" took", " spent"}[i%2]}
	}))
	reader := &countingReader{ReaderAt: bytes.NewReader(file)}
	s, err := Open(reader, int64(len(file)))
	if err != nil {
		t.Fatal(err)
	}
	if got := countOf(t, s, "*ok*"); got != lines/2 || reader.bytes > len(file)/3 {
		t.Errorf("it found %d lines, and read %d bytes of %d", got, reader.bytes, len(file))
	}
}

// Each kind of slot has its own search for a piece. Numbers made of few digits lie close to the bounds of a piece's fractions.
func TestPiecesOfNumbersAndIDsOfEveryLength(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(2)
	var words, messages []string
	for size := 1; size <= 66; size += 1 + size/20*6 {
		for _, alphabet := range []string{"09", "0149", "0123456789", "09af", "09AF"} {
			padded, unpadded := r.Letters("ghijklmn", 8), r.Letters("ghijklmn", 8)
			common := r.Letters(alphabet, r.IntN(2)*r.IntN(size))
			for range 70 + r.IntN(70) {
				word := common + r.Letters(alphabet, size-len(common))
				words = append(words, word)
				messages = append(messages, padded+" "+word+" 17", unpadded+" "+strings.TrimLeft(word[:size-1], "0")+word[size-1:])
			}
		}
	}
	sealed := segmentOf(t, tableOf(t, len(messages), func(i int) line.Record { return line.Record{Message: messages[i]} }))
	for range race.Trials(600) {
		word := words[r.IntN(len(words))]
		piece := word[r.IntN(len(word)):]
		piece = piece[:1+r.IntN(len(piece))]
		source := fmt.Sprintf([]string{`*"%s"*`, `*"%s"*`, `*"%s"`, `"%s"*`, `*"%s 1"*`, `/%s\d/`}[r.IntN(6)], piece)
		var want uint64
		leaf := syntax.MustParse(source).Filter
		for _, message := range messages {
			if leaf.Match(&line.Record{Message: message}) {
				want++
			}
		}
		if got := countOf(t, sealed, source); got != want {
			t.Errorf("%s: %d lines, want %d", source, got, want)
		}
	}
}

// Large groups take an expression over 64 IDs or numbers at a time, unless it has too many states.
func TestExpressionsOverManyIDs(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(3)
	records := make([]line.Record, 3000)
	for i := range records {
		id := func(size int) string { return "7" + r.Letters([]string{"0123456789abcdef", "019AF"}[i%2], size-1) }
		records[i].Message = []string{"lower ", "upper "}[i%2] + []string{
			id(32), id(8) + "-" + id(4) + "-" + id(12) + " refused", fmt.Sprintf("%s reset after %d ms", id(64), r.Uint64N(1<<40)),
		}[i%3]
	}
	sealed := segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))
	parts := strings.Fields(`\d \d{3} \d{9} \d+ [a-f] [a-f]{3} (?i:af) A 19 019 7 - \b \s $ . .{5} .* \D 1? (190|191a|f00) (refused|reset|9\d9) (re|0)(set|19) \x20ms`)
	for range race.Trials(500) {
		expression := ""
		for range 1 + r.IntN(5) {
			expression += parts[r.IntN(len(parts))]
		}
		var want uint64
		plain := regexp.MustCompile(expression)
		for i := range records {
			if plain.MatchString(records[i].Message) {
				want++
			}
		}
		if got := countOf(t, sealed, "/("+expression+")/"); got != want {
			t.Errorf("/%s/: %d lines, want %d", expression, got, want)
		}
	}
}

// No index serves text that has no word, so every string is read.
func TestTextOfSignsIsFound(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(4)
	odd := []string{"://", ":\x1b[0m//", ":\ufe0f//", "=>", "\u037e)", ";)", `"]`, ":", "//", "=", ">", "é", ":/\u0338/"}
	arrays := []string{`[":\/\/"]`, `["=\u003e"]`, `["\"]x"]`, `["a\"","]"]`}
	records := make([]line.Record, 8000)
	for i := range records {
		text := func() string { return r.Letters("ghijklmnop ", r.IntN(4<<r.IntN(7))) }
		switch records[i].Message = text(); r.IntN(40) {
		case 0:
			records[i].Message = arrays[r.IntN(len(arrays))]
		case 1:
			records[i].Message += odd[r.IntN(len(odd))]
		case 2:
			records[i].Message = odd[r.IntN(len(odd))] + text()
		case 3:
			records[i].Fields = []line.Field{{Name: fmt.Sprint("f://", r.IntN(200)), Value: text() + odd[r.IntN(len(odd))]}}
		}
	}
	sources := map[string]Source{"sealed": segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))}
	for _, source := range []string{`"://"`, `"=>"`, `";)"`, `'"]'`, `":"`, `/:\/+\w*$/`, `/\w=>/`, `":"*"/"`, `message:="://"`} {
		checkCountIn(t, sources, records, source)
	}
}

package segment

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/testing/short"
)

var (
	colourCodes   = []string{"\x1b[31m", "\x1b[0m", "\x1b[m", "\x1b[1;404m", "\x1b[2~", "\x1b[[", "\x1b[", "\x1b"}
	colouredWords = []string{"level", "=", "info", "erge", "merge", " ", " ", "31", "404", "1234567", "[", "]", "~", "\n", "é", "ERROR", "-"}
)

func colouredText(random *rand.Rand, coloured bool) string {
	var text strings.Builder
	for range 1 + random.IntN(8) {
		if coloured && random.IntN(3) == 0 {
			text.WriteString(colourCodes[random.IntN(len(colourCodes))])
		}
		text.WriteString(colouredWords[random.IntN(len(colouredWords))])
	}
	return text.String()
}

// expressionFrom returns one that mostly matches a text: a piece of it, with classes in place of some characters.
func expressionFrom(random *rand.Rand, text string) string {
	piece := []rune(text)
	piece = piece[random.IntN(len(piece)):]
	var expr strings.Builder
	for _, c := range piece[:min(len(piece), 1+random.IntN(14))] {
		if c != '\x1b' && random.IntN(8) > 0 {
			expr.WriteString(regexp.QuoteMeta(string(c)))
			continue
		}
		classes := []string{`(?s:.)`, `(?s:.*)`, `\d`, `\d+`, `\D`, `\s+`, `\W`, `\b\W`, `[\x00-/]`, `[~\[ ]`}
		classes = slices.DeleteFunc(classes, func(class string) bool { return !regexp.MustCompile(class + "$").MatchString("a" + string(c)) })
		expr.WriteString(classes[random.IntN(len(classes))])
	}
	return expr.String()
}

func TestAVerbatimLeafMatchesTheBytesOfColouredValues(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	records := make([]line.Record, 4000)
	for i := range records {
		name := []string{"note", fmt.Sprint("rare", i%500)}[random.IntN(2)]
		field := line.Field{Name: name, Value: colouredText(random, i%5 == 0)}
		records[i] = line.Record{Time: int64(i), Message: colouredText(random, i%2 == 0), Fields: []line.Field{field}}
	}
	memtable := tableOf(t, len(records), func(i int) line.Record { return records[i] })
	sources := []Source{memtable, segmentOf(t, memtable), openBytes(t, denseFileOf(t, memtable))}
	for range 400 {
		text := records[random.IntN(len(records))].Message
		a, b := expressionFrom(random, text), expressionFrom(random, query.Shown(text+" "))
		expr := []string{a, a, b, "(?i)" + a, "^" + b, a + "$", a + "|" + b, "m(?:" + a + "|" + b + ")"}[random.IntN(8)]
		re, field, want := regexp.MustCompile(expr), []string{"", query.MessageField}[random.IntN(2)], 0
		for _, r := range records {
			if re.MatchString(r.Message) || field == "" && re.MatchString(r.Fields[0].Value) {
				want++
			}
		}
		leaf, _ := query.NewRegexp(field, expr, new(query.Budget))
		for i, s := range sources {
			found, err := scanAll(t, s.Scan(NewPlan(&query.Plan{Filter: leaf.Verbatim()}), Range{After: line.MinKey, Before: line.MaxKey}, false), false)
			if err != nil || len(found) != want {
				t.Errorf("seed %d, source %d, %q in %q: got %d lines, want %d (%v)", seed, i, expr, field, len(found), want, err)
			}
		}
	}
}

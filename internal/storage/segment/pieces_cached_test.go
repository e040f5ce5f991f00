package segment

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// Random tokens make a large vocabulary, of both slots and text. Queries of several forms share each piece, and so what is cached for it.
func TestPiecesOfManyTokensChangeNoAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(3)
	records, tokens := make([]line.Record, 24000), []string{}
	for i := range records {
		token := w.Letters("abcdefghjkmnpqXYZ0123", 6+w.IntN(20))
		token = []string{token, token, "user" + token, token + "7"}[w.IntN(4)]
		switch tokens = append(tokens, token); {
		case i%8000 == 0:
			records[i].Message = "session " + strings.Repeat("w9", 300) + token
		case i%8 == 0:
			records[i].Message = fmt.Sprintf("é %s%s took %d", tokens[w.IntN(i)], []string{"", "\u0301"}[w.IntN(2)], i)
		default:
			records[i].Message = "session " + token
		}
	}
	memory := tableOf(t, len(records), func(i int) line.Record { return records[i] })
	cached, uncached := segmentOf(t, memory), segmentOf(t, memory)
	UseCache(cached, NewCache(64<<20))
	for range race.Trials(50) {
		token := tokens[[]int{0, w.IntN(len(tokens)), w.IntN(500)}[w.IntN(3)]]
		size := 2 + w.IntN(5)
		piece := token[[]int{0, len(token) - size, w.IntN(len(token) - size + 1)}[w.IntN(3)]:][:size]
		forms := []string{"*%s*", "*%s", "%s*", "message:*%s*", `/%s took \d/`, "/n .*%s$/"}
		for _, form := range w.Perm(len(forms)) {
			source := fmt.Sprintf(forms[form], piece)
			q, want := syntax.MustParse(source), uint64(0)
			for i := range records {
				if q.Filter.Match(&records[i]) {
					want++
				}
			}
			if got := [2]uint64{countOf(t, cached, source), countOf(t, uncached, source)}; got != [2]uint64{want, want} {
				t.Errorf("query %s: %d lines with and without a cache, want %d", source, got, want)
			}
		}
	}
}

// A field of tokens makes so many slot words that the early ones, which the messages have, are searched by themselves.
func TestPiecesOfEarlyAndLateSlotWordsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(4)
	word := func(size int) string { return "9" + w.Letters("ghjkXY", size) }
	records := make([]line.Record, 70_000)
	for i := range records {
		token := word(9) + []string{"", " 5", "=5"}[max(0, w.IntN(20)-17)]
		message := []string{"early " + word(4), "early " + word(5), "late " + word(8)}[i%3]
		records[i] = line.Record{Message: fmt.Sprint(message, " ", w.IntN(9)), Fields: []line.Field{{Name: "token", Value: token}}}
	}
	sealed := segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))
	UseCache(sealed, NewCache(256<<20))
	forms := []string{"*%s*", "message:*%s*", "token:*%s", `/%s \d/`, `/%s=\d/`, `*"%s 5"`, `/early \w+%s/`}
	for range race.Trials(50) {
		source := fmt.Sprintf(forms[w.IntN(len(forms))], word(3 + w.IntN(4))[1:])
		checkCountIn(t, map[string]Source{"cached": sealed}, records, source)
	}
}

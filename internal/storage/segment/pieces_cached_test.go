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

package lex

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
)

func TestAValueThatHasAllItsWordsContainsEach(t *testing.T) {
	if !HasAllItsWords(`["{\"sku\":7}"]`) {
		t.Error("an array of quoted JSON is refused")
	}
	r := rand.New(rand.NewPCG(1, 2))
	pieces := []string{`\"`, `\"`, `\\`, `\n`, `\u0041`, `","`, "n", "Sku", "7", "%20", "É", " ", "\x1b[0m"}
	for range 50_000 {
		v := `["`
		for range r.IntN(7) {
			v += pieces[r.IntN(len(pieces))]
		}
		v += `"]`
		query.IndexWords(v, new([]byte), func(word []byte) {
			if HasAllItsWords(v) && !strings.Contains(strings.ToLower(v), string(word)) {
				t.Fatalf("%q lacks its word %q", v, word)
			}
		})
	}
}

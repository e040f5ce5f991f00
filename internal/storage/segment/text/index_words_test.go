package text

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestEachWordGetsThePostingsOfItsStrings(t *testing.T) {
	t.Run("sorted at once", func(t *testing.T) { checkPostings(t, false) })
	t.Run("sorted in parts", func(t *testing.T) { checkPostings(t, true) })
}

func checkPostings(t *testing.T, setsAside bool) {
	for _, add := range []func(*wordIndex, []wordKey, []uint32){(*wordIndex).addAll, (*wordIndex).addInSteps} {
		r, x, want := rand.New(rand.NewPCG(1, 2)), newWordIndex(nil), map[string][]run{}
		var number uint32
		for range 500 {
			var keys []wordKey
			var numbers []uint32
			for range r.IntN(1 << r.IntN(11)) {
				word := fmt.Sprintf("w%0*d", 6*r.IntN(5), r.IntN(1<<r.IntN(14)))
				keys, numbers = append(keys, keyOfWord([]byte(word))), append(numbers, number)
				want[word] = append(want[word], run{number, number + 1})
				number += one(r.IntN(20) == 0)
			}
			add(&x, keys, numbers)
			if setsAside && r.IntN(50) == 0 {
				x.closed.setAside(x.count, nil)
			}
		}
		words := x.finish()
		if words.keys.Len() != len(want) {
			t.Fatalf("%d words, want %d", words.keys.Len(), len(want))
		}
		for range want {
			word := words.next()
			if got, _ := words.take(nil); string(got) != string(appendRuns(nil, want[word])) {
				t.Fatalf("%s has the postings %v, want those of %v", word, got, want[word])
			}
		}
	}
}

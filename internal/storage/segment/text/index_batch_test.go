package text

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// randomValue has words and gaps of every size at which the choice of a key changes.
func randomValue(r *rand.Rand) string {
	alphabets := []string{"0123456789", "abzAFZ", "09azAZ", " ", " /:@[`{\x00\x10\xc1"}
	var v strings.Builder
	for range r.IntN(40) {
		alphabet := alphabets[r.IntN(len(alphabets))]
		for range 1 + r.IntN([]int{1, 3, 7, 34}[r.IntN(4)]) {
			v.WriteByte(alphabet[r.IntN(len(alphabet))])
		}
	}
	return v.String()
}

// randomChoices returns those of a batch that the seed makes.
func randomChoices(seed uint64, f *frequencies, byVectors bool) choices {
	r := rand.New(rand.NewPCG(seed, 0))
	var b batch
	var s lex.Scanner
	for number := range 1 + r.Uint32N(20) {
		v := randomValue(r)
		s.Scan(v)
		var parts []wordPart
		for i, run := range s.Words() {
			if r.IntN(30) == 0 {
				run.Start += r.Uint32N(run.End - run.Start)
				parts = append(parts, wordPart{run, uint32(i)})
			}
		}
		classes := b.add(&s, []string{v, ""}[r.IntN(2)], parts, 4*number)
		for i := range classes {
			classes[i] |= unlisted * one(r.IntN(20) == 0)
		}
	}
	b.choose(f, maxWordBytes*r.Uint32N(2), byVectors)
	slices.Sort(b.sightings)
	return b.choices
}

func TestVectorsChooseTheKeysThatPlainCodeDoes(t *testing.T) {
	if !hasVectors {
		t.Skip("this processor has only the plain code")
	}
	r, f := rand.New(rand.NewPCG(1, 2)), new(frequencies)
	for i := range f {
		f[i] = often - uint8(r.IntN(2))
	}
	for seed := range uint64(5000) {
		if got, want := randomChoices(seed, f, true), randomChoices(seed, f, false); !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d:\n got %x\nwant %x", seed, got, want)
		}
	}
}

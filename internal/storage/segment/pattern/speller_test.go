package pattern

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestNumbersAreSpelledAsFmtSpellsThem(t *testing.T) {
	numbers := []uint64{1e8, math.MaxUint64}
	for half := range uint64(1e4) { // The two halves of eight digits are worked on apart.
		numbers = append(numbers, half, half*1e4+9999, 9999e4+half, rand.Uint64()>>rand.N(64))
	}
	const room = 20 + 2*spoiledBytes
	text := make([]byte, 2*room)
	for _, x := range numbers {
		for _, digits := range []int{0, len(fmt.Sprint(x)), min(len(fmt.Sprint(x))+2, 20)} {
			two, ends, after := []uint64{x, x >> rand.N(8)}, []int{0, room}, strings.Repeat("then ", 10)[:rand.N(1+rand.N(50))]
			putText(text, ends, putNumbers(text, ends, two, digits, after))
			for i, end := range ends {
				if got, want := string(text[i*room:end]), fmt.Sprintf("%0*d%s", digits, two[i], after); got != want {
					t.Fatalf("got %q, want %q", got, want)
				}
			}
		}
	}
}

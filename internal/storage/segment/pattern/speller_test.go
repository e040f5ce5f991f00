package pattern

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

func TestNumbersAreSpelledAsFmtSpellsThem(t *testing.T) {
	numbers := []uint64{1e8, math.MaxUint64}
	for half := range uint64(1e4) { // The two halves of eight digits are worked on apart.
		numbers = append(numbers, half, half*1e4+9999, 9999e4+half, rand.Uint64()>>rand.N(64))
	}
	text := make([]byte, 20+copiedAtOnce)
	for _, x := range numbers {
		for _, digits := range []int{0, len(fmt.Sprint(x)), min(len(fmt.Sprint(x))+2, 20)} {
			ends := []int{0}
			putNumbers(text, ends, []uint64{x}, digits)
			if got, want := string(text[:ends[0]]), fmt.Sprintf("%0*d", digits, x); got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
	}
}

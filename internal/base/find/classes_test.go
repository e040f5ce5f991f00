package find

import (
	"math/rand/v2"
	"testing"
)

func TestSkipStopsAtTheFirstPossibleStart(t *testing.T) {
	const alphabet = "\x00ab?Z\x7f"
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var c Classes
		for _, b := range []byte(alphabet) {
			c[b] = uint8(random.Uint32())
		}
		text := make([]byte, random.IntN(400))
		for i := range text {
			text[i] = alphabet[random.IntN(len(alphabet))] | byte(random.IntN(300)/299)<<7
		}
		fits := func(rest []byte) bool {
			for i := 0; i < min(len(rest), ClassCount) && rest[i] < 0x80; i++ {
				if c[rest[i]]>>i&1 == 0 {
					return false
				}
			}
			return true
		}
		want := 0
		for !fits(text[want:]) {
			want++
		}
		if got, plain := c.Skip(text), c.skipByBytes(text); got != want || plain != want {
			t.Fatalf("%q: skipped %d and %d bytes, want %d", text, got, plain, want)
		}
	}
}

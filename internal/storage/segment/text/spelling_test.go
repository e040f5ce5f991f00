package text

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestVectorsFindTheSettingsThatPlainCodeDoes(t *testing.T) {
	if !hasVectors {
		t.Skip("this processor has only the plain code")
	}
	t.Parallel()
	r, x := rand.New(rand.NewPCG(1, 2)), newWordIndex(nil)
	var f wordFinder
	var got, want spellings
	alphabets := []string{"0123456789", "abzAFZ", "09azAZ", " ", "_-", " /:@[`{\x00\x10\xc1"}
	for range 5000 {
		var v strings.Builder
		for range r.IntN(60) {
			alphabet := alphabets[r.IntN(len(alphabets))]
			for range 1 + r.IntN([]int{1, 3, 7, 34, 300}[r.IntN(1+r.IntN(5))]) {
				v.WriteByte(alphabet[r.IntN(len(alphabet))])
			}
		}
		f.scan(v.String())
		n := f.words.Len - r.IntN(1+f.words.Len)*r.IntN(2)
		f.describe(&got, n, 0, true)
		f.describe(&want, n, 0, false)
		if !slices.Equal(got.from[:n], want.from[:n]) || !slices.Equal(got.to[:n], want.to[:n]) || !slices.Equal(got.flags[:n], want.flags[:n]) {
			t.Fatalf("%q:\n got %x\nwant %x", v.String(), got, want)
		}
		open, wantChanged := make([]openRun, n), []uint32{}
		for i := range open {
			x.setKey(&open[i].key, f.text[want.from[i]:want.to[i]], want.flags[i])
			flips := r.Uint64N(2)
			open[i].key[r.IntN(4)] ^= flips << r.IntN(64)
			if flips == 1 || want.to[i]-want.from[i] > maxKeyText {
				wantChanged = append(wantChanged, uint32(i))
			}
		}
		for _, byVectors := range []bool{false, true} {
			changed := make([]uint32, n+1)
			if count := want.findChanged(changed, open, f.text, byVectors); !slices.Equal(changed[:count], wantChanged) {
				t.Fatalf("%q, by vectors %t: %v changed, want %v", v.String(), byVectors, changed[:count], wantChanged)
			}
		}
	}
}

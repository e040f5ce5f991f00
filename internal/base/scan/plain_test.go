package scan

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestPlainUntilFindsEveryByteInEveryPlace(t *testing.T) {
	for _, length := range []int{1, 7, 31, 32, 33, 63, 64, 65, 100} {
		for c := range 256 {
			for at := range length {
				text := []byte(strings.Repeat("x", length))
				text[at] = byte(c)
				for _, from := range []int{0, at, at + 1, length} {
					want := length
					if from <= at && (c < ' ' || c == '"' || c == '\\') {
						want = at
					}
					if got := plainUntil(string(text), from); got != want {
						t.Fatalf("%q from %d: got %d, want %d", text, from, got, want)
					}
				}
			}
		}
	}
}

func TestMarksAreThoseOfEachByte(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var marks Specials
	for range 5000 {
		text := make([]byte, random.IntN(200))
		for i := range text {
			text[i] = byte(random.IntN(256))
		}
		marks.Find(string(text))
		want, byWords := make([]byte, len(marks.bits)), make([]byte, len(marks.bits))
		for i, c := range text {
			if c < ' ' || c == '"' || c == '\\' {
				want[i/8] |= 1 << (i % 8)
			}
		}
		markByWords(byWords, string(text))
		if !bytes.Equal(marks.bits, want) || !bytes.Equal(byWords, want) {
			t.Fatalf("%q: got %x, and %x by words, want %x", text, marks.bits, byWords, want)
		}
	}
}

func TestPlainMembersReadAsOthersDo(t *testing.T) {
	type member struct{ Name, Value string }
	random := rand.New(rand.NewPCG(3, 4))
	word := func() string {
		odd := []string{"", "", "", "", "", "", `\"`, `\`, "\t", `"`, "é"}[random.IntN(11)]
		return strings.Repeat("x", random.IntN(70)) + odd + strings.Repeat("y", random.IntN(2)*random.IntN(70))
	}
	read := func(text string, quickly bool) (members []member, sound bool) {
		var marks Specials
		marks.Find(text)
		j := NewJSON(text, new(Arena))
		for ok := j.Enter('{'); ok; ok = j.More('}') {
			afterValue := false
			if quickly {
				members, afterValue = AppendPlainMembers(members, 4, &j, &marks)
			}
			if !afterValue {
				members = append(members, member{j.Key(), j.Text()})
			}
		}
		return members, j.Done()
	}
	for range 20000 {
		var members []string
		for range random.IntN(6) {
			members = append(members, `"`+word()+[]string{`":"`, `":"`, `":"`, `": "`}[random.IntN(4)]+word()+`"`)
		}
		text := "{" + strings.Join(members, ",") + "}"
		if random.IntN(4) == 0 {
			text = text[:random.IntN(len(text))]
		}
		got, gotSound := read(text, true)
		want, wantSound := read(text, false)
		if !slices.Equal(got, want) || gotSound != wantSound {
			t.Fatalf("%q: got %q, want %q", text, got, want)
		}
	}
}

func TestCountUnusualCountsEachByte(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 5000 {
		text, want := make([]byte, random.IntN(1<<random.IntN(14))), 0
		for i := range text {
			text[i] = byte(random.IntN(256))
			if c := text[i]; c < ' ' || c == '"' || c == '\\' || c > 0x7f {
				want++
			}
		}
		if got := CountUnusual(text); got != want {
			t.Fatalf("%q: got %d, want %d", text, got, want)
		}
	}
}

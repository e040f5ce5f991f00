package edits

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

var someBytes = rapid.SliceOf(rapid.OneOf(rapid.Byte(), rapid.ByteRange(126, 131), rapid.ByteMax(3)))

func TestScriptsMakeTheirMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var all Script
		var pairs [][2][]byte
		for range 3 {
			pieces := rapid.SliceOfN(someBytes, 1, 6).Draw(t, "pieces")
			joined := rapid.Map(rapid.SliceOf(rapid.SampledFrom(pieces)), func(p [][]byte) []byte { return slices.Concat(p...) })
			old, next := joined.Draw(t, "old"), joined.Draw(t, "next")
			all.Add(Between(old, next))
			pairs = append(pairs, [2][]byte{old, next})
		}
		for _, pair := range pairs {
			if got, ok := all.Next(pair[0], len(pair[1])); !ok || !bytes.Equal(got, pair[1]) {
				t.Fatalf("got %x, %v, want %x", got, ok, pair[1])
			}
		}
		if len(all.Steps)+len(all.Words) > 0 {
			t.Fatalf("%+v is left", all)
		}
	})
}

func TestAnyStepsStayWithinTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := Script{someBytes.Draw(t, "steps"), someBytes.Draw(t, "words")}
		if got, _ := s.Next(someBytes.Draw(t, "old"), 8); len(got) > 8 {
			t.Fatalf("made %d bytes", len(got))
		}
	})
}

func TestMessagesThatChangeAlikeGetTheSameSteps(t *testing.T) {
	message := func(numbers ...uint64) (data []byte) {
		for _, n := range numbers {
			data = binary.AppendUvarint(data, n)
		}
		return data
	}
	script := func(a, b, c uint64) Script { return Between(message(a, 1, b, c), message(a, 2, c, b)) }
	if small, large := script(200, 300, 400), script(1<<40, 1<<20, 1<<60); !bytes.Equal(small.Steps, large.Steps) || len(large.Words) > 0 {
		t.Errorf("got %+v and %+v", small, large)
	}
}

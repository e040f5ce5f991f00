package page

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomPages(r *rand.Rand, first int64, count int) (pages, payloads []byte) {
	for number := range int64(count) {
		payload := make([]byte, Payload)
		for i := range payload {
			payload[i] = byte(r.Uint32())
		}
		pages = binary.LittleEndian.AppendUint32(append(pages, payload...), checksum(first+number, payload))
		payloads = append(payloads, payload...)
	}
	return pages, payloads
}

var closeUps = map[string]func([]byte, int64) int{"quick": closeUp, "plain": closeUpPlainly}

func TestPagesAreClosedUpToTheFirstWrongOne(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		first, count := []int64{0, 1<<32 - 3, r.Int64N(1 << 40)}[r.IntN(3)], r.IntN(1+r.IntN(300))
		pages, payloads := randomPages(r, first, count)
		want := min(r.IntN(2*count+1), count)
		if want < count {
			pages[want*Size+r.IntN(Size)] ^= byte(1 + r.IntN(255))
		}
		for name, closeUp := range closeUps {
			room := slices.Clone(pages)
			if got := closeUp(room, first); got != want || !bytes.Equal(room[:want*Payload], payloads[:want*Payload]) {
				t.Fatalf("%s: %d of %d pages from %d are right, want %d and their payloads", name, got, count, first, want)
			}
		}
	}
}

func TestEveryBitOfAPageAndItsNumberIsChecked(t *testing.T) {
	page, _ := randomPages(rand.New(rand.NewPCG(1, 1)), 0, 1)
	for bit := range 8 * Size {
		room := slices.Clone(page)
		room[bit/8] ^= 1 << (bit % 8)
		if closeUp(room, 0) != 0 || closeUp(slices.Clone(page), 1<<(bit%32)) != 0 {
			t.Fatalf("bit %d is not checked", bit)
		}
	}
}

func BenchmarkCloseUp(b *testing.B) {
	pages, _ := randomPages(rand.New(rand.NewPCG(1, 1)), 0, maxAhead)
	room := make([]byte, len(pages))
	for name, closeUp := range closeUps {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(pages)))
			for b.Loop() {
				closeUp(room[:copy(room, pages)], 0)
			}
		})
	}
}

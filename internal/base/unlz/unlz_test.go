package unlz

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/minio/minlz"
)

// logText has lines with IDs, runs of one byte, and repeats from near and far.
func logText(r *rand.Rand, size int) (text []byte) {
	for len(text) < size {
		switch length := 1 + r.IntN(1<<r.IntN(11)); r.IntN(6) {
		case 0:
			for range length {
				text = append(text, byte(r.Uint32()))
			}
		case 1:
			text = append(text, bytes.Repeat([]byte("abc"[:1+r.IntN(3)]), length)...)
		case 2:
			from := r.IntN(len(text) + 1)
			text = append(text, text[from:min(from+length, len(text))]...)
		default:
			text = fmt.Appendf(text, "order %d of user %x took %d ms\n", r.IntN(1000), r.Uint64(), r.IntN(50))
		}
	}
	return text[:size]
}

// decodeInSteps uses a Block that has held other text.
func decodeInSteps(t *testing.T, b *Block, compressed []byte, step int) ([]byte, error) {
	if err := b.Reset(compressed); err != nil {
		return nil, err
	}
	for first := true; first || len(b.Text()) < b.Size(); first = false {
		until := len(b.Text()) + step
		if err := b.Extend(compressed, until); err != nil {
			return nil, err
		}
		if len(b.Text()) < min(until, b.Size()) {
			t.Fatalf("%d bytes are decoded, want %d", len(b.Text()), until)
		}
	}
	return b.Text(), nil
}

func checkAgainstLibrary(t *testing.T, b *Block, compressed []byte, step int) {
	want, wantErr := minlz.Decode(nil, compressed)
	got, err := decodeInSteps(t, b, compressed, step)
	if (err == nil) != (wantErr == nil) || err == nil && !bytes.Equal(got, want) {
		t.Fatalf("%d bytes and %v, want %d and %v, from %.300x", len(got), err, len(want), wantErr, compressed)
	}
}

func TestBlocksDecodeAsTheLibraryDoes(t *testing.T) {
	r, b := rand.New(rand.NewPCG(rand.Uint64(), 0)), new(Block)
	for range 600 {
		compressed, err := minlz.Encode(nil, logText(r, r.IntN(1<<r.IntN(19))), minlz.LevelFastest+r.IntN(2))
		if err != nil {
			t.Fatal(err)
		}
		checkAgainstLibrary(t, b, compressed, 1+r.IntN(1<<r.IntN(20)))
		checkAgainstLibrary(t, b, compressed[:r.IntN(len(compressed))], 100)
		for range 3 {
			compressed[r.IntN(len(compressed))] = byte(r.Uint32())
			checkAgainstLibrary(t, b, compressed, 1000)
		}
	}
}

func FuzzBlocks(f *testing.F) {
	for seed := range uint64(8) {
		compressed, _ := minlz.Encode(nil, logText(rand.New(rand.NewPCG(seed, 0)), 8<<seed), minlz.LevelFastest)
		f.Add(compressed, uint8(seed))
	}
	f.Fuzz(func(t *testing.T, compressed []byte, step uint8) {
		if size, _ := minlz.DecodedLen(compressed); size < 1<<20 {
			checkAgainstLibrary(t, new(Block), compressed, 1+int(step))
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	const size = 8 << 10
	r := rand.New(rand.NewPCG(1, 0))
	blocks := make([][]byte, 500) // With few, the processor would learn their branches.
	for i := range blocks {
		var text []byte
		for len(text) < size {
			text = fmt.Appendf(text, "%s order %d of user %x took %d ms\n", []string{"paid", "shipped the", "cannot find"}[r.IntN(3)], r.IntN(1000), r.Uint32(), r.IntN(50))
		}
		blocks[i], _ = minlz.Encode(nil, text[:size], minlz.LevelFastest)
	}
	var own Block
	room := make([]byte, size)
	for name, decode := range map[string]func([]byte){
		"library": func(block []byte) { _, _ = minlz.Decode(room, block) },
		"own":     func(block []byte) { _, _ = own.Reset(block), own.Extend(block, size) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(size)
			for i := 0; b.Loop(); i++ {
				decode(blocks[i%len(blocks)])
			}
		})
	}
}

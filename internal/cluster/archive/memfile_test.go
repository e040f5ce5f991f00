package archive

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

func TestAFileInMemoryReadsAsASliceDoes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, size := range []int{0, 1, chunkBytes - 1, chunkBytes, 2 * chunkBytes, 3*chunkBytes + 17} {
		want := make([]byte, size)
		_, _ = source.Read(want)
		var file memFile
		for left := want; len(left) > 0; {
			n, _ := file.Write(left[:random.IntN(len(left)+1)])
			left = left[n:]
		}
		for range 200 {
			offset, length := random.Int64N(int64(size)+2), 1+random.IntN(2*chunkBytes)
			got, plain := make([]byte, length), make([]byte, length)
			n, err := file.ReadAt(got, offset)
			wantN, wantErr := bytes.NewReader(want).ReadAt(plain, offset)
			if n != wantN || !errors.Is(err, wantErr) || !bytes.Equal(got, plain) {
				t.Fatalf("%d bytes at %d of %d: got %d, %v; want %d, %v and the same bytes", length, offset, size, n, err, wantN, wantErr)
			}
		}
		if got, err := file.join(func() error { return nil }); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes differ once joined: %v", size, err)
		}
	}
}

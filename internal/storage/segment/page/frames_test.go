package page

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

func TestCachedFramesAreRightAndSpareTheFile(t *testing.T) {
	const pages = 200
	source, random := newTestFile(t, pages, 0), rand.New(rand.NewPCG(1, 2))
	var stored bytes.Buffer
	writer := NewWriter(&stored)
	frames := writer.WriteFrames(&File{Reader: source, Pages: pages}, nil, nil)
	if err := writer.Close(nil); err != nil {
		t.Fatal(err)
	}
	dense, cache := &testFile{stored: stored.Bytes()}, NewDenseCache(64<<20)
	read := func(offset, n int) {
		file := File{Reader: dense, Pages: int64(stored.Len() / Size), Frames: frames}
		file.UseCache(cache, 1)
		window := file.Window()
		defer window.Close()
		for ; offset+n <= len(source.plain); offset += 20 * Payload {
			if got := window.From(int64(offset), n); len(got) < n || !bytes.HasPrefix(source.plain[offset:], got) {
				t.Fatalf("%d bytes at %d are wrong", n, offset)
			}
		}
	}
	for range 2000 {
		read(random.IntN(len(source.plain)), 1+random.IntN(1<<random.IntN(17)))
	}
	for range 10 {
		dense.reads = 0
		read(0, 100)
	}
	if dense.reads > 0 {
		t.Errorf("the tenth reading of some frames took %d reads", dense.reads)
	}
}

func TestAFrameTakesASlowerFormOnlyToSaveRoom(t *testing.T) {
	random, forms := rand.New(rand.NewPCG(1, 2)), map[string]bool{}
	for range 500 {
		plain, values := make([]byte, FrameBytes), 1+random.IntN(256)
		for i := range min(random.IntN(2*FrameBytes), FrameBytes) {
			plain[i] = byte(random.IntN(values))
		}
		stored, unpacked := packFrame(plain, make([]byte, 0, 3*FrameBytes)), make([]byte, framePages*Size)
		new(File).unpack(unpacked, stored)
		if !bytes.HasPrefix(unpacked, plain) || len(stored) > len(codec.CompressNumbers(nil, plain))+FrameBytes/16 {
			t.Fatalf("a frame of %d values is wrong or too large at %d bytes", values, len(stored))
		}
		forms[fmt.Sprint(bytes.Equal(stored, plain), bytes.Equal(stored, codec.CompressRepeats(nil, plain)))] = true
	}
	if len(forms) != 3 {
		t.Errorf("the frames took %d of the three forms", len(forms))
	}
}

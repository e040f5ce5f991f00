package page

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestCachedFramesAreRightAndSpareTheFile(t *testing.T) {
	const pages = 200
	source, random := newTestFile(t, pages, 0), rand.New(rand.NewPCG(1, 2))
	var stored bytes.Buffer
	writer := NewWriter(&stored)
	frames := writer.WriteFrames(&File{Reader: source, Pages: pages}, nil)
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

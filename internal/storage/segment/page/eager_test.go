package page

import (
	"bytes"
	"testing"
)

// readEagerly reads a little of each chunk, as one piece of work.
func (f *testFile) readEagerly(t *testing.T, from, to int) {
	file := File{Reader: f, Pages: int64(len(f.stored) / Size), Eager: true}
	file.UseCache(f.cache, 1)
	window := file.Window()
	defer window.Close()
	for chunk := from; chunk < to; chunk++ {
		if at := chunk*chunkPages*Payload + 5000; !bytes.Equal(window.At(int64(at), 8), f.plain[at:][:8]) {
			t.Fatalf("chunk %d is wrong", chunk)
		}
	}
}

func TestFirstMissesFillOnlyHalfOfTheCache(t *testing.T) {
	const chunks, size = 600, 4 << 20
	f := newTestFile(t, chunks*chunkPages, size)
	for chunk := range chunks {
		f.readEagerly(t, chunk, chunk+1)
	}
	if held := f.cache.Bytes(); held < size/2 || held > size*6/10 {
		t.Errorf("one pass left %d bytes in a cache of %d", held, size)
	}
}

func TestOnePieceOfWorkPaysForFewFirstMisses(t *testing.T) {
	const chunks, most = 600, eagerDiscount * maxCredit
	f := newTestFile(t, chunks*chunkPages, 256<<20)
	f.readEagerly(t, 0, chunks)
	if held := f.cache.Bytes(); held < most/2 || held > most*11/10 {
		t.Errorf("it admitted %d bytes", held)
	}
}

func TestTheArchivesCacheAdmitsNoFirstMiss(t *testing.T) {
	f := newTestFile(t, 10*chunkPages, 0)
	f.cache = NewDenseCache(4 << 20)
	f.readEagerly(t, 0, 10)
	if held := f.cache.Bytes(); held != 0 {
		t.Errorf("it admitted %d bytes", held)
	}
}

package page

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

// testFile counts its reads.
type testFile struct {
	plain, stored []byte
	cache         *Cache
	reads         int
}

func newTestFile(t *testing.T, pages, cacheBytes int) *testFile {
	f := &testFile{plain: make([]byte, pages*Payload), cache: NewCache(cacheBytes)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.plain)
	var stored bytes.Buffer
	if err := NewWriter(&stored).Close(f.plain); err != nil {
		t.Fatal(err)
	}
	f.stored = stored.Bytes()
	return f
}

func (f *testFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads++
	return copy(p, f.stored[offset:]), nil
}

// work reads a range as a piece of work of its own.
func (f *testFile) work(offset, n int) (err error) {
	defer Catch(&err)
	file := File{Reader: f, Pages: int64(len(f.stored) / Size)}
	file.UseCache(f.cache, 1)
	window := file.Window()
	defer window.Close()
	got := window.From(int64(offset), n)
	if len(got) < n || !bytes.HasPrefix(f.plain[offset:], got) {
		return errors.New("the bytes are wrong")
	}
	return nil
}

func (f *testFile) mustWork(t *testing.T, offset, n int) {
	t.Helper()
	if err := f.work(offset, n); err != nil {
		t.Fatalf("%d bytes at %d: %v", n, offset, err)
	}
}

func TestCachedReadsAreRightAndBounded(t *testing.T) {
	const room = 2 << 20
	f, random := newTestFile(t, 4001, room), rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		offset := random.IntN(len(f.plain))
		n := min(1+random.IntN(1<<random.IntN(18)), len(f.plain)-offset)
		for range 1 + random.IntN(2*admitAfter) {
			f.mustWork(t, offset, n)
		}
		if f.cache.Bytes() > room {
			t.Fatalf("the cache holds %d bytes", f.cache.Bytes())
		}
	}
	held := f.cache.Bytes()
	f.cache.Forget(1)
	if held < room/2 || f.cache.Bytes() != 0 {
		t.Errorf("the cache held %d bytes, and %d once the file was forgotten", held, f.cache.Bytes())
	}
}

func TestALimitLeavesFromAQuarterOfTheCacheToTwiceIt(t *testing.T) {
	const size = 2 << 20
	f, random := newTestFile(t, 8001, size), rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct{ limit, want int }{{size, size}, {3 * size, 2 * size}, {size * 3 / 4, size * 3 / 4}, {size / 2, size / 2}, {-size, size / 4}, {size, size}} {
		f.cache.Limit(int64(c.limit))
		if f.cache.Size() != size { // The next limit is worked out from it.
			t.Fatalf("%+v: the size has become %d", c, f.cache.Size())
		}
		for range 1000 {
			if f.cache.Bytes() > c.want {
				t.Fatalf("%+v: the cache holds %d bytes", c, f.cache.Bytes())
			}
			offset := random.IntN(len(f.plain))
			for range admitAfter {
				f.mustWork(t, offset, min(10_000, len(f.plain)-offset))
			}
		}
		if f.cache.Bytes() < c.want*3/4 {
			t.Errorf("%+v: the cache has filled only %d bytes", c, f.cache.Bytes())
		}
	}
}

func TestPassesOverMuchMoreDisplaceNothingInUse(t *testing.T) {
	const chunkBytes, chunks, hot = chunkPages * Payload, 400, 10
	f := newTestFile(t, chunks*chunkPages, 2<<20)
	readHot := func() {
		for chunk := range hot {
			f.mustWork(t, chunk*chunkBytes, 1)
		}
	}
	for range 10 * admitAfter {
		readHot()
	}
	for range 2 * admitAfter {
		for chunk := hot; chunk < chunks; chunk++ {
			f.mustWork(t, chunk*chunkBytes, 1)
			before := f.reads
			readHot()
			if f.reads != before {
				t.Fatalf("chunk %d displaced one that is in use", chunk)
			}
		}
	}
}

func TestDamageIsNeverCached(t *testing.T) {
	f := newTestFile(t, 40, 2<<20)
	f.stored[5] ^= 1
	for range 3 * admitAfter {
		if err := f.work(0, 10); !errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("got %v, want damage", err)
		}
	}
}

// The cache is full of chunks that are each used now and then, and a costly thing is wanted more often than any of them.
func TestACostlyThingDisplacesChunksThatAreUsedLess(t *testing.T) {
	const chunks, thingBytes = 300, 100 << 10
	f := newTestFile(t, chunks*chunkPages, 4<<20)
	for i := range 20 * chunks {
		f.mustWork(t, i%chunks*chunkPages*Payload, 8)
	}
	for i := range 20 * chunks {
		f.mustWork(t, i%chunks*chunkPages*Payload, 8)
		if i%30 != 0 {
			continue
		}
		var file File
		file.UseCache(f.cache, 1)
		if _, ok := DerivedWhen(&file, Inverted, 0, thingBytes, VeryLate, func() (int, int) { return 0, thingBytes }); ok {
			return
		}
	}
	t.Error("the thing was never built")
}

// Numbers a multiple of the table's size apart share a shortcut.
func TestShortcutsGiveTheRightThingAndKeepNothingEvicted(t *testing.T) {
	cache := NewCache(2 << 20)
	var readers sync.WaitGroup
	var hits atomic.Int64
	for seed := range uint64(4) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 20_000 {
				var file File
				id, number := random.Uint64N(3), random.IntN(100)+random.IntN(2)*len(cache.shortcuts)
				file.UseCache(cache, id)
				want := key{file: id, first: int64(number)}
				got, ok := Derived(&file, Dictionary, number, 4<<10, func() (key, int) { return want, 4 << 10 })
				if ok && got != want {
					t.Errorf("got %v, want %v", got, want)
				} else if ok {
					hits.Add(1)
				}
			}
		})
	}
	readers.Wait()
	for id := range uint64(3) {
		cache.Forget(id)
	}
	for i := range cache.shortcuts {
		if left := cache.shortcuts[i].Load(); left != nil {
			t.Fatalf("%v outlived its file", left.key)
		}
	}
	if hits.Load() == 0 {
		t.Error("nothing was cached")
	}
}

func TestADerivedThingOutlastsChunksThatAreUsedAsOften(t *testing.T) {
	const chunks = 400
	f, builds := newTestFile(t, chunks*chunkPages, 2<<20), 0
	for i := range 4 * chunks {
		for range 2 * admitAfter {
			f.mustWork(t, i%chunks*chunkPages*Payload, 8*Payload)
		}
		for k := 0; k < admitAfter && i%(chunks/2) == 0; k++ {
			var file File
			file.UseCache(f.cache, 1)
			Derived(&file, LeafRows, 0, 100, func() (int, int) { builds++; return 0, 100 })
		}
	}
	if builds != 1 {
		t.Errorf("the thing was built %d times", builds)
	}
}

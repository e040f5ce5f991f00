package store

import (
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// warmSpan is a little more than most searches look back.
const warmSpan = 35 * time.Minute

// WarmBytes returns a SharedConfig.WarmBytes that suits the process's memory limit.
// A node of 4 GB gets 1 GiB, which is more than the last half hour of three busy replicas.
func WarmBytes() int64 {
	const share, most = 3, 2 << 30
	return min(debug.SetMemoryLimit(-1)/share, most)
}

// warmer reads the newest segments of the stores that have just been opened into the system's page cache.
// After a reboot, searches would fetch most of those bytes a page at a time, which takes ten times as long.
// Nothing depends on it, so it ignores errors. journal/searching/warming.md has the measurements.
type warmer struct {
	mu sync.Mutex
	// bytesLeft is how much more may be read in the life of the process.
	bytesLeft int64
	stores    []*coldStore
	// running is set, under mu, while the goroutine runs.
	running   atomic.Bool
	goroutine sync.WaitGroup
}

type coldStore struct {
	store *Store
	// files are those that have yet to be read, oldest first. They are not held, and may be gone.
	files     []*file
	bytesRead int64
}

// Warming reports whether the newest segments are still being read, so that searches may be slow.
func (h *Shared) Warming() bool { return h.warmer.running.Load() }

// add has a store's newest segments read. The caller holds its mu.
func (w *warmer) add(s *Store) {
	files := slices.Clone(s.view.files)
	if len(files) == 0 {
		return
	}
	since := files[len(files)-1].info.MaxArrival - int64(warmSpan)
	files = slices.DeleteFunc(files, func(f *file) bool { return f.info.MaxArrival < since })

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytesLeft <= 0 {
		return
	}
	w.stores = append(w.stores, &coldStore{store: s, files: files})
	if !w.running.Load() {
		w.running.Store(true)
		w.goroutine.Go(w.run)
	}
}

func (w *warmer) run() {
	buffer := make([]byte, 1<<20)
	for s, f := w.next(); f != nil; s, f = w.next() {
		s.readThrough(f, buffer)
	}
}

// next takes the newest file of the store that has had the fewest bytes for each of its searches.
// So the replica that the gateways prefer goes first. With nothing left, it ends the warming.
func (w *warmer) next() (*Store, *file) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var best *coldStore
	share := func(c *coldStore) int64 { return c.bytesRead / (1 + c.store.searches.Load()) }
	for _, c := range w.stores {
		if len(c.files) > 0 && (best == nil || share(c) < share(best)) {
			best = c
		}
	}
	if best == nil || w.bytesLeft <= 0 {
		w.stores = nil
		w.running.Store(false)
		return nil, nil
	}
	f := best.files[len(best.files)-1]
	best.files = best.files[:len(best.files)-1]
	best.bytesRead += f.bytes
	w.bytesLeft -= f.bytes
	return best.store, f
}

// readThrough opens the file afresh, since the system does not read ahead for the handle that searches use.
func (s *Store) readThrough(f *file, buffer []byte) {
	handle, err := s.shared.fs.Open(s.path(f.name()))
	if err != nil {
		return
	}
	defer handle.Close()
	for at := int64(0); at < f.bytes && err == nil; at += int64(len(buffer)) {
		select {
		case <-s.done:
			return
		default:
			_, err = handle.ReadAt(buffer, at)
		}
	}
}

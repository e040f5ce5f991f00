package vfs

import (
	"sync"
	"time"
)

// HungAfter is far longer than the kernel holds back a write to a disk that is only busy.
const HungAfter = 10 * time.Second

// Hangs notices a write that does not return, as behind a stuck journal or a detached
// volume. No sync then begins, so none can be timed. The zero value is ready to use.
type Hangs struct {
	writes sync.Map // *time.Time, when one began → nil
}

// Hung reports whether some write has been under way for HungAfter.
func (h *Hangs) Hung() bool {
	for began := range h.writes.Range {
		if time.Since(*began.(*time.Time)) >= HungAfter {
			return true
		}
	}
	return false
}

// Watched returns files, with each write noted in h.
func (h *Hangs) Watched(files FS) FS {
	return writers{files, func(f File, _ string) File { return watchedFile{f, h} }}
}

func (h *Hangs) begin() *time.Time {
	began := new(time.Now())
	h.writes.Store(began, nil)
	return began
}

type watchedFile struct {
	File
	hangs *Hangs
}

func (f watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.hangs.writes.Delete(f.hangs.begin())
	return f.File.WriteAt(data, offset)
}

func (f watchedFile) Reserve(offset, bytes int64) error {
	defer f.hangs.writes.Delete(f.hangs.begin())
	return f.File.Reserve(offset, bytes)
}

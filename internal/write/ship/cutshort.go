package ship

import (
	"io"
	"io/fs"
	"os"
	"time"
)

// A compressed file that ends too soon is either still being written, or was cut short.
// Whoever meets one notes it here, and it is a problem once nobody can be expected to finish it.

func (t *tracker) noteCutShort(path string, info fs.FileInfo) { t.cutShort[path] = info }

// judgeCutShort reports those that have come to rest, and forgets those that have changed, which are read again.
func (t *tracker) judgeCutShort() {
	for path, was := range t.cutShort {
		is, err := os.Stat(path)
		switch {
		case err != nil || !os.SameFile(was, is) || !unchanged(was, is):
			delete(t.cutShort, path)
		case time.Since(is.ModTime()).Abs() >= t.patience && !t.isBeingWritten(path, is):
			t.report.problem(path, io.ErrUnexpectedEOF)
			delete(t.cutShort, path)
		}
	}
}

func (t *tracker) isBeingWritten(path string, info fs.FileInfo) bool {
	handle, err := t.descriptors.open(path)
	if err != nil {
		return true // The next scan looks again.
	}
	defer handle.Close()
	f := file{content: content{handle: handle}, info: info}
	return f.mayBeWritten(false)
}

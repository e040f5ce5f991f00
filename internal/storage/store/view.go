package store

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// The names in a store's directory.
const (
	logName          = "log"
	segmentSuffix    = ".seg"
	quarantineSuffix = ".damaged"
	expiredSuffix    = ".expired"
)

func segmentName(number uint64) string { return fmt.Sprintf("%06d%s", number, segmentSuffix) }

// fileNumber returns the number that a segment's name starts with.
func fileNumber(name string) (uint64, bool) {
	digits, _, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(digits, 10, 63)
	return number, err == nil
}

// file is an open segment. It is closed when no view holds it, so a search can
// go on reading one that a merge has removed.
type file struct {
	number  uint64
	bytes   int64
	handle  vfs.File
	source  segment.Segment
	info    *segment.Info
	uncache func()
	refs    atomic.Int32
	damaged bool // under the store's mu
	// digest is the segment.Digest, or 0 if that is not known. It is under mergeMu.
	digest uint64
	// firstArrival is that of the first batch, or 0 until it has been read.
	firstArrival atomic.Int64
	// latest is nil until latestRanges has been called.
	latest atomic.Pointer[map[line.Dataset]latestRange]
	// dated is nil until datedFrom has been called.
	dated atomic.Pointer[datedEntries]
	// deleted is nil until deletedLines has read the file.
	deleted atomic.Pointer[deletedCount]
	// unmergeable is set once the file has proved unfit to be merged, and unwritable if it cannot be rewritten at all. Both last until it is closed.
	unmergeable, unwritable atomic.Bool
}

func (f *file) name() string { return segmentName(f.number) }

// openFile opens the segment at path. The caller closes the handle unless a view takes the file.
func (h *Shared) openFile(path string, number uint64) (*file, error) {
	handle, err := h.fs.Open(path)
	if err != nil {
		return nil, err
	}
	if real, ok := handle.(interface{ AdviseRandom() }); ok {
		real.AdviseRandom() // A search reads ahead by itself, where that pays.
	}
	f := &file{number: number, handle: handle}
	f.bytes, err = handle.Size()
	if err == nil {
		f.source, err = segment.Open(handle, f.bytes)
	}
	if err != nil {
		_ = handle.Close()
		return nil, err
	}
	f.info, f.uncache = f.source.Info(), segment.UseCache(f.source, h.cache)
	return f, nil
}

// openFiles calls openFile for each number. It opens many at once, since each takes a few reads of a cold disk.
func (s *Store) openFiles(numbers []uint64) ([]*file, []error) {
	// Up to few files are opened in order, which keeps a simulation repeatable.
	const atOnce, few = 16, 128
	files, errs := make([]*file, len(numbers)), make([]error, len(numbers))
	openEvery := func(first, stride int) {
		for i := first; i < len(numbers); i += stride {
			files[i], errs[i] = s.shared.openFile(s.path(segmentName(numbers[i])), numbers[i])
		}
	}
	if len(numbers) <= few {
		openEvery(0, 1)
		return files, errs
	}
	var opening sync.WaitGroup
	for first := range atOnce {
		opening.Go(func() { openEvery(first, atOnce) })
	}
	opening.Wait()
	return files, errs
}

// view is everything in a store but its active table. It never changes.
type view struct {
	files []*file // by position, with holes where files expired or were damaged
	// summaries has one for each group of the files.
	summaries []*summary
	frozen    []table
	refs      atomic.Int32
}

// release returns the files that no view holds any longer, which the caller closes.
func (v *view) release() (unused []*file) {
	if v.refs.Add(-1) > 0 {
		return nil
	}
	for _, f := range v.files {
		if f.refs.Add(-1) == 0 {
			unused = append(unused, f)
		}
	}
	return unused
}

// setView publishes a new view. The caller holds mu.
func (s *Store) setView(files []*file, frozen []table) {
	v := &view{files: files, frozen: frozen}
	v.summarizeGroups(s.view)
	v.refs.Store(1)
	for _, f := range files {
		f.refs.Add(1)
	}
	if s.view != nil {
		closeFiles(s.view.release())
	}
	s.view = v
}

// tables lists the frozen tables and then the active one. The caller holds mu.
func (s *Store) tables() []table {
	return append(s.view.frozen[:len(s.view.frozen):len(s.view.frozen)], s.active)
}

// sealed is the position before the first one in memory. The caller holds mu.
func (s *Store) sealed() line.Pos { return s.tables()[0].source.Info().First - 1 }

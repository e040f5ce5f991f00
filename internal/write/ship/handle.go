package ship

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// errMoved means that a file which was not kept open is no longer at its path.
var errMoved = errors.New("the file has moved")

// descriptors counts how many more files may be kept open.
type descriptors struct {
	free int
	// birth is birthOf, writer is hasWriter, and pause does nothing. With them a test plays another
	// file system or user, and acts between any two of a scan's system calls.
	birth  func(*os.File) int64
	writer func(*os.File) (has, known bool)
	pause  func()
}

// spareDescriptors are left for the state, the outbox, pipes and connections.
const spareDescriptors = 128

func newDescriptors() *descriptors {
	limit := syscall.Rlimit{Cur: 256}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // no system allows fewer by default
	return &descriptors{int(min(limit.Cur, 1<<20)) - spareDescriptors, birthOf, hasWriter, func() {}}
}

// handle is one file. It is kept open if a descriptor is free, and otherwise
// opened for each use, so that any number of files can be read.
type handle struct {
	path string
	id   fileID
	pool *descriptors
	kept *os.File
}

func (d *descriptors) open(path string) (*handle, error) {
	f, id, err := d.openFile(path)
	if err != nil {
		return nil, err
	}
	h := &handle{path: path, id: id, pool: d}
	h.release(f)
	return h, nil
}

func (d *descriptors) openFile(path string) (*os.File, fileID, error) {
	d.pause()
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // a pipe may have taken the name
	if err != nil {
		return nil, fileID{}, err
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return nil, fileID{}, err
	}
	return f, fileID{identityOf(info), d.birth(f)}, nil
}

// birthAt returns when the file at a path was made, or 0 if that is not known.
func (d *descriptors) birthAt(path string) int64 {
	f, id, err := d.openFile(path)
	if err == nil {
		f.Close()
	}
	return id.Born
}

func (h *handle) release(f *os.File) {
	if h.pool.free <= 0 {
		f.Close()
		return
	}
	h.kept = f
	h.pool.free--
}

func (h *handle) use(do func(*os.File) error) error {
	if h.kept != nil {
		h.pool.pause()
		return do(h.kept)
	}
	f, id, err := h.pool.openFile(h.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return errMoved
	case err != nil:
		return err
	case id != h.id:
		f.Close()
		return errMoved
	}
	defer h.release(f)
	return do(f)
}

func (h *handle) ReadAt(p []byte, offset int64) (n int, err error) {
	err = h.use(func(f *os.File) (err error) { n, err = f.ReadAt(p, offset); return err })
	return n, err
}

func (h *handle) Stat() (info fs.FileInfo, err error) {
	err = h.use(func(f *os.File) (err error) { info, err = f.Stat(); return err })
	return info, err
}

// hasWriter reports whether a program may have the file open for writing, and whether that is known.
func (h *handle) hasWriter() (has, known bool) {
	has = true
	_ = h.use(func(f *os.File) error { has, known = h.pool.writer(f); return nil }) // a failure leaves it unknown
	return has, known
}

func (h *handle) Close() {
	if h.kept != nil {
		h.kept.Close()
		h.kept = nil
		h.pool.free++
	}
}

package vfs

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// Op names an operation that a Mem can be made to fail.
type Op string

// The operations.
const (
	OpCreate  Op = "create"
	OpOpen    Op = "open"
	OpRead    Op = "read"
	OpWrite   Op = "write"
	OpSync    Op = "sync"
	OpRemove  Op = "remove"
	OpRename  Op = "rename"
	OpSyncDir Op = "syncdir"
)

// Mem is a file system in memory that knows what is durable. It is safe for
// concurrent use, and deterministic.
type Mem struct {
	mu       sync.Mutex
	dirs     map[string]bool
	files    map[string]*inode
	durable  map[string]*inode // the names as of each directory's last sync
	capacity int64
	hook     func(Op, string) error
}

type inode struct {
	data    []byte
	durable []byte
	dirty   []span // written since the last sync
	// reserved is how far the file may grow on a full disk. A crash forgets it.
	reserved int64
}

func (n *inode) allocated() int64 { return max(int64(len(n.data)), n.reserved) }

type span struct{ from, to int }

// NewMem returns an empty file system of 1 TiB.
func NewMem() *Mem {
	return &Mem{dirs: map[string]bool{}, files: map[string]*inode{}, durable: map[string]*inode{}, capacity: 1 << 40}
}

// SetHook calls hook, with no lock held, before each operation. If it returns
// an error the operation fails. A failed sync forgets that the file was
// written, as Linux does, so a later sync does not save those bytes.
func (m *Mem) SetHook(hook func(op Op, path string) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// SetCapacity sets the disk's size. A write past it fails with ENOSPC.
func (m *Mem) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Clone returns what a process would find after being killed: everything
// written, with the same parts still not durable. The hook is not copied.
func (m *Mem) Clone() *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMem()
	c.dirs, c.capacity = maps.Clone(m.dirs), m.capacity
	copies := map[*inode]*inode{}
	copyNames := func(dst, src map[string]*inode) {
		for path, n := range src {
			if copies[n] == nil {
				copies[n] = &inode{bytes.Clone(n.data), bytes.Clone(n.durable), slices.Clone(n.dirty), n.reserved}
			}
			dst[path] = copies[n]
		}
	}
	copyNames(c.files, m.files)
	copyNames(c.durable, m.durable)
	return c
}

// Crash returns what the disk would hold after a power cut, and leaves m as it
// is. With a nil rng that is only what was synced. Otherwise each unsynced name
// and sector may have reached the disk too, in any order.
func (m *Mem) Crash(rng *rand.Rand) *Mem {
	m.mu.Lock()
	defer m.mu.Unlock()
	c := NewMem()
	c.dirs, c.capacity = maps.Clone(m.dirs), m.capacity
	lucky := func() bool { return rng != nil && rng.IntN(2) == 0 }
	names := maps.Clone(m.durable)
	maps.Copy(names, m.files)
	for _, path := range slices.Sorted(maps.Keys(names)) {
		n := m.durable[path]
		if n != m.files[path] && lucky() {
			n = m.files[path]
		}
		if n == nil {
			continue
		}
		const sectorBytes = 64 // small, so that small tests tear writes too
		data := bytes.Clone(n.durable)
		whole := lucky()
		for _, d := range n.dirty {
			for at := d.from; at < d.to; at += sectorBytes - at%sectorBytes {
				if whole || lucky() {
					data = writeAt(data, n.data[at:min(d.to, at+sectorBytes-at%sectorBytes)], at)
				}
			}
		}
		c.files[path] = &inode{data: data, durable: bytes.Clone(data)}
		c.durable[path] = c.files[path]
	}
	return c
}

// Paths lists every file, sorted.
func (m *Mem) Paths() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.files))
}

// FlipBit damages a file in place, at bit modulo its length. It reports
// whether there was such a file with anything in it.
func (m *Mem) FlipBit(path string, bit uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.files[filepath.Clean(path)]
	if n == nil || len(n.data) == 0 {
		return false
	}
	at := int(bit / 8 % uint64(len(n.data)))
	n.data[at] ^= 1 << (bit % 8)
	if at < len(n.durable) {
		n.durable[at] ^= 1 << (bit % 8)
	}
	return true
}

// do runs the hook, and then fn under the lock.
func (m *Mem) do(op Op, path string, fn func(path string) error) error {
	path = filepath.Clean(path)
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	var err error
	if hook != nil {
		err = hook(op, path)
	}
	if err == nil {
		m.mu.Lock()
		err = fn(path)
		m.mu.Unlock()
	}
	if err != nil {
		return &fs.PathError{Op: string(op), Path: path, Err: err}
	}
	return nil
}

// Create implements FS.
func (m *Mem) Create(path string) (File, error) {
	n := new(inode)
	err := m.do(OpCreate, path, func(path string) error {
		if !m.dirs[filepath.Dir(path)] {
			return fs.ErrNotExist
		}
		m.files[path] = n
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &memFile{fs: m, path: path, inode: n}, nil
}

// Open implements FS.
func (m *Mem) Open(path string) (File, error) {
	f := &memFile{fs: m, path: path}
	err := m.do(OpOpen, path, func(path string) error {
		f.inode = m.files[path]
		if f.inode == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// Edit implements FS.
func (m *Mem) Edit(path string) (File, error) { return m.Open(path) }

// Remove implements FS.
func (m *Mem) Remove(path string) error {
	return m.do(OpRemove, path, func(path string) error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		delete(m.files, path)
		return nil
	})
}

// RemoveAll implements FS. It is durable at once.
func (m *Mem) RemoveAll(dir string) error {
	return m.do(OpRemove, dir, func(dir string) error {
		inside := func(path string) bool { return path == dir || strings.HasPrefix(path, dir+"/") }
		maps.DeleteFunc(m.dirs, func(path string, _ bool) bool { return inside(path) })
		maps.DeleteFunc(m.files, func(path string, _ *inode) bool { return inside(path) })
		maps.DeleteFunc(m.durable, func(path string, _ *inode) bool { return inside(path) })
		return nil
	})
}

// Rename implements FS. For a directory it is durable at once.
func (m *Mem) Rename(from, to string) error {
	return m.do(OpRename, from, func(from string) error {
		if m.dirs[from] {
			to = filepath.Clean(to)
			moveTree(m.dirs, from, to)
			moveTree(m.files, from, to)
			moveTree(m.durable, from, to)
			return nil
		}
		n := m.files[from]
		if n == nil {
			return fs.ErrNotExist
		}
		delete(m.files, from)
		m.files[filepath.Clean(to)] = n
		return nil
	})
}

// moveTree gives a new name to the directory from, and to every path inside it.
func moveTree[T any](paths map[string]T, from, to string) {
	for path, entry := range maps.Clone(paths) {
		if path == from || strings.HasPrefix(path, from+"/") {
			delete(paths, path)
			paths[to+path[len(from):]] = entry
		}
	}
}

// MkdirAll implements FS.
func (m *Mem) MkdirAll(dir string) error {
	return m.do(OpCreate, dir, func(dir string) error {
		for ; !m.dirs[dir]; dir = filepath.Dir(dir) {
			m.dirs[dir] = true
		}
		return nil
	})
}

// List implements FS.
func (m *Mem) List(dir string) ([]string, error) {
	var names []string
	err := m.do(OpOpen, dir, func(dir string) error {
		if !m.dirs[dir] {
			return fs.ErrNotExist
		}
		for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(m.dirs)), maps.Keys(m.files)) {
			if path != dir && filepath.Dir(path) == dir {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// SyncDir implements FS.
func (m *Mem) SyncDir(dir string) error {
	return m.do(OpSyncDir, dir, func(dir string) error {
		maps.DeleteFunc(m.durable, func(path string, _ *inode) bool { return filepath.Dir(path) == dir })
		for path, n := range m.files {
			if filepath.Dir(path) == dir {
				m.durable[path] = n
			}
		}
		return nil
	})
}

// Space implements FS.
func (m *Mem) Space(string) (Space, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return Space{TotalBytes: m.capacity, FreeBytes: m.free()}, nil
}

func (m *Mem) free() int64 {
	free := m.capacity
	for _, n := range m.files {
		free -= n.allocated()
	}
	return max(free, 0)
}

type memFile struct {
	fs     *Mem
	path   string
	inode  *inode
	closed bool
}

func (f *memFile) do(op Op, fn func(n *inode) error) error {
	return f.fs.do(op, f.path, func(string) error {
		if f.closed {
			return fs.ErrClosed
		}
		return fn(f.inode)
	})
}

func (f *memFile) ReadAt(p []byte, off int64) (read int, err error) {
	err = f.do(OpRead, func(n *inode) error {
		read = copy(p, n.data[min(int(off), len(n.data)):])
		return nil
	})
	if err == nil && read < len(p) {
		err = io.EOF
	}
	return read, err
}

func (f *memFile) WriteAt(p []byte, off int64) (written int, err error) {
	err = f.do(OpWrite, func(n *inode) error {
		room := max(n.allocated()+f.fs.free()-off, 0)
		written = int(min(int64(len(p)), room))
		if written > 0 {
			n.data = writeAt(n.data, p[:written], int(off))
			n.dirty = append(n.dirty, span{int(off), int(off) + written})
		}
		if written < len(p) {
			return syscall.ENOSPC
		}
		return nil
	})
	return written, err
}

func (f *memFile) Reserve(offset, bytes int64) error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if offset+bytes > f.inode.allocated()+f.fs.free() {
		return syscall.ENOSPC
	}
	f.inode.reserved = max(f.inode.reserved, offset+bytes)
	return nil
}

func (f *memFile) Sync() error {
	err := f.do(OpSync, func(n *inode) error {
		for _, d := range n.dirty {
			n.durable = writeAt(n.durable, n.data[d.from:d.to], d.from)
		}
		n.dirty = nil
		return nil
	})
	if err != nil {
		f.fs.mu.Lock()
		f.inode.dirty = nil
		f.fs.mu.Unlock()
	}
	return err
}

func (f *memFile) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return int64(len(f.inode.data)), nil
}

func (f *memFile) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.closed = true
	return nil
}

func writeAt(data, p []byte, off int) []byte {
	if grow := off + len(p) - len(data); grow > 0 {
		data = append(data, make([]byte, grow)...)
	}
	copy(data[off:], p)
	return data
}

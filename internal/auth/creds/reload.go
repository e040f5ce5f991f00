package creds

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"
)

func load[T any](path string, parse func([]byte) (T, error)) (T, error) {
	var zero T
	data, err := os.ReadFile(path)
	if err != nil {
		return zero, err
	}
	value, err := parse(data)
	if err != nil {
		return zero, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// reloading is a parsed file that follows changes on disk. While the file is
// unreadable, as in the middle of a copy, the last good value stands.
type reloading[T any] struct {
	path  string
	parse func([]byte) (T, error)

	mu    sync.Mutex
	seen  os.FileInfo
	value T
	// err is why the file has been unusable since failingSince, or nil.
	err          error
	failingSince time.Time
}

// copyTime is how long a file may be unusable and still pass for one that is being copied.
const copyTime = 2 * time.Second

func newReloading[T any](path string, parse func([]byte) (T, error)) (*reloading[T], error) {
	value, err := load(path, parse)
	return &reloading[T]{path: path, parse: parse, value: value}, err
}

// newOptional is newReloading for a file that need not exist yet.
func newOptional[T any](path string, parse func([]byte) (T, error)) (*reloading[T], error) {
	r, err := newReloading(path, parse)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	return r, err
}

func (r *reloading[T]) get() T {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reload()
	return r.value
}

// failure returns why the file cannot be used, once that has lasted. One that has never been there is no failure.
func (r *reloading[T]) failure() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reload()
	if r.seen == nil && errors.Is(r.err, fs.ErrNotExist) || r.seen != nil && time.Since(r.failingSince) < copyTime {
		return nil
	}
	return r.err
}

func (r *reloading[T]) reload() {
	info, err := os.Stat(r.path)
	if err == nil && (r.seen == nil || !isUnchanged(info, r.seen)) {
		var value T
		value, err = load(r.path, r.parse)
		if err == nil {
			r.value, r.seen = value, info
		}
	}
	if r.err == nil && err != nil {
		r.failingSince = time.Now()
	}
	r.err = err
}

// isUnchanged goes by the time of the inode's last change, which a copy cannot preserve.
func isUnchanged(a, b os.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime()) && a.Sys().(*syscall.Stat_t).Ctim == b.Sys().(*syscall.Stat_t).Ctim
}

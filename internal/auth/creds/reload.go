package creds

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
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
}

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
	info, err := os.Stat(r.path)
	if err != nil || (r.seen != nil && os.SameFile(info, r.seen) && info.ModTime().Equal(r.seen.ModTime())) {
		return r.value
	}
	if value, err := load(r.path, r.parse); err == nil {
		r.value, r.seen = value, info
	}
	return r.value
}

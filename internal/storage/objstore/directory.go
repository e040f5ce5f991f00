package objstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// partialMark follows an object's name in that of its unfinished file.
const partialMark = ".partial-"

// Directory is a Store in a file system that has hard links.
type Directory string

func (d Directory) path(name string) string {
	return filepath.Join(string(d), filepath.FromSlash(name))
}

// Create implements Store.
func (d Directory) Create(ctx context.Context, name string, data []byte) error {
	_, err := detached(ctx, d, func() (any, error) {
		partial, err := d.begin(name)
		if err != nil {
			return nil, err
		}
		defer os.Remove(partial)
		return nil, d.finish(ctx, partial, name, data)
	})
	return err
}

// CreateFenced implements Store. The unfinished file is the placeholder.
func (d Directory) CreateFenced(ctx context.Context, name string, data []byte, proceed func() error) error {
	partial, err := detached(ctx, d, func() (string, error) { return d.begin(name) })
	if err != nil {
		return err
	}
	refusal := proceed()
	_, err = detached(ctx, d, func() (any, error) {
		defer os.Remove(partial)
		if refusal != nil {
			return nil, refusal
		}
		return nil, d.finish(ctx, partial, name, data)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return ErrFenced
	}
	return err
}

// begin returns the path of a new, empty file for an object.
func (d Directory) begin(name string) (string, error) {
	dir, base := filepath.Split(d.path(name))
	if err := makeDurably(filepath.Clean(dir)); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(dir, base+partialMark)
	if err != nil {
		return "", err
	}
	return file.Name(), file.Close()
}

func (d Directory) finish(ctx context.Context, partial, name string, data []byte) error {
	dir := filepath.Dir(partial)
	file, err := os.OpenFile(partial, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	// A caller that has given up may have reused data.
	if err := errors.Join(err, file.Sync(), file.Close(), ctx.Err()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), d.path(name)); errors.Is(err, fs.ErrExist) {
		return cmp.Or(vfs.OS.SyncDir(dir), ErrExists)
	} else if err != nil {
		return err
	}
	return vfs.OS.SyncDir(dir)
}

func makeDurably(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDurably(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return vfs.OS.SyncDir(filepath.Dir(dir))
}

// Read implements Store.
func (d Directory) Read(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return detached(ctx, d, func() ([]byte, error) { return d.read(name, offset, length) })
}

func (d Directory) read(name string, offset, length int64) ([]byte, error) {
	file, err := vfs.OS.Open(d.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrAbsent
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	if length == Whole {
		size, err := file.Size()
		if err != nil {
			return nil, err
		}
		length = max(0, size-offset)
	}
	data := make([]byte, length)
	_, err = file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		return nil, ErrShort
	}
	return data, err
}

// List implements Store. It leaves out unfinished files.
func (d Directory) List(ctx context.Context, folder, after string) ([]string, error) {
	names, err := d.files(ctx, folder)
	return slices.DeleteFunc(names, func(name string) bool { return name <= after || strings.Contains(name, partialMark) }), err
}

func (d Directory) files(ctx context.Context, folder string) ([]string, error) {
	names, err := detached(ctx, d, func() ([]string, error) { return vfs.OS.List(d.path(folder)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

// Remove implements Store.
func (d Directory) Remove(ctx context.Context, name string) error {
	_, err := detached(ctx, d, func() (any, error) { return nil, d.remove(name) })
	return err
}

func (d Directory) remove(name string) error {
	if err := os.Remove(d.path(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return vfs.OS.SyncDir(filepath.Dir(d.path(name)))
}

// ListWithUnfinished is List, with what interrupted calls of Create have left. Such a name starts with its object's, and Remove takes it.
func ListWithUnfinished(ctx context.Context, s Store, folder string) ([]string, error) {
	if d, ok := s.(Directory); ok {
		return d.files(ctx, folder)
	}
	return s.List(ctx, folder, "")
}

// Settle makes the objects durable that have been seen in a folder. A Directory shows one before its creator has done that.
func Settle(ctx context.Context, s Store, folder string) error {
	if early, ok := s.(interface {
		Settle(context.Context, string) error
	}); ok {
		return early.Settle(ctx, folder)
	}
	return nil
}

// Settle is for the function of that name.
func (d Directory) Settle(ctx context.Context, folder string) error {
	_, err := detached(ctx, d, func() (any, error) { return nil, vfs.OS.SyncDir(d.path(folder)) })
	return err
}

package vfs

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
)

// ballastPieces lets the room be given up in steps, since whatever has filled
// the disk may take at once all that a write leaves over.
const ballastPieces = 4

// Ballast is files that hold room on a disk, for writes that must succeed even
// when something else has filled it to the last byte.
type Ballast struct {
	FS    FS
	Dir   string // holds the pieces, and nothing else
	Bytes int64
}

// Fill lays down the pieces that are missing.
func (b Ballast) Fill() error {
	if err := b.FS.MkdirAll(b.Dir); err != nil {
		return err
	}
	names, err := b.FS.List(b.Dir)
	if err != nil {
		return err
	}
	for i := range ballastPieces {
		name := fmt.Sprint(i)
		if slices.Contains(names, name) {
			continue
		}
		path := filepath.Join(b.Dir, name)
		if err := b.lay(path + TempSuffix); err != nil {
			_ = b.FS.Remove(path + TempSuffix) // the next Fill replaces it
			return err
		}
		if err := b.FS.Rename(path+TempSuffix, path); err != nil {
			return err
		}
	}
	return nil
}

func (b Ballast) lay(path string) error {
	f, err := b.FS.Create(path)
	if err != nil {
		return err
	}
	size := b.Bytes / ballastPieces
	err = allocate(f, size)
	if errors.Is(err, errors.ErrUnsupported) {
		_, err = f.WriteAt(make([]byte, size), 0)
	}
	return errors.Join(err, f.Close())
}

// release deletes one piece, and reports whether there was one.
func (b Ballast) release() bool {
	names, _ := b.FS.List(b.Dir) // with no directory, there is none
	for _, name := range names {
		if b.FS.Remove(filepath.Join(b.Dir, name)) == nil {
			return true
		}
	}
	return false
}

// For returns the file system, in which a write that finds no room takes it from
// the ballast, if its file is vital.
func (b Ballast) For(vital func(path string) bool) FS {
	return writers{b.FS, func(f File, path string) File {
		if !vital(path) {
			return f
		}
		return vitalFile{f, b}
	}}
}

type vitalFile struct {
	File
	ballast Ballast
}

func (f vitalFile) WriteAt(p []byte, offset int64) (int, error) {
	for {
		n, err := f.File.WriteAt(p, offset)
		if !errors.Is(err, syscall.ENOSPC) || !f.ballast.release() {
			return n, err
		}
	}
}

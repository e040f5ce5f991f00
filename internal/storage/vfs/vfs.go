// Package vfs is the small part of a file system that storage needs. OS is the
// real one. Mem is a fake that loses unsynced data in a crash and fails on demand.
//
// Nothing is durable until it is synced: a file's bytes by File.Sync, and its
// creation, renaming or removal by FS.SyncDir.
package vfs

import (
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
)

// FS is a file system. A missing file gives an error that is fs.ErrNotExist.
type FS interface {
	// Create opens an empty file to read and write, replacing any of that name.
	Create(path string) (File, error)
	// Open opens a file to read. It stays readable after it is removed.
	Open(path string) (File, error)
	// Edit opens an existing file to read and write.
	Edit(path string) (File, error)
	Remove(path string) error
	// RemoveAll removes a directory and all that it holds.
	RemoveAll(dir string) error
	// Rename moves a file within its directory, replacing any of the new name.
	// It also moves a directory, to a name that is free.
	Rename(from, to string) error
	// MkdirAll creates a directory and its parents, durably.
	MkdirAll(dir string) error
	// List returns the sorted names of a directory's entries.
	List(dir string) ([]string, error)
	SyncDir(dir string) error
	// Space describes the disk that holds dir.
	Space(dir string) (Space, error)
}

// File is an open file. ReadAt is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	// Reserve gives the file the disk's room for so many bytes from offset on. Its length and contents stay as they are.
	Reserve(offset, bytes int64) error
	// Sync makes the file's bytes and length durable. After it fails, what was
	// written before may be lost even if a later Sync succeeds.
	Sync() error
}

// Space is a disk's size and the part of it that this process may still use.
type Space struct {
	TotalBytes, FreeBytes int64
}

// ReadFile returns the whole of a file.
func ReadFile(fs FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil || size == 0 {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(f, 0, size), data); err != nil {
		return nil, err
	}
	return data, nil
}

// TempSuffix ends the name of a file that ReplaceFile has not finished.
const TempSuffix = ".tmp"

// ReplaceFile durably gives a file new contents. A crash leaves the old or the new.
func ReplaceFile(fs FS, path string, data []byte) error {
	f, err := fs.Create(path + TempSuffix)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+TempSuffix, path); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(path))
}

// ReplaceJSON is ReplaceFile for a value's indented JSON, on the machine's file system.
func ReplaceJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return ReplaceFile(OS, path, append(data, '\n'))
}

package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// ErrVanished reports that a pinned folder is no longer at its path.
var ErrVanished = errors.New("the replica's files have been deleted or moved")

// Pinned is OS, but changes nothing in a folder that has taken a pinned one's path. A store names its
// files by path, so it would otherwise write its log over that of a disk that is mounted while it runs.
// Each change goes through the handle that was checked, so no mount can come between the two.
type Pinned struct {
	osFS
	folders sync.Map // path → fs.FileInfo
}

// Pin records which folder is at a path now, and returns it.
func (p *Pinned) Pin(dir string) (fs.FileInfo, error) {
	info, err := os.Stat(dir)
	if err == nil {
		p.folders.Store(filepath.Clean(dir), info)
	}
	return info, err
}

// check takes the folder that has been opened for a path.
func (p *Pinned) check(folder *os.File, dir string) error {
	pinned, ok := p.folders.Load(filepath.Clean(dir))
	if !ok {
		return nil
	}
	now, err := folder.Stat()
	if err == nil && !os.SameFile(now, pinned.(fs.FileInfo)) {
		return ErrVanished
	}
	return err
}

// within makes a call with a handle of the folder that holds path, and the name there.
func (p *Pinned) within(op, path string, call func(folder int, name string) error) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := p.check(folder, filepath.Dir(path)); err != nil {
		return err
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = call(int(folder.Fd()), filepath.Base(path))
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: path, Err: err}
	}
	return nil
}

func (p *Pinned) open(path string, flag int) (file File, err error) {
	err = p.within("open", path, func(folder int, name string) error {
		fd, err := unix.Openat(folder, name, flag|unix.O_CLOEXEC, 0o600)
		if err == nil {
			file = osFile{os.NewFile(uintptr(fd), path)}
		}
		return err
	})
	return file, err
}

// Create implements FS.
func (p *Pinned) Create(path string) (File, error) {
	return p.open(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

// Edit implements FS.
func (p *Pinned) Edit(path string) (File, error) { return p.open(path, os.O_RDWR) }

// Remove implements FS.
func (p *Pinned) Remove(path string) error {
	return p.within("remove", path, func(folder int, name string) error {
		err := unix.Unlinkat(folder, name, 0)
		if err != nil && unix.Unlinkat(folder, name, unix.AT_REMOVEDIR) == nil {
			return nil
		}
		return err
	})
}

// Rename implements FS. A pinned folder may itself be renamed.
func (p *Pinned) Rename(from, to string) error {
	target, err := filepath.Rel(filepath.Dir(from), to)
	if err != nil {
		return err
	}
	return p.within("rename", from, func(folder int, name string) error {
		if err := p.checkEntry(folder, from); err != nil {
			return err
		}
		return unix.Renameat(folder, name, folder, target)
	})
}

// checkEntry is check, given a handle of the folder above.
func (p *Pinned) checkEntry(parent int, path string) error {
	if _, pinned := p.folders.Load(filepath.Clean(path)); !pinned {
		return nil
	}
	fd, err := unix.Openat(parent, filepath.Base(path), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	folder := os.NewFile(uintptr(fd), path)
	defer folder.Close()
	return p.check(folder, path)
}

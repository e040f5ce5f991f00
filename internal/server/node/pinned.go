package node

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// pinnedFS changes nothing in a replica's folder once another folder has taken its path. A store names
// its files by path, so it would otherwise write its log over that of a disk that is mounted while it runs.
type pinnedFS struct {
	vfs.FS
	folders sync.Map // path → fs.FileInfo
}

// pin records which folder is at a path now, and returns it.
func (p *pinnedFS) pin(dir string) (fs.FileInfo, error) {
	info, err := os.Stat(dir)
	if err == nil {
		p.folders.Store(filepath.Clean(dir), info)
	}
	return info, err
}

func (p *pinnedFS) check(path string) error {
	dir := filepath.Dir(path)
	pinned, ok := p.folders.Load(dir)
	if !ok {
		return nil
	}
	if now, err := os.Stat(dir); err == nil && !os.SameFile(now, pinned.(fs.FileInfo)) {
		return errVanished
	}
	return nil
}

func (p *pinnedFS) Create(path string) (vfs.File, error) {
	if err := p.check(path); err != nil {
		return nil, err
	}
	return p.FS.Create(path)
}

func (p *pinnedFS) Edit(path string) (vfs.File, error) {
	if err := p.check(path); err != nil {
		return nil, err
	}
	return p.FS.Edit(path)
}

func (p *pinnedFS) Remove(path string) error {
	if err := p.check(path); err != nil {
		return err
	}
	return p.FS.Remove(path)
}

func (p *pinnedFS) Rename(from, to string) error {
	if err := p.check(from); err != nil {
		return err
	}
	return p.FS.Rename(from, to)
}

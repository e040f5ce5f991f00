package rig

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const diskSize = "size=4g"

// Wipe empties the disk of a member that is not running.
func (m *Member) Wipe() error {
	entries, err := os.ReadDir(m.dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(m.dir, entry.Name())))
	}
	return errors.Join(err, m.syncDisk())
}

// syncDisk makes the rig's own changes outlast a loss of power.
func (m *Member) syncDisk() error {
	if !m.cluster.RealDisks {
		return nil
	}
	dir, err := os.Open(m.dir)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close())
}

// Snapshot copies the disk, in place of any earlier copy. The member is paused meanwhile.
func (m *Member) Snapshot() error {
	m.Pause()
	defer m.Resume()
	return errors.Join(os.RemoveAll(m.dir+".old"), os.CopyFS(m.dir+".old", os.DirFS(m.dir)))
}

// HasSnapshot reports whether RollBack can be used.
func (m *Member) HasSnapshot() bool {
	_, err := os.Stat(m.dir + ".old")
	return err == nil
}

// RollBack gives a member that is not running the disk of its last Snapshot.
func (m *Member) RollBack() error {
	return errors.Join(m.Wipe(), os.CopyFS(m.dir, os.DirFS(m.dir+".old")), m.syncDisk())
}

// HalveLogs cuts off the later half of what each replica's log holds. The node is not running.
func (m *Member) HalveLogs() error {
	logs, err := filepath.Glob(filepath.Join(m.dir, "shards", "*", "log"))
	for _, path := range logs {
		data, readErr := os.ReadFile(path)
		used := len(bytes.TrimRight(data, "\x00"))
		err = errors.Join(err, readErr, os.Truncate(path, int64(used/2)))
	}
	return errors.Join(err, m.syncDisk())
}

// FlipBits damages about that share of the files of a member that is paused or
// not running, each in a few places. It returns their names.
func (m *Member) FlipBits(r *rand.Rand, share float64) (damaged []string, err error) {
	err = fs.WalkDir(os.DirFS(m.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || r.Float64() >= share {
			return err
		}
		damaged = append(damaged, name)
		return flipBits(filepath.Join(m.dir, name), r)
	})
	return damaged, err
}

func flipBits(path string, r *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	used := len(data)
	for used > 0 && data[used-1] == 0 { // logs end in zeros that nothing reads
		used--
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for range min(used, 1+r.IntN(8)) {
		at := r.IntN(used)
		_, writeErr := file.WriteAt([]byte{data[at] ^ 1<<r.IntN(8)}, int64(at))
		err = errors.Join(err, writeErr)
	}
	return errors.Join(err, file.Close())
}

// FillDisk leaves an isolated member's file system with no room, until free is
// called. It fills it again and again, since the member may delete files.
func (m *Member) FillDisk() (free func() error, err error) {
	ballast, err := unix.Open(m.dir, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	var size int64
	grow := func(bytes int64) (err error) {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = unix.Fallocate(ballast, 0, size, bytes)
		}
		if err == nil {
			size += bytes
		}
		return err
	}
	fill, undo := func() error {
		for bytes := int64(1 << 30); bytes >= 4096; {
			if err := grow(bytes); errors.Is(err, unix.ENOSPC) {
				bytes /= 8
			} else if err != nil {
				return err
			}
		}
		return nil
	}, m.syncDisk
	if !m.cluster.RealDisks {
		// Ballast would take memory, so the file system shrinks instead. A little
		// makes what the member frees meanwhile a small share of the whole.
		fill, undo, err = m.shrink, func() error { return m.resize(diskSize) }, grow(256<<20)
	}
	if err = cmp.Or(err, fill()); err != nil {
		return nil, errors.Join(err, unix.Close(ballast))
	}
	stop := make(chan struct{})
	go func() {
		for {
			select {
			case <-stop:
				return
			case <-time.After(20 * time.Millisecond):
				_ = fill() // it has worked once, and is tried again
			}
		}
	}()
	return func() error {
		stop <- struct{}{}
		return errors.Join(unix.Close(ballast), undo())
	}, nil
}

func (m *Member) shrink() (err error) {
	for range 100 { // it fails if the member has written more meanwhile
		var stat unix.Statfs_t
		if err = unix.Statfs(m.dir, &stat); err != nil || stat.Bfree == 0 {
			break
		}
		if err = m.resize(fmt.Sprintf("nr_blocks=%d", stat.Blocks-stat.Bfree)); err == nil {
			break
		}
	}
	return err
}

func (m *Member) resize(option string) error {
	return os.NewSyscallError("mount", unix.Mount("", m.dir, "", unix.MS_REMOUNT, option))
}

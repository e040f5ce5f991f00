package rig

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// From linux/ext4.h: stop the file system dead, writing neither data nor journal.
const (
	ext4Shutdown   = 0x8004587d
	ext4NoLogFlush = 2
)

func (m *Member) image() string { return m.dir + ".ext4" }

// makeDisk mounts an isolated member's file system: memory, or with RealDisks,
// ext4 in a sparse file.
func (m *Member) makeDisk() error {
	if !m.cluster.RealDisks {
		return unix.Mount("fault", m.dir, "tmpfs", 0, diskSize)
	}
	if err := runProgram("mkfs.ext4", "-q", "-T", "largefile", "-J", "size=16", m.image(), "4g"); err != nil {
		return err
	}
	if err := m.mountImage(); err != nil {
		return err
	}
	return os.Remove(filepath.Join(m.dir, "lost+found"))
}

func (m *Member) mountImage() error {
	return runProgram("mount", "-o", "loop,discard", m.image(), m.dir)
}

func runProgram(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

// LosePower ends the process without a word to its peers, and drops whatever it
// had not synced. It needs RealDisks. The member can then be started again.
func (m *Member) LosePower() error {
	others := m.cluster.Members
	defer m.cluster.Disturb(Trouble{From: []*Member{m}, To: others, Loss: 1})()
	m.Pause() // so that it never sees its disk fail
	dir, err := os.Open(m.dir)
	if err != nil {
		return err
	}
	err = os.NewSyscallError("ext4 shutdown", unix.IoctlSetPointerInt(int(dir.Fd()), ext4Shutdown, ext4NoLogFlush))
	m.Kill()
	if err := errors.Join(err, dir.Close()); err != nil {
		return err
	}
	// A child that is being started holds this process's descriptors for a moment.
	for range 500 {
		if err = unix.Unmount(m.dir, 0); !errors.Is(err, unix.EBUSY) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	if err != nil {
		return os.NewSyscallError("umount", err)
	}
	return m.mountImage()
}

package control

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

const (
	// roomBytes lets etcd start: two files of its log, and its database.
	roomBytes = 16 << 20
	// roomFiles is more than it creates meanwhile.
	roomFiles = 8
	roomFile  = "room"
)

var errNoRoom = errors.New("the disk is full; this member takes part again once it has room")

// saysDiskIsFull reads an error's text, which is all that etcd keeps of some.
func saysDiskIsFull(text string) bool {
	return strings.Contains(text, syscall.ENOSPC.Error()) || strings.Contains(text, syscall.EDQUOT.Error())
}

// hasRoom tries to take roomBytes, in roomFiles. The free space alone says nothing of quotas, or of blocks that are kept for root.
func (m *Member) hasRoom() bool {
	path := filepath.Join(m.env.Dir, roomFile)
	for range roomFiles {
		file, err := os.Create(path)
		if err == nil {
			defer file.Close()
			_ = os.Remove(path) // the next try takes the same name
			err = unix.Fallocate(int(file.Fd()), 0, 0, roomBytes/roomFiles)
		}
		if err != nil {
			return !saysDiskIsFull(err.Error())
		}
	}
	return true
}

// stallUntilRoom takes the member out of the quorum, as if it were paused, until its disk has room.
func (m *Member) stallUntilRoom() {
	m.env.Log.Error(errNoRoom.Error())
	if e := m.etcd.Load(); e != nil {
		e.stalled.Store(true)
		e.Server.PauseSending() // The part of etcd that has stopped need not be the one that holds on to the lead.
	}
	for sleep.For(m.ctx, probeInterval) && !m.hasRoom() {
	}
	m.exitIfStopping()
}

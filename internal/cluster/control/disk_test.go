package control_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// moveToSmallDisk puts a stopped member's directory on a file system of its own, and returns a function that fills that.
func moveToSmallDisk(t *testing.T, m *clustertest.Member) (fill func()) {
	saved := filepath.Join(t.TempDir(), "saved")
	if err := os.CopyFS(saved, os.DirFS(m.Dir)); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Mount("tmpfs", m.Dir, "tmpfs", 0, "size=64m"); err != nil {
		t.Skipf("a disk that can be filled needs root: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(m.Dir, syscall.MNT_DETACH) })
	if err := os.CopyFS(m.Dir, os.DirFS(saved)); err != nil {
		t.Fatal(err)
	}
	return func() {
		file, err := os.OpenFile(filepath.Join(m.Dir, "filler"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		for block := make([]byte, 64<<10); err == nil; {
			_, err = file.Write(block)
		}
		file.Close()
	}
}

// With one inode, etcd gets as far as locking its log.
func TestControlKeepsItsDataAfterAStartThatLackedInodes(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	c.WaitFor("control to settle", diagnose.Settled)
	leaveInodes := func(free uint64) {
		for _, m := range c.Controls {
			var stat syscall.Statfs_t
			err := syscall.Statfs(m.Dir, &stat)
			limit := fmt.Sprint("nr_inodes=", stat.Files-stat.Ffree+free)
			if err = errors.Join(err, syscall.Mount("tmpfs", m.Dir, "tmpfs", syscall.MS_REMOUNT, limit)); err != nil {
				t.Fatal(err)
			}
		}
	}
	logs := func() (all string) {
		for _, m := range c.Controls {
			all += m.Output()
		}
		return all
	}
	for _, m := range c.Controls {
		m.Stop()
		moveToSmallDisk(t, m)
	}
	leaveInodes(1)
	for _, m := range c.Controls {
		m.Start()
	}
	clustertest.Eventually(t, "a member to meet the full disk", func() error {
		if out := logs(); !strings.Contains(out, "no space left") && !strings.Contains(out, "the disk is full") {
			return errors.New("none has")
		}
		return nil
	})
	leaveInodes(1000)
	c.WaitFor("control to settle again", diagnose.Settled)
	if strings.Contains(logs(), "without its data") {
		t.Fatalf("a member gave up its data:\n%s", logs())
	}
	l.check()
}

func TestControlKeepsItsDataOnAFullDisk(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	m := c.Controls[0]
	m.Stop()
	fill := moveToSmallDisk(t, m)
	m.Start()
	c.WaitFor("control to settle", diagnose.Settled)
	days := 30
	clustertest.Eventually(t, "etcd to meet the full disk", func() error {
		for range 10 {
			fill()
			days++
			c.Run("admin", "retention", fmt.Sprint(days, "d"), "--yes") // which may meet an election
		}
		if out := m.Output(); !strings.Contains(out, "the disk is full") && !strings.Contains(out, "without its data") {
			return errors.New("it has not")
		}
		return nil
	})
	clustertest.Eventually(t, "the others to take a change", func() error {
		if r := c.Run("admin", "retention", "off"); r.Code != 0 {
			return errors.New(r.Stderr)
		}
		return nil
	})
	if _, err := os.Stat(filepath.Join(m.Dir, "etcd", "joined")); err != nil || !m.Running() || strings.Contains(m.Output(), "without its data") {
		t.Fatalf("the member ended, or gave up its data: %v\n%s", err, m.Output())
	}
	if err := os.Remove(filepath.Join(m.Dir, "filler")); err != nil {
		t.Fatal(err)
	}
	c.WaitFor("the member to vote again", diagnose.Settled)
	l.check()
}

func TestEtcdsPortRefusesWebPages(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	c.WaitFor("control to settle", diagnose.Settled)
	_, portText, _ := strings.Cut(c.Controls[0].Flag("--listen"), ":")
	port, _ := strconv.Atoi(portText)
	for change, want := range map[string]int{"": http.StatusOK, "Host": http.StatusForbidden, "Origin": http.StatusForbidden} {
		r, _ := http.NewRequest(http.MethodGet, "http://"+clustertest.Address(port+2)+"/members", nil)
		r.Close = true
		if change == "Host" {
			r.Host = "rebound.example"
		} else if change != "" {
			r.Header.Set(change, "http://other.example")
		}
		clustertest.Eventually(t, "the right reply with another "+change, func() error {
			reply, err := http.DefaultClient.Do(r)
			if err != nil {
				return err
			}
			reply.Body.Close()
			if reply.StatusCode != want {
				return errors.New(reply.Status)
			}
			return nil
		})
	}
}

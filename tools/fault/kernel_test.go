//go:build external

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/tools/fault/rig"
)

// The test program plays the probe when it is started as "probe DIR [IMAGE]".
func init() {
	if len(os.Args) > 2 && os.Args[1] == "probe" {
		if err := probe(os.Args[2], os.Args[3:]); err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// probe makes each privileged call once. It shares no code with the rig, so that
// a mistake there fails a test and does not skip it.
func probe(dir string, images []string) error {
	tun, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer tun.Close()
	device, err := unix.NewIfreq("tun0")
	if err != nil {
		return err
	}
	device.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(int(tun.Fd()), unix.TUNSETIFF, device); err != nil {
		return os.NewSyscallError("making a TUN device", err)
	}
	for _, image := range images {
		if out, err := exec.Command("mount", "-o", "loop", image, dir).CombinedOutput(); err != nil {
			return fmt.Errorf("mounting a loop device: %w: %s", err, out)
		}
	}
	return errors.Join(
		os.NewSyscallError("mounting tmpfs", unix.Mount("probe", dir, "tmpfs", 0, "size=2m")),
		os.NewSyscallError("resizing tmpfs", unix.Mount("", dir, "", unix.MS_REMOUNT, "size=1m")),
	)
}

// isolate makes the run an isolated one, or skips the test if the kernel refuses that.
func isolate(t *testing.T, r *run) {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(self, "probe", t.TempDir())
	if r.RealDisks {
		if os.Geteuid() != 0 {
			t.Skip("only root may mount a loop device")
		}
		image := filepath.Join(t.TempDir(), "ext4")
		if out, err := exec.Command("mkfs.ext4", "-q", image, "8m").CombinedOutput(); err != nil {
			t.Fatalf("mkfs.ext4 (.ci/setup.d/disks.sh installs it): %v: %s", err, out)
		}
		cmd.Args = append(cmd.Args, image)
	}
	cmd.SysProcAttr = rig.Isolation()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Skipf("the kernel refuses what an isolated cluster needs: %v: %s", err, out)
	}
	r.Isolated = true
}

package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/testing/process"
)

// stopPatience is how long a member may take to heed SIGTERM.
const stopPatience = time.Minute

// Member is one machine, with one process on it. One goroutine at a time may use it.
type Member struct {
	Name, Address, Zone string
	Role                Role
	// Machine is only a node's label, which others may share.
	Machine string

	cluster *Cluster
	program string
	host    byte
	dir     string
	args    []string
	knobs   *knobs
	// spawn runs functions on a thread that is in the member's network namespace.
	// The process dies with that thread.
	spawn chan func()

	process process.Process
	// exited is closed once the latest process has ended, and any crash has been reported.
	exited chan struct{}
	// leaving is set while an exit is expected.
	leaving atomic.Bool
	// MayExitFull is set while the member may exit, if it says that its disk is full.
	MayExitFull atomic.Bool
}

func (m *Member) String() string { return m.Name }

// PID identifies the member's latest process.
func (m *Member) PID() int { return m.process.PID() }

// StatusURL is where the member serves /ready and /metrics.
func (m *Member) StatusURL() string {
	if m.Role == Gateway {
		return "https://" + m.Address
	}
	address := netip.MustParseAddrPort(m.Address)
	return "https://" + netip.AddrPortFrom(address.Addr(), address.Port()+1).String()
}

func (m *Member) file(suffix string) string {
	return filepath.Join(m.cluster.Dir, "logs", m.Name+suffix)
}

func (m *Member) prepare() (err error) {
	if err := errors.Join(os.MkdirAll(m.dir, 0o700), os.MkdirAll(filepath.Dir(m.file("")), 0o755)); err != nil {
		return err
	}
	m.knobs, err = openKnobs(m.dir + ".knobs")
	if err != nil {
		return err
	}
	m.spawn = make(chan func())
	go func() {
		runtime.LockOSThread() // for good: the thread ends with the goroutine
		for f := range m.spawn {
			f()
		}
	}()
	if !m.cluster.Isolated {
		return nil
	}
	if err := m.makeDisk(); err != nil {
		return fmt.Errorf("mounting a disk: %w", err)
	}
	return m.onThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("making a network namespace: %w", err)
		}
		if name := m.cluster.Congestion; name != "" {
			if err := os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte(name), 0); err != nil {
				return fmt.Errorf("choosing the congestion control %s: %w", name, err)
			}
		}
		return m.cluster.network.attach(m.host)
	})
}

func (m *Member) onThread(f func() error) error {
	done := make(chan error)
	m.spawn <- func() { done <- f() }
	return <-done
}

// Running reports whether the process exists, paused or not.
func (m *Member) Running() bool {
	select {
	case <-m.exited:
		return false
	default:
		return m.exited != nil
	}
}

// Start starts the process, unless it is running.
func (m *Member) Start() error {
	if m.Running() {
		return nil
	}
	log, err := os.OpenFile(m.file(".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	logged, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	cmd := exec.Command(m.program, m.args...)
	threads := 2
	if m.Role == Gateway {
		threads = max(threads, m.cluster.GatewayThreads)
	}
	cmd.Env = []string{"GOMAXPROCS=" + strconv.Itoa(threads), knobsVariable + "=" + m.knobs.path, "SHARDLIGHT_REMOTES_DIR=" + m.cluster.credentials("")}
	cmd.Stdout, cmd.Stderr = log, log
	// Linux shares the CPU between sessions, so a busy member then starves no other.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	if err := m.onThread(cmd.Start); err != nil {
		return err
	}
	exited := make(chan struct{})
	m.process, m.exited = process.Of(cmd.Process), exited
	m.leaving.Store(false)
	go func() {
		defer close(exited)
		err := cmd.Wait()
		if panicked := cmd.ProcessState.ExitCode() == 2; (panicked || !m.leaving.Load()) && !m.exitedFull(logged) {
			m.crashed(fmt.Sprintf("exited by itself (%v)", err))
		}
	}()
	return nil
}

// Upgrade has the member's next process run the present program.
func (m *Member) Upgrade() { m.program = m.cluster.Program }

// exitedFull reports whether the process, whose log began at an offset, may blame a full disk, and does.
func (m *Member) exitedFull(offset int64) bool {
	if !m.MayExitFull.Load() {
		return false
	}
	log, err := os.ReadFile(m.file(".log"))
	return err == nil && strings.Contains(string(log[offset:]), syscall.ENOSPC.Error())
}

func (m *Member) crashed(how string) {
	log, _ := os.ReadFile(m.file(".log")) // it only adds detail
	select {
	case m.cluster.Crashes <- fmt.Sprintf("%s %s; its log ends: %s", m, how, log[max(0, len(log)-400):]):
	default:
	}
}

// ExpectExit says that the process may now end by itself.
func (m *Member) ExpectExit() { m.leaving.Store(true) }

// Kill ends the process as a crash would, and waits until it has gone.
func (m *Member) Kill() {
	m.ExpectExit()
	_ = m.process.Kill() // Here and below, a signal fails only if the process has gone.
	if m.exited != nil {
		<-m.exited
	}
}

// Stop asks the process to stop, and waits until it has.
func (m *Member) Stop() {
	m.ExpectExit()
	_ = m.process.Terminate()
	select {
	case <-m.exited:
	case <-time.After(stopPatience):
		m.crashed("ignored SIGTERM")
		m.Kill()
	}
}

// Pause freezes the process, and waits until every thread has stopped.
func (m *Member) Pause() {
	_ = m.process.Pause()
	_ = m.process.AwaitPause(context.Background())
}

// Resume undoes Pause.
func (m *Member) Resume() { _ = m.process.Resume() }

// Confine keeps the process to some cores.
func (m *Member) Confine(cores *unix.CPUSet) {
	for _, thread := range m.process.Threads() {
		_ = unix.SchedSetaffinity(thread, cores) // the thread may have ended
	}
}

// CPU is the processor time that the process has used.
func (m *Member) CPU() time.Duration { return process.CPU(m.PID()) }

// PeakMemory is the most bytes that the process has had resident.
func (m *Member) PeakMemory() int64 { return process.PeakMemory(m.PID()) }

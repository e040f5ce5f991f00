package control

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"go.uber.org/zap/zapcore"
	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	// EtcdDir holds etcd's data, within a control member's directory.
	EtcdDir = "etcd"
	// joinedFile, within EtcdDir, says that the rest has reached the disk. A
	// member that lost power just after it joined could not start from its files.
	joinedFile = "joined"
	// crashFile holds the stack of the panic that ended the last run, if one did.
	crashFile = "crash"
)

func (m *Member) etcdDir() string { return filepath.Join(m.env.Dir, EtcdDir) }

func (m *Member) hasData() bool {
	_, err := os.Stat(filepath.Join(m.etcdDir(), joinedFile))
	return err == nil
}

// markJoined is for when etcd has caught up.
func (m *Member) markJoined() error {
	for _, dir := range []string{"member/snap", "member/wal", "member", ".."} {
		if err := vfs.OS.SyncDir(filepath.Join(m.etcdDir(), dir)); err != nil {
			return err
		}
	}
	return vfs.ReplaceFile(vfs.OS, filepath.Join(m.etcdDir(), joinedFile), nil)
}

// parentDeathSignal is how `up` takes its members with it. Only the first thread
// has it, which is the one that initialises packages.
var parentDeathSignal = func() (signal int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// startOver is etcd's last word on damage that it can name, such as a disk older
// than the leader remembers. By then it cannot be stopped, so the program drops
// its data and replaces itself, keeping its process ID. A full disk is no damage:
// the data is kept, and the program waits for room first.
type startOver struct{ *Member }

// OnWrite implements zapcore.CheckWriteHook.
func (m startOver) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	namesFullDisk := func(f zapcore.Field) bool {
		return f.Type == zapcore.ErrorType && saysDiskIsFull(fmt.Sprint(f.Interface))
	}
	if saysDiskIsFull(entry.Message) || slices.ContainsFunc(fields, namesFullDisk) || !m.hasRoom() {
		m.stallUntilRoom()
		replaceProgram()
	} else if m.ctx.Err() == nil {
		m.env.Log.Warn("etcd cannot go on; starting over without its data", "why", entry.Message)
		time.Sleep(lookInterval) // in case the next run meets the same
		if err := os.Remove(filepath.Join(m.etcdDir(), joinedFile)); err == nil || errors.Is(err, os.ErrNotExist) {
			m.exitIfStopping()
			replaceProgram()
		}
	}
	panic(entry.Message)
}

// replaceProgram returns only if it fails.
func replaceProgram() {
	if program, err := os.Executable(); err == nil {
		runtime.LockOSThread()
		_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0) // the value came from the kernel
		_ = syscall.Exec(program, os.Args, os.Environ())                           // the caller panics
	}
}

// exitIfStopping is for when etcd cannot be stopped, and the next program would not know of the signal.
func (m *Member) exitIfStopping() {
	if m.ctx.Err() != nil {
		os.Exit(0)
	}
}

// learnFromCrashes discards etcd's data if etcd panicked in the last run, and
// arranges for the next run to know the same. Such a panic, on a goroutine of
// etcd's own, cannot be caught, and would recur at every start.
func (m *Member) learnFromCrashes() error {
	path := filepath.Join(m.env.Dir, crashFile)
	if stack, _ := os.ReadFile(path); panickedInEtcd(stack) && !saysDiskIsFull(string(stack)) { // there is none at first
		m.env.Log.Warn("etcd crashed in the last run; discarding its data, to learn it again")
		if err := errors.Join(os.RemoveAll(m.etcdDir()), vfs.OS.SyncDir(m.env.Dir)); err != nil {
			return err
		}
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return debug.SetCrashOutput(file, debug.CrashOptions{})
}

// panickedInEtcd looks at the first goroutine of a crash, which is the culprit.
func panickedInEtcd(crash []byte) bool {
	_, stacks, _ := bytes.Cut(crash, []byte("\ngoroutine "))
	first, _, _ := bytes.Cut(stacks, []byte("\n\n"))
	return bytes.Contains(first, []byte("go.etcd.io/"))
}

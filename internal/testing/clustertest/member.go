package clustertest

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/server/local"
	"github.com/shardlight/shardlight/internal/testing/process"
)

// Member is one process, which a test may stop and start again.
type Member struct {
	*local.Member
	t       testing.TB
	process process.Process
}

// NewMember returns a process that will run the program with args, once
// started. Dir is a fresh directory, for the caller to add to Argv if needed.
func NewMember(t testing.TB, name string, args ...string) *Member {
	t.Helper()
	return newMemberIn(t, t.TempDir(), name, args...)
}

func newMemberIn(t testing.TB, dir, name string, args ...string) *Member {
	t.Helper()
	program := Binary(t)
	AwaitTurn(t)
	return adoptMember(t, &local.Member{
		Name: name, Dir: filepath.Join(dir, name), Log: filepath.Join(dir, name+".log"), Argv: append([]string{program}, args...),
	})
}

func adoptMember(t testing.TB, spec *local.Member) *Member {
	m := &Member{Member: spec, t: t}
	if spec.PID != 0 {
		m.process = process.Find(spec.PID)
	}
	t.Cleanup(func() {
		if m.Argv[1] == "up" {
			m.Stop() // so that its members have gone before their directory does
		} else if m.Running() {
			m.Kill()
		}
		checkForRaces(t, m.Name, m.Output())
		if t.Failed() {
			showLog(t, m.Log)
		}
	})
	return m
}

// Start runs the member's Argv.
func (m *Member) Start() {
	m.t.Helper()
	if m.Running() {
		m.t.Fatalf("%s is already running", m.Name)
	}
	cmd, log, err := m.Command()
	m.must(err)
	defer log.Close()
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // the process dies with this thread
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			_ = cmd.Wait()
		}
	}()
	m.must(<-started)
	m.PID, m.process = cmd.Process.Pid, process.Of(cmd.Process)
}

// Running reports whether the process exists, paused or not.
func (m *Member) Running() bool { return m.process.Running() }

// Kill ends the process as a crash would, and waits until it has gone.
func (m *Member) Kill() {
	m.t.Helper()
	_ = m.process.Kill() // Here and below, a signal fails only if the process has gone.
	m.WaitExit()
}

// Stop asks the process to stop, and waits until it has.
func (m *Member) Stop() {
	m.t.Helper()
	_ = m.process.Terminate()
	m.Resume()
	m.WaitExit()
}

// Pause freezes the process. Its connections stay open.
func (m *Member) Pause() {
	m.t.Helper()
	_ = m.process.Pause()
	Eventually(m.t, m.Name+" to pause", func() error {
		if !m.process.Paused() {
			return errors.New("a thread still runs")
		}
		return nil
	})
}

// Resume undoes Pause.
func (m *Member) Resume() { _ = m.process.Resume() }

// WaitExit waits until the process has gone.
func (m *Member) WaitExit() {
	m.t.Helper()
	Eventually(m.t, m.Name+" to exit", func() error {
		if m.Running() {
			return errors.New("it still runs")
		}
		return nil
	})
}

// Wipe empties the directory of a member that is not running.
func (m *Member) Wipe() {
	m.t.Helper()
	if m.Running() {
		m.t.Fatalf("%s is still running", m.Name)
	}
	m.must(os.RemoveAll(m.Dir))
	m.must(os.Mkdir(m.Dir, 0o700))
}

// Snapshot copies the directory of a member that is stopped or paused. The
// result puts the copy back, as an old disk.
func (m *Member) Snapshot() (rollBack func()) {
	m.t.Helper()
	copied := m.t.TempDir()
	m.must(os.CopyFS(copied, os.DirFS(m.Dir)))
	return func() {
		m.t.Helper()
		m.Wipe()
		m.must(os.CopyFS(m.Dir, os.DirFS(copied)))
	}
}

// Flag returns the value that follows a flag in Argv.
func (m *Member) Flag(name string) string { return m.Argv[slices.Index(m.Argv, name)+1] }

// Output returns all that the member has logged.
func (m *Member) Output() string {
	data, _ := os.ReadFile(m.Log) // there is none before the first start
	return string(data)
}

// Client returns a client of a gateway.
func (m *Member) Client() *client.Client {
	m.t.Helper()
	c, err := client.New(client.Config{URLs: []string{m.URL}})
	m.must(err)
	m.t.Cleanup(c.Close)
	return c
}

func (m *Member) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatalf("%s: %v", m.Name, err)
	}
}

// KillAll kills the members at the same instant, and waits until they have gone.
func KillAll(members []*Member) {
	for _, m := range members {
		_ = m.process.Kill()
	}
	for _, m := range members {
		m.WaitExit()
	}
}

package local

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/cluster/control"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

var restartDelays = backoff.Policy{Min: 500 * time.Millisecond, Max: 10 * time.Second}

const (
	// stopPatience is how long members have to stop before they are killed.
	stopPatience = 20 * time.Second
)

// supervisor owns the members' processes. All of its methods run on one
// goroutine, which is locked to its thread: the kernel kills the members when
// the thread that started them ends, and that is how none outlives even kill -9.
type supervisor struct {
	config   *Config
	manifest *Manifest
	running  map[*Member]*os.Process
	delays   map[*Member]time.Duration
	// exits and due both have room for every member, so no send blocks.
	exits chan exit
	due   chan *Member // likewise
}

type exit struct {
	member *Member
	err    error
	lived  time.Duration
}

func newSupervisor(config *Config, manifest *Manifest) *supervisor {
	count := len(manifest.Members())
	return &supervisor{
		config: config, manifest: manifest, running: map[*Member]*os.Process{}, delays: map[*Member]time.Duration{},
		exits: make(chan exit, count), due: make(chan *Member, count),
	}
}

// Command returns the command that runs the member, appending to its log. The
// process is killed when the thread that starts it ends.
func (m *Member) Command() (cmd *exec.Cmd, log io.Closer, err error) {
	file, err := os.OpenFile(m.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, nil, err
	}
	cmd = exec.Command(m.Argv[0], m.Argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(inheritedEnv(), m.Env...), file, file
	// In its own group, a member misses the terminal's Ctrl-C, and stops in turn.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return cmd, file, nil
}

func (s *supervisor) start(m *Member) error {
	cmd, log, err := m.Command()
	if err != nil {
		return err
	}
	defer log.Close()
	if m.timerSlack > 0 {
		defer slackenTimers(m.timerSlack)()
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("starting %s: %w", m.Name, err)
	}
	m.PID, s.running[m] = cmd.Process.Pid, cmd.Process
	started := time.Now()
	go func() {
		err := cmd.Wait()
		s.exits <- exit{m, err, time.Since(started)}
	}()
	return nil
}

// run starts the members and looks after them until ctx ends. It writes the
// manifest when ready is closed, and then calls announce.
func (s *supervisor) run(ctx context.Context, ready <-chan struct{}, announce func()) error {
	defer s.stopAll()
	for _, m := range s.manifest.Members() {
		if ctx.Err() != nil {
			return nil
		}
		if err := s.start(m); err != nil {
			return err
		}
	}
	path := filepath.Join(s.config.Dir, ManifestFile)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ready:
			if err := vfs.ReplaceJSON(path, s.manifest); err != nil {
				return err
			}
			ready = nil
			announce()
		case e := <-s.exits:
			if err := s.exited(e, ready != nil); err != nil {
				return err
			}
		case m := <-s.due:
			err := s.start(m)
			if err != nil {
				s.exits <- exit{member: m, err: err}
			} else if err := vfs.ReplaceJSON(path, s.manifest); err != nil {
				fmt.Fprintln(s.config.Out, err)
			}
		}
	}
}

func (s *supervisor) exited(e exit, starting bool) error {
	m := e.member
	delete(s.running, m)
	last, how := lastLine(m.Log), "exit status 0"
	if e.err != nil {
		how = e.err.Error()
	}
	switch {
	case strings.Contains(last, control.RemovedNotice):
		fmt.Fprintf(s.config.Out, "%s %s.\n", m.Name, control.RemovedNotice)
	case starting:
		return fmt.Errorf("%s stopped while the cluster was starting (%s). %s ends:\n%s", m.Name, how, m.Log, last)
	case s.config.NoRestart:
		fmt.Fprintf(s.config.Out, "%s stopped (%s), and stays down.\n", m.Name, how)
	default:
		if e.lived > restartDelays.Max {
			s.delays[m] = 0
		}
		s.delays[m] = restartDelays.Next(s.delays[m])
		fmt.Fprintf(s.config.Out, "%s stopped (%s), and restarts in %s. Its log is %s.\n", m.Name, how, s.delays[m], m.Log)
		time.AfterFunc(s.delays[m], func() { s.due <- m })
	}
	return nil
}

// stopAll stops the gateways while the nodes can still finish their requests,
// and control before it sees the nodes go.
func (s *supervisor) stopAll() {
	patience := time.After(stopPatience)
	for _, group := range [][]*Member{s.manifest.Gateways, s.manifest.Controls, s.manifest.Nodes} {
		for _, m := range group {
			if p := s.running[m]; p != nil {
				_ = p.Signal(syscall.SIGTERM) // fails only if it has just ended
				_ = p.Signal(syscall.SIGCONT)
			}
		}
		for _, m := range group {
			for s.running[m] != nil {
				select {
				case e := <-s.exits:
					delete(s.running, e.member)
				case <-patience:
					for _, p := range s.running {
						_ = p.Kill()
					}
				}
			}
		}
	}
}

func lastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	_, _ = file.Seek(-4096, io.SeekEnd) // a shorter file is read from its start
	data, _ := io.ReadAll(file)
	data = bytes.TrimSpace(data)
	return string(data[bytes.LastIndexByte(data, '\n')+1:])
}

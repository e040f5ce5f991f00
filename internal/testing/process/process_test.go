package process

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

func TestAProcessIsPausedResumedAndKilled(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	cmd := exec.CommandContext(t.Context(), "sleep", "600")
	must(cmd.Start())
	p := Find(cmd.Process.Pid)
	if !p.Running() || p.Paused() {
		t.Fatal("a new process does not run")
	}
	must(p.Pause())
	must(p.AwaitPause(t.Context()))
	if !p.Running() || Memory(p.PID()) == 0 {
		t.Fatal("a paused process counts as gone")
	}
	must(p.Resume())
	must(await(t.Context(), func() bool { return !p.Paused() }))
	must(p.Kill())
	must(p.AwaitExit(t.Context())) // It has not been reaped yet.
	_ = cmd.Wait()
	for _, gone := range []Process{p, {}} {
		if err := gone.Kill(); gone.Running() || !errors.Is(err, os.ErrProcessDone) {
			t.Errorf("killing a process that has gone: %v", err)
		}
	}
}

func TestAProcessThatIsBeingReapedStaysGone(t *testing.T) {
	for range 300 {
		cmd := exec.CommandContext(t.Context(), "true")
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		p, reaped := Find(cmd.Process.Pid), make(chan error, 1)
		for p.Running() {
		}
		go func() { reaped <- cmd.Wait() }()
		for len(reaped) == 0 {
			if p.Running() {
				t.Fatal("it runs again")
			}
		}
	}
}

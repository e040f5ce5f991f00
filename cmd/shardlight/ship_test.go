package main

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// shipPipe is a pipe that outlives each ship, as under a supervisor.
type shipPipe struct {
	t              *testing.T
	reader, writer *os.File
}

func newShipPipe(t *testing.T) *shipPipe {
	p := &shipPipe{t: t}
	var err error
	p.reader, p.writer, err = os.Pipe()
	p.must(err)
	t.Cleanup(func() { p.reader.Close(); p.writer.Close() })
	return p
}

func (p *shipPipe) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *shipPipe) command(env []string, args ...string) *exec.Cmd {
	ship := exec.CommandContext(p.t.Context(), clustertest.Binary(p.t), args...)
	ship.Stdin, ship.Env = p.reader, append(os.Environ(), env...)
	return ship
}

// feedAndKill kills a ship as soon as it has taken all of some data from the pipe.
// It does not sleep, so that the kill can fall between a read and whatever follows it.
func (p *shipPipe) feedAndKill(ship *exec.Cmd, data []byte) {
	p.must(ship.Start())
	_, err := p.writer.Write(data)
	p.must(err)
	for unread := 1; unread > 0; runtime.Gosched() {
		unread, err = unix.IoctlGetInt(int(p.reader.Fd()), unix.TIOCINQ)
		p.must(err)
	}
	p.must(ship.Process.Kill())
	_ = ship.Wait() // It reports the kill.
}

func (p *shipPipe) run(ship *exec.Cmd) {
	p.t.Helper()
	if out, err := ship.CombinedOutput(); err != nil {
		p.t.Fatalf("the next run: %v: %s", err, out)
	}
}

func shippedMessages(t *testing.T, c *clustertest.Cluster, query string) (messages []string) {
	clustertest.Eventually(t, "a complete answer", func() error {
		lines, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: query, From: "2020-01-01T00:00:00Z", Timeout: time.Minute})
		if err != nil || summary.Status != "complete" {
			return fmt.Errorf("%+v: %w", summary, err)
		}
		for _, line := range lines {
			messages = append(messages, line.Message)
		}
		return nil
	})
	return messages
}

// The next run reads something else, with other flags, and without --state in another directory.
func TestAKilledShipLosesNoLineThatItReadFromAPipe(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	empty := filepath.Join(t.TempDir(), "empty.log")
	for name, state := range map[string][]string{"own": {"--state", t.TempDir()}, "shared": nil} {
		p, env := newShipPipe(t), []string{"XDG_STATE_HOME=" + t.TempDir()}
		p.must(os.WriteFile(empty, nil, 0o600))
		args := append([]string{"ship", "--url", c.URL()}, state...)
		p.feedAndKill(p.command(env, append(args, "--field", "run="+name, "--encoding", "latin1")...), []byte("a piped caf\xe9\nunended"))
		p.must(p.reader.Close()) // or the last line could still be finished
		other := newShipPipe(t)
		for range 2 {
			other.run(other.command(env, append(args, empty)...))
		}
		if got := strings.Join(shippedMessages(t, c, "run:"+name), "|"); got != "a piped café|unended" {
			t.Errorf("with %s state, stored %q", name, got)
		}
	}
}

func longMessage(n int) string { return fmt.Sprint(n, strings.Repeat(" filler", 80), " end") }

func longRecords(count int) (text []byte) {
	for n := range count {
		text = fmt.Appendf(text, "{\"time\":\"2021-01-01T00:00:00Z\",\"message\":%q}\n", longMessage(n))
	}
	return text
}

func checkLongMessages(t *testing.T, got []string, count int) {
	t.Helper()
	for n := range max(count, len(got)) {
		if n >= min(count, len(got)) || got[n] != longMessage(n) {
			t.Fatalf("%d of %d lines are stored, and they go wrong at %d", len(got), count, n)
		}
	}
}

func gzipped(text []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(text) // A buffer does not fail.
	w.Close()
	return packed.Bytes()
}

// Each kill falls after several requests' worth of text.
func TestAPipeIsStoredOnceThroughKills(t *testing.T) {
	t.Parallel()
	const lines, kills = 20_000, 4
	plain := longRecords(lines)
	for name, data := range map[string][]byte{"plain": plain, "gzip": gzipped(plain)} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.Start(t, clustertest.Options{Shards: 1})
			p, state := newShipPipe(t), t.TempDir()
			args := []string{"ship", "--url", c.URL(), "--state", state}
			for n := range kills {
				p.feedAndKill(p.command(nil, args...), data[n*len(data)/kills:(n+1)*len(data)/kills])
			}
			p.must(p.writer.Close())
			p.run(p.command(nil, args...))
			checkLongMessages(t, shippedMessages(t, c, ""), lines)
			if left, _ := filepath.Glob(filepath.Join(state, "spool-*")); len(left) > 0 {
				t.Errorf("%q is left", left)
			}
		})
	}
}

func TestAKilledShipsGzipPipeIsStoredAsFarAsItWasTakenAndThenRefused(t *testing.T) {
	t.Parallel()
	const taken = 5000
	c, p := clustertest.Start(t, clustertest.Options{Shards: 1}), newShipPipe(t)
	args := []string{"ship", "--url", c.URL(), "--state", t.TempDir()}
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(longRecords(taken)) // A buffer does not fail.
	p.must(w.Flush())
	p.feedAndKill(p.command(nil, args...), packed.Bytes())
	packed.Reset()
	_, _ = w.Write(longRecords(100))
	p.must(w.Close())
	_, err := p.writer.Write(packed.Bytes())
	p.must(err)
	p.must(p.writer.Close())
	for range 2 {
		ship := p.command(nil, args...)
		if out, err := ship.CombinedOutput(); ship.ProcessState.ExitCode() != 1 || !bytes.Contains(out, []byte("cannot be resumed")) {
			t.Errorf("the next run: %v: %s", err, out)
		}
		checkLongMessages(t, shippedMessages(t, c, ""), taken)
	}
}

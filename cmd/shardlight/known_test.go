package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAKilledShipLosesNoLineThatItReadFromAPipe(t *testing.T) {
	known.Bug(t, "bug-killed-ship-loses-piped-lines.md", func(t *testing.T) {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		c := clustertest.Start(t, clustertest.Options{Shards: 1})
		args := []string{"ship", "--url", c.URL(), "--state", t.TempDir()}
		reader, writer, err := os.Pipe()
		must(err)
		defer reader.Close()
		defer writer.Close()
		_, err = fmt.Fprintln(writer, "a piped line")
		must(err)

		ship := exec.CommandContext(t.Context(), clustertest.Binary(t), args...)
		ship.Stdin = reader
		must(ship.Start())
		for unread := 1; unread > 0; runtime.Gosched() {
			unread, err = unix.IoctlGetInt(int(reader.Fd()), unix.TIOCINQ)
			must(err)
		}
		must(ship.Process.Kill())
		_ = ship.Wait() // It reports the kill.

		if r := c.Run(args...); r.Code != 0 {
			t.Fatalf("the next run: %+v", r)
		}
		if r := c.Run("count", "--timeout", "1m", "piped"); strings.TrimSpace(r.Stdout) != "1" {
			t.Errorf("of one line, a count gives %+v", r)
		}
	})
}

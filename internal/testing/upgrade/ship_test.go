//go:build external

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestShipGoesOnFromAnOldState(t *testing.T) { forEach(t, releases, resumeShip) }

func resumeShip(t *testing.T, old string) {
	dir, state := t.TempDir(), t.TempDir()
	log := filepath.Join(dir, "app.log")
	var want []string
	appendLines := func(path string) {
		file, err := os.OpenFile(path, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		for range 100 {
			want = append(want, fmt.Sprintf("%s INFO step %d", time.Now().UTC().Format(time.RFC3339), len(want)))
			if _, err := fmt.Fprintln(file, want[len(want)-1]); err != nil {
				t.Fatal(err)
			}
		}
	}
	c := clustertest.Start(t, clustertest.Options{Shards: 1, Program: old})
	appendLines(log)
	run(t, c, "ship", "--state", state, log)
	c.Stop()

	// While the upgrade goes on, the log grows and is rotated.
	appendLines(log)
	if err := os.Rename(log, log+".1"); err != nil {
		t.Fatal(err)
	}
	appendLines(log)
	c.Up.Argv[0] = clustertest.Binary(t)
	c.Reopen()
	c.WaitHealthy()
	run(t, c, "ship", "--state", state, log)

	lines, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: "step", From: "1h", Timeout: time.Minute})
	if err != nil || summary.Status != "complete" {
		t.Fatal(summary, err)
	}
	var got []string
	for _, l := range lines {
		got = append(got, l.Message)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("%d lines are stored of %d: %q", len(got), len(want), got)
	}
}

package main

import (
	"encoding/binary"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

func TestLinesArriveByTheClustersClock(t *testing.T) {
	t.Parallel()
	clustertest.Binary(t) // Under -short this skips the test, before the long build.
	program, err := rig.Build(t.TempDir(), rig.Hooks)
	if err != nil {
		t.Fatal(err)
	}
	behind := -30 * 24 * time.Hour / time.Second
	knobs := filepath.Join(t.TempDir(), "knobs")
	if err := os.WriteFile(knobs, append(binary.NativeEndian.AppendUint64(nil, uint64(behind)), make([]byte, 4088)...), 0o600); err != nil {
		t.Fatal(err)
	}
	c := clustertest.Start(t, clustertest.Options{Shards: 1, Gateways: 2})
	late := c.Gateways[1]
	late.Stop()
	late.Argv[0], late.Env = program, append(late.Env, "FAULT_KNOBS="+knobs)
	late.Start()
	clustertest.Eventually(t, "a line to be saved", func() error {
		response, err := http.Post(late.URL+"/api/v1/ingest", api.ContentTypeLines, strings.NewReader(`{"message":"timeless"}`))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	})

	expect := func(want string, args ...string) {
		t.Helper()
		if result := c.Run(args...); !strings.Contains(result.Stdout+result.Stderr, want) {
			t.Errorf("%q: got %+v, want %q", args, result, want)
		}
	}
	expect("timeless", "search", "--from", "1h", "--timeout", "1m", "timeless")
	expect("Backed up 1 lines", "backup", t.TempDir(), "--since", "25h")
	expect("(none now)", "admin", "retention", "14d")

	dir := t.TempDir()
	expect("Backed up", "backup", dir, "--url", late.URL)
	if m, err := backup.Open(dir); err != nil || time.Since(m.Started) > time.Hour {
		t.Errorf("a backup through the late gateway: %+v, %v", m, err)
	}
}

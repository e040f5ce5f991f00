package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/tools/internal/report"
)

// TestMainJobWithFaults is the main job on real processes, with stalls, a dead
// node and a flood. It asks for right and complete answers, not for speed.
func TestMainJobWithFaults(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 3, Args: []string{"--stall", "0.01:500ms"}})
	dir := t.TempDir()
	out, err := load(t, "run --cluster %s --out %s --rate 500 --senders 20 --history 1m --duration 5s --settle 0 --searches 10 --timeout 1m --floods 1 --kill 2s:n1",
		filepath.Join(cluster.Dir, "cluster.json"), dir)
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	summary, err := report.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	all := summary.Overall
	if all.Jobs.Jobs == 0 || all.Jobs.Complete < all.Jobs.Jobs || all.Ingest.SavedLines == 0 || all.Roles["node"].MemoryMB == 0 {
		t.Errorf("want complete answers, saved lines and measured nodes:\n%s", out)
	}
	if acks := all.Ingest.Paths; acks == nil || acks.Slowest.Parts["nodes"]*acks.Slowest.Parts["gateway"] == 0 {
		t.Errorf("the acknowledgements are not divided:\n%s", out)
	}
	cluster.Member("n1").WaitExit()
	if seconds, _ := os.ReadFile(filepath.Join(dir, "seconds.csv")); !strings.Contains(string(seconds), "kill n1") {
		t.Errorf("the kill is not in the seconds:\n%s", seconds)
	}
}

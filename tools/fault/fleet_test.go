//go:build external

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/tools/internal/report"
)

// TestFleet plays the whole timetable, shortened, on six light nodes. It asks
// for right answers and for healing, not for speed.
func TestFleet(t *testing.T) {
	t.Parallel()
	disks := shortRun(t, 0, 0)
	disks.RealDisks = true
	isolate(t, disks)
	bin, dir := t.TempDir(), filepath.Join(t.TempDir(), "run")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", bin+"/", ".", "../load").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	fleet := func(nodes string) (string, error) {
		out, err := exec.CommandContext(t.Context(), filepath.Join(bin, "fault"), "fleet", "--out", dir, "--nodes", nodes,
			"--shardlight", clustertest.Binary(t), "--load", filepath.Join(bin, "load"),
			"--shard-rate", "20", "--searches", "20", "--stretch", "0.05").CombinedOutput()
		return string(out), err
	}
	if out, err := fleet("5"); err == nil || !strings.Contains(out, "--nodes from 6") {
		t.Errorf("five nodes gave %v\n%s", err, out)
	}

	out, err := fleet("6")
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	summary, err := report.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	all := summary.Overall
	if summary.Checked == 0 || len(summary.Wrong) > 0 || all.Ingest.SavedLines == 0 || all.Roles["node"].MemoryMB == 0 || len(summary.Phases) == 0 {
		t.Errorf("want phases, checked answers, saved lines and measured nodes:\n%s", out)
	}
	for _, phase := range summary.Phases {
		if phase.Jobs.Jobs == 0 || !strings.Contains(out, " s  "+phase.Name+"\n") {
			t.Errorf("phase %q was not played under load:\n%s", phase.Name, out)
		}
	}
	if _, afterLastFault, _ := strings.Cut(out, " s  healing\n"); !strings.Contains(afterLastFault, "every shard is healthy") {
		t.Errorf("it did not heal:\n%s", out)
	}
	if _, err := os.Stat(filepath.Join(dir, "disks")); !os.IsNotExist(err) {
		t.Errorf("the disks were left behind: %v", err)
	}
	if out, err := fleet("6"); err == nil || !strings.Contains(out, "exists") {
		t.Errorf("a second run in the same directory gave %v\n%s", err, out)
	}
}

package main

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/tools/fault/judge"
	"github.com/shardlight/shardlight/tools/fault/rig"
	"github.com/shardlight/shardlight/tools/fault/traffic"
)

// TestMain lets the test program stand in for the tool, when a run starts a round.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "round" {
		main()
		return
	}
	os.Exit(m.Run())
}

// shortRun is one round at a light load.
func shortRun(t *testing.T, nodes, scenes int, faults ...string) *run {
	clustertest.AwaitTurn(t)
	return &run{rounds: 1, clusters: 1, round: round{
		Config: rig.Config{Dir: t.TempDir(), Nodes: nodes},
		Seed:   rand.Uint64N(1e9), Scenes: scenes, Faults: faults, Rates: traffic.Rates{Lines: 1000, Reads: 20, HeavyReads: 0.3},
	}}
}

// play returns the report and what the run printed.
func play(t *testing.T, r *run) (*judge.Report, string) {
	t.Helper()
	var out strings.Builder
	report, err := r.all(t.Context(), &out)
	if err != nil {
		t.Fatal(err)
	}
	if report.Tally[judge.Faults] < r.Scenes || report.Tally[judge.Answers] == 0 {
		clustertest.ShowLogs(t, r.Dir)
		t.Fatalf("too little happened:\n%s", &out)
	}
	return report, out.String()
}

// requireRight asks only for right answers, since the other rules depend on the
// machine's speed. `fault run` applies them all.
func requireRight(t *testing.T, r *run) {
	t.Helper()
	defer func() {
		if t.Failed() {
			clustertest.ShowLogs(t, r.Dir)
		}
	}()
	report, out := play(t, r)
	for rule := range report.Violations {
		if rule != judge.Deadline && rule != judge.Available && rule != judge.Recovers {
			t.Errorf("rule %q is broken:\n%s", rule, out)
		}
	}
	if report.Tally[judge.ReadBack] == 0 {
		t.Errorf("nothing was read back:\n%s", out)
	}
}

func TestPlantedBugsStillApply(t *testing.T) {
	for name, bug := range bugs {
		if _, _, err := rig.Apply(slices.Concat(rig.Hooks, rig.SmallSegments, bug)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestProcessAndDiskFaults(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill/everything", "pause/two-nodes", "old-disk/node", "flipped-bits/node"} {
		t.Run(fault, func(t *testing.T) {
			r := shortRun(t, 4, 1, fault)
			r.Program, r.BasePort = clustertest.Binary(t), clustertest.Ports(t, rig.Ports)
			requireRight(t, r)
		})
	}
}

package main

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// runBench returns what a run printed, once its answers have proved right.
func runBench(t *testing.T, flags string) string {
	t.Helper()
	var out bytes.Buffer
	cmd := newCommand()
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	cmd.SetArgs(append([]string{"--shardlight", clustertest.Binary(t), "--base-port", strconv.Itoa(clustertest.Ports(t, 100)), "--dir", t.TempDir()},
		strings.Fields(flags)...))
	if err := cmd.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	if !regexp.MustCompile(`[1-9]\d+ answers checked, 0 wrong`).Match(out.Bytes()) {
		t.Errorf("hardly an answer was checked:\n%s", &out)
	}
	return out.String()
}

func TestTinyRun(t *testing.T) {
	t.Parallel()
	out := runBench(t, "--targets job,costs,export --shape untidy --scale 0.001 --history 1h --jobs 1 --duration 1s --searches 20 --tails 3 --small-senders 20")
	for _, want := range []string{"answers checked, 0 wrong", "whole page: p99", "tails: delivered", "geometric mean", "cold disk", "bytes a line", "first line"} {
		if !strings.Contains(out, want) {
			t.Errorf("no %q in:\n%s", want, out)
		}
	}
}

func TestFieldsReadFromLongLinesAreNotWrong(t *testing.T) {
	t.Parallel()
	runBench(t, "--targets costs --shape long --rate 100 --history 10s --jobs 1")
}

func TestVerdict(t *testing.T) {
	for want, r := range map[string]row{
		"<= 0.1x met":          {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {1, 2, 90}, peer: {20}}},
		"<= 0.1x MISSED":       {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {3}, peer: {20}}},
		"<= 0.1x":              {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {3}}},
		">= 5x MISSED":         {goal: goal{leastRatio: 5}, Runs: map[string][]float64{ours: {4}, peer: {1}}},
		"<= 1.2x MISSED":       {goal: goal{ratio: 1.2}, Runs: map[string][]float64{ours: {2}, peer: {1}}},
		">= 100 MISSED":        {goal: goal{least: 100}, Runs: map[string][]float64{ours: {99}}},
		"<= 1x clickhouse met": {goal: goal{ratio: 1, versus: clickHouse}, Runs: map[string][]float64{ours: {2}, peer: {1}, clickHouse: {3}}},
		"<= 200 met":           {goal: goal{most: 200}, Runs: map[string][]float64{ours: {150}}},
	} {
		if got := r.verdict(); got != want {
			t.Errorf("%+v: %q, want %q", r, got, want)
		}
	}
}

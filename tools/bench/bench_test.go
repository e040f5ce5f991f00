package main

import (
	"bytes"
	"strconv"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/clustertest"
)

func TestTinyRun(t *testing.T) {
	var out bytes.Buffer
	cmd := newCommand()
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	cmd.SetArgs([]string{"--shardlight", clustertest.Binary(t), "--base-port", strconv.Itoa(clustertest.Ports(t, 100)), "--dir", t.TempDir(),
		"--targets", "T3,T7", "--scale", "0.001", "--jobs", "2"})
	if err := cmd.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, want := range []string{"37 answers checked, 0 wrong", "geometric mean", "disk bytes", "first line"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}

func TestVerdict(t *testing.T) {
	for want, r := range map[string]row{
		"<= 0.1x met":    {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {1, 2, 90}, peer: {20}}},
		"<= 0.1x MISSED": {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {3}, peer: {20}}},
		"<= 0.1x":        {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {3}}},
		">= 5x MISSED":   {goal: goal{ratio: 5}, Runs: map[string][]float64{ours: {4}, peer: {1}}},
		"<= 200 met":     {goal: goal{most: 200}, Runs: map[string][]float64{ours: {150}}},
	} {
		if got := r.verdict(); got != want {
			t.Errorf("%+v: %q, want %q", r, got, want)
		}
	}
}

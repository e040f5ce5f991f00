package main

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestTinyRun(t *testing.T) {
	var out bytes.Buffer
	cmd := newCommand()
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	cmd.SetArgs([]string{"--shardlight", clustertest.Binary(t), "--base-port", strconv.Itoa(clustertest.Ports(t, 100)), "--dir", t.TempDir(),
		"--targets", "job,costs,export", "--shape", "untidy", "--scale", "0.001", "--history", "1h", "--jobs", "1",
		"--duration", "1s", "--searches", "20", "--tails", "3", "--small-senders", "20"})
	if err := cmd.ExecuteContext(t.Context()); err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, want := range []string{"answers checked, 0 wrong", "whole page: p99", "tails: delivered", "geometric mean", "cold disk", "bytes a line", "first line"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
	if !regexp.MustCompile(`[1-9]\d+ answers checked, 0 wrong`).Match(out.Bytes()) {
		t.Errorf("hardly an answer was checked:\n%s", &out)
	}
}

func TestVerdict(t *testing.T) {
	for want, r := range map[string]row{
		"<= 0.1x met":          {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {1, 2, 90}, peer: {20}}},
		"<= 0.1x MISSED":       {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {3}, peer: {20}}},
		"<= 0.1x":              {goal: goal{ratio: 0.1}, Runs: map[string][]float64{ours: {3}}},
		">= 5x MISSED":         {goal: goal{ratio: 5}, Runs: map[string][]float64{ours: {4}, peer: {1}}},
		">= 100 MISSED":        {goal: goal{least: 100}, Runs: map[string][]float64{ours: {99}}},
		"<= 1x clickhouse met": {goal: goal{ratio: 1, versus: clickHouse}, Runs: map[string][]float64{ours: {2}, peer: {1}, clickHouse: {3}}},
		"<= 200 met":           {goal: goal{most: 200}, Runs: map[string][]float64{ours: {150}}},
	} {
		if got := r.verdict(); got != want {
			t.Errorf("%+v: %q, want %q", r, got, want)
		}
	}
}

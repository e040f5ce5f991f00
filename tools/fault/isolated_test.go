//go:build external

package main

import (
	"testing"

	"github.com/shardlight/shardlight/tools/fault/judge"
)

func TestIsolatedFaults(t *testing.T) {
	t.Parallel()
	r := shortRun(t, 5, 2, "storm/*", "cut/*", "full-disk/*", "stepped-clock/*", "lose/lagging-survivor")
	isolate(t, r)
	requireRight(t, r)
}

func TestPlantedBugsAreCaught(t *testing.T) {
	catches := map[string]struct {
		fault string
		rule  judge.Rule
	}{
		"early-ack":       {"full-disk/all-but-one-node", judge.Durable},
		"unsynced-ack":    {"slow-disk/all-nodes", judge.Durable},
		"no-fsync":        {"power-loss/all-nodes", judge.Present},
		"skipped-barrier": {"lose/lagging-survivor", judge.Present},
		"duplicate":       {"kill/gateway", judge.Once},
		"reorder":         {"kill/node", judge.Ordered},
		"late-reply":      {"pause/all-nodes", judge.Deadline},
	}
	for bug := range bugs {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			scenes := 3
			if bug == "skipped-barrier" { // about one scene in two shows it
				scenes = 12
			}
			r := shortRun(t, 3, scenes, catches[bug].fault)
			r.bug, r.RealDisks = bug, bug == "no-fsync"
			isolate(t, r)
			if report, out := play(t, r); report.Violations[catches[bug].rule] == 0 {
				t.Errorf("rule %q held:\n%s", catches[bug].rule, out)
			}
		})
	}
}

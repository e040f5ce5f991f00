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

func TestOperatorsWorkBesideFaults(t *testing.T) {
	t.Parallel()
	r := shortRun(t, 4, 1, "retention/*", "restore/*", "lose/*", "foreign-*/*", "swapped-*/*")
	isolate(t, r)
	requireRight(t, r)
}

func TestSettingsChangeBesideFaults(t *testing.T) {
	t.Parallel()
	r := shortRun(t, 4, 2, "settings/*")
	isolate(t, r)
	requireRight(t, r)
}

func TestARemoteFails(t *testing.T) {
	t.Parallel()
	r := shortRun(t, 3, 2, "remote-*")
	isolate(t, r)
	requireRight(t, r)
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	catches := map[string]struct {
		fault string
		rule  judge.Rule
	}{
		"early-ack":       {"pause/all-but-one-node", judge.Durable},
		"unsynced-ack":    {"slow-disk/all-nodes", judge.Durable},
		"no-fsync":        {"power-loss/everything", judge.Present}, // or the gateways would notice the rollback
		"skipped-barrier": {"lose/briefly-lagging-survivor", judge.Present},
		"duplicate":       {"kill/gateway", judge.Once},
		"reorder":         {"kill/node", judge.Ordered},
		"late-reply":      {"pause/all-nodes", judge.Deadline},
		"lone-observer":   {"spreading-cut/controllers-zone", judge.Available},

		"no-lease":           {"settings/pause-gateway", judge.Current},
		"no-receipt":         {"settings/cut-node", judge.Once},
		"shared-quota":       {"settings/quota-pause", judge.Current},
		"split-traces":       {"settings/cut-node", judge.Current},
		"unmasked-removal":   {"settings/cut-node", judge.Current},
		"summed-twice":       {"kill/node", judge.Exact},
		"late-join":          {"overload-with-faults", judge.Exact},
		"hopeful-tool":       {"pause/all-nodes", judge.Named},
		"hopeful-remote":     {"remote-pause-nodes", judge.Present},
		"unhedged-remote":    {"remote-pause-gateway", judge.Available},
		"own-clock":          {"retention/wrong-clock", judge.Present},
		"shared-horizon":     {"retention/datasets", judge.Present},
		"expired-restore":    {"restore/after-retention", judge.Present},
		"greedy-delete":      {"delete/old-disk", judge.Present},
		"unheard-boundary":   {"archive-empty-disk", judge.Present},
		"no-doubt":           {"lose/two-disks", judge.Present},
		"forgotten-node":     {"lose/across-a-cut", judge.Present},
		"torn-log":           {"lose/halved-log-and-empty-disk", judge.Present},
		"unnoticed-rollback": {"lose/two-old-disks", judge.Present},
	}
	for bug := range bugs {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			nodes := 3
			if bug == "forgotten-node" { // with no node to spare, the given-up ones simply rejoin
				nodes = 6
			}
			r := shortRun(t, nodes, 1, catches[bug].fault)
			r.bug, r.RealDisks = bug, bug == "no-fsync"
			isolate(t, r)
			const tries = 12 // some bugs show in only one scene of two
			for try := 1; ; try++ {
				report, out := play(t, r)
				if report.Violations[catches[bug].rule] > 0 {
					t.Logf("caught in scene %d", try)
					return
				}
				if try == tries {
					t.Fatalf("rule %q held:\n%s", catches[bug].rule, out)
				}
				r.Seed++
			}
		})
	}
}

func TestAZoneIsDownAndMoreGoesWrong(t *testing.T) {
	t.Parallel()
	r := shortRun(t, 9, 1, "pair/lost-disk", "pair/restart-alone", "pair/zone-returns", "pair/cut-off-with-arbiter")
	isolate(t, r)
	requireRight(t, r)
}

package diagnose

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
)

// givenUp returns the names of the nodes whose logs some shard has yet to recover.
func (d *description) givenUp() map[string]bool {
	names := map[string]bool{}
	for _, s := range d.Map.Shards {
		for _, n := range s.GivenUp {
			names[d.Map.Name(n)] = true
		}
	}
	return names
}

// lossProblems reports the doubts that keep answers partial, and the nodes that were given up.
func (d *description) lossProblems() {
	var until time.Time
	doubted := d.shards(func(s api.ShardStatus) bool {
		until = slices.MaxFunc([]time.Time{until, s.DoubtUntil}, time.Time.Compare)
		return !s.DoubtUntil.IsZero()
	})
	doubt := fmt.Sprintf("may have lost lines saved before %s, so every search is partial.", until.Format(time.RFC3339))
	d.report(Warning, "shard", doubted, doubt, doubt, "To see what may be missing, and make answers complete again, run: shardlight admin acknowledge")

	for _, r := range d.Map.Settings.UnfinishedRestores() {
		for _, name := range r.Datasets { // Each is shown only to those who may read it.
			d.out.Problems = append(d.out.Problems, api.Problem{
				Severity: Warning,
				Dataset:  name,
				Message:  fmt.Sprintf("%s: a restore is unfinished, so searches there that reach back to %s are partial.", Subject("dataset", []string{name}), timeOf(r.Latest).Format(time.RFC3339)),
				Action:   "If `shardlight restore` has stopped, run it again. To do without the rest, run: shardlight admin acknowledge",
			})
		}
	}

	givenUp := d.givenUp()
	away := d.nodes(func(n api.NodeStatus) bool { return givenUp[n.Name] && !n.Up })
	d.report(Notice, "node", away, "was given up, and may hold lines that no other node has.", "were given up, and may hold lines that no other node has.",
		"If a disk survives, start its node with the disk as it is, and the lines are copied back. Otherwise run: shardlight admin remove "+strings.Join(away, " "))
	d.report(Notice, "node", d.nodes(func(n api.NodeStatus) bool { return givenUp[n.Name] && n.Up }),
		"was given up and has returned. Its lines are being copied back.", "were given up and have returned. Their lines are being copied back.", "")

	var unchecked []string
	for _, id := range d.Map.Unchecked() {
		if name := d.Map.Name(id); !givenUp[name] && (d.heard[id] == nil || d.heard[id].Followed < d.Map.Node(id).Unchecked) {
			unchecked = append(unchecked, name)
		}
	}
	const waits = " not reported since a loss was accepted, and may hold lost lines. New shards wait for that, and so do deletes that forget their query."
	d.report(Notice, "node", unchecked, "has"+waits, "have"+waits,
		"If a disk survives, start its node with the disk as it is. Otherwise run: shardlight admin remove "+strings.Join(unchecked, " "))
}

// UncheckedError refuses a change that a node in Map.Unchecked holds up.
func UncheckedError(node string) error {
	return fmt.Errorf("%[1]s has not reported on its disk since a loss was accepted, and may hold lost lines that would come back. Start it and wait until "+
		"`shardlight status` no longer names it, or destroy its disk and run `shardlight admin remove %[1]s`", node)
}

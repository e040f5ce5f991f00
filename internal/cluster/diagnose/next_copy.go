package diagnose

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

var obstacleNames = map[placement.Obstacle]string{
	placement.Grace: api.WaitsForReturn, placement.Turn: api.WaitsForTurn,
	placement.NoTarget: api.WaitsForNode, placement.NoLastingTarget: api.WaitsForNode, placement.NoSource: api.WaitsForReplicas,
}

// waits has the words for each api.NextCopy.WaitsFor that has no time.
var waits = []struct{ name, words string }{
	{api.WaitsForTurn, "as soon as the nodes are free"},
	{api.WaitsForNode, "once another machine has a node with room"},
	{api.WaitsForReplicas, "once enough replicas work"},
	{api.WaitsForControl, "once control is back"},
}

// nextCopy is for a shard that is not healthy. It returns nil if the shard needs no copy, or has one under way.
func (d *description) nextCopy(s shardmap.Shard) *api.NextCopy {
	down := func(n shardmap.NodeID) bool { return d.heard[n] == nil }
	switch {
	case s.Learner != 0, s.Forming:
		return nil
	case d.Controller == "" && (len(s.Members) < shardmap.Copies || slices.ContainsFunc(s.Members, down)):
		return &api.NextCopy{WaitsFor: api.WaitsForControl}
	case int(s.ID) >= len(d.NextCopies) || d.NextCopies[s.ID].Obstacle == placement.NoObstacle:
		return nil
	}
	next := d.NextCopies[s.ID]
	return &api.NextCopy{WaitsFor: obstacleNames[next.Obstacle], InSeconds: int((next.In + time.Second - 1) / time.Second)}
}

// lastingProblems names the shards whose copies would fill a disk later.
func (d *description) lastingProblems() {
	refused := d.shards(func(s api.ShardStatus) bool {
		return s.Shard < len(d.NextCopies) && d.NextCopies[s.Shard].Obstacle == placement.NoLastingTarget
	})
	const why = "at two replicas, since a third would fill a disk before the retention is reached."
	d.report(Warning, "shard", refused, "stays "+why, "stay "+why, "Bring the missing nodes back. "+makeRoom)
}

// spellNextCopy completes "The copy starts".
func spellNextCopy(next *api.NextCopy) string {
	if next == nil {
		return "-"
	}
	for _, wait := range waits {
		if wait.name == next.WaitsFor {
			return wait.words
		}
	}
	return "in " + spellSeconds(next.InSeconds)
}

func spellSeconds(seconds int) string { return (time.Duration(seconds) * time.Second).String() }

func countShards(n int) string {
	if n == 1 {
		return "1 shard"
	}
	return fmt.Sprint(n, " shards")
}

// printTolerance says how many shards can take how many more failures, the worst off first.
func printTolerance(w io.Writer, c *api.Cluster) {
	var shards [shardmap.Copies]int
	unavailable := 0
	for _, s := range c.Shards {
		switch {
		case s.FailuresTolerated == nil:
			return // The controller is of an earlier release.
		case !s.Available && !s.Diverted:
			unavailable++
		default:
			shards[min(max(0, *s.FailuresTolerated), len(shards)-1)]++
		}
	}
	var parts []string
	if unavailable > 0 {
		parts = append(parts, countShards(unavailable)+" out of service")
	}
	for failures, words := range [len(shards)]string{"no more failures", "1 more failure", "2 more failures"} {
		if shards[failures] > 0 {
			parts = append(parts, countShards(shards[failures])+" can take "+words)
		}
	}
	if len(parts) > 0 {
		fmt.Fprintln(w, "Tolerance:", strings.Join(parts, "; "))
	}
}

// printNextCopies says in one line when the copies that are needed start.
func printNextCopies(w io.Writer, c *api.Cluster) {
	var seconds []int
	shards := map[string]int{}
	for _, s := range c.Shards {
		if s.NextCopy == nil {
			continue
		}
		shards[s.NextCopy.WaitsFor]++
		if s.NextCopy.WaitsFor == api.WaitsForReturn {
			seconds = append(seconds, s.NextCopy.InSeconds)
		}
	}
	var parts []string
	if len(seconds) > 0 {
		when := spellSeconds(slices.Min(seconds))
		if last := spellSeconds(slices.Max(seconds)); last != when {
			when += " to " + last
		}
		parts = append(parts, countShards(len(seconds))+" in "+when)
	}
	for _, wait := range waits {
		if shards[wait.name] > 0 {
			parts = append(parts, countShards(shards[wait.name])+" "+wait.words)
		}
	}
	if len(parts) > 0 {
		fmt.Fprintln(w, "Next copy:", strings.Join(parts, "; "))
	}
}

package diagnose

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// describeDeletions says whose disks may still hold deleted lines. A node that is up speaks
// for itself, since it may have come back with an old disk. Of the others, the map knows.
func (d *description) describeDeletions() {
	deletions := d.Map.Deletions
	if len(deletions) == 0 {
		return
	}
	status := &api.Deletions{Count: d.Map.DeleteCount(), Latest: timeOf(deletions[len(deletions)-1].At), Erasing: []string{}}
	unfinished := false
	for _, each := range deletions {
		if !each.Lost {
			status.Lines += int64(each.Lines)
		}
		unfinished = unfinished || !each.Erased
	}
	var away, lacking, working []string
	for _, n := range d.Map.Nodes {
		switch beat := d.heard[n.ID]; {
		case n.State == shardmap.Removed:
		case beat == nil && unfinished:
			status.Erasing, away = append(status.Erasing, n.Name), append(away, n.Name)
		case beat != nil && len(beat.Lacking) > 0:
			status.Erasing, lacking = append(status.Erasing, n.Name), append(lacking, n.Name)
		case beat != nil && beat.Erased < status.Count:
			status.Erasing, working = append(status.Erasing, n.Name), append(working, n.Name)
		}
	}
	status.Erased = len(status.Erasing) == 0
	d.out.Deletions = status
	if len(LostRecords(d.Heard)) == 0 { // Otherwise recordProblems speaks of them all.
		d.report(Warning, "node", lacking, "cannot get or read the record of a delete, and so answers no search.", "cannot get or read the record of a delete, and so answer no search.",
			"Give every member the same member/delete.key, which needs no restart. If they have it, see the node's log.")
	}
	d.report(Notice, "node", working, "is erasing deleted lines from its disk.", "are erasing deleted lines from their disks.",
		"That ends by itself, unless the disk is full, or shards/ there has a .misplaced folder, which only you may remove.")
	d.report(Warning, "node", away, "is down, and its disk may still hold deleted lines.", "are down, and their disks may still hold deleted lines.",
		"A node erases them when it starts. Otherwise destroy its disk, and run: shardlight admin remove NODE")
}

// LostRecords lists the records of deletes that all of these nodes lack.
func LostRecords(heard []*msg.Heartbeat) (lost []deletion.ID) {
	if len(heard) > 0 {
		lost = slices.Clone(heard[0].Lacking)
	}
	for _, beat := range heard {
		lost = slices.DeleteFunc(lost, func(id deletion.ID) bool { return !slices.Contains(beat.Lacking, id) })
	}
	return lost
}

func (d *description) recordProblems() {
	if len(LostRecords(d.Heard)) > 0 {
		d.out.Problems = append(d.out.Problems, api.Problem{
			Severity: Critical, Message: "No member that is up has the record of an earlier delete, or the key to its query, so no shard can be searched.",
			Action: "If the credentials were replaced, add the old member/delete.key to the new one. Otherwise start a node that has its disk, " +
				"or restore a backup that was taken after the last delete, with --into. Failing that, run: shardlight admin accept-loss",
		})
	}
}

func printDeletions(w io.Writer, c *api.Cluster) {
	d := c.Deletions
	if d == nil {
		return
	}
	state := "erased from every disk"
	if !d.Erased {
		state = "hidden, but may still be on the disks of " + lower(Subject("node", d.Erasing))
	}
	fmt.Fprintf(w, "Deleted:   %s, the last at %s; %s\n", counted(d.Lines, "line"), d.Latest.Format(time.RFC3339), state)
}

func counted(n int64, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

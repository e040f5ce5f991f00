package shardmap

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Every restore sends a batch to the home of its ID, so restores agree, and need no lock. The exception is a cluster that is older
// than that rule. Its batches with no key lie on any shard. Its own backups put them back there, while another cluster's
// backup, which may have the same batches, cannot know that place. A restore does look for a batch on every shard, but it cannot
// see a write that is on its way, or a lost disk. So in those two cases it is refused, or a count could have the batch twice.

// Backup names one backup.
type Backup struct {
	Cluster string
	Started int64 // in Unix nanoseconds
}

// Walk implements pb.Walker.
func (b *Backup) Walk(c *pb.Codec) {
	pb.String(c, 1, &b.Cluster)
	pb.Int(c, 2, &b.Started)
}

var errLostDisks = errors.New("this cluster is older than release 0.3.0 and has accepted a loss. Another cluster's backup may have some of the lost lines, " +
	"and counts would have those twice if a lost disk came back. Restore this cluster's own backup, or restore into a new cluster. If the lost disks are back, or gone for good, add --force")

// LockRestores returns what Restoring must be before any of a command's backups is written. The lock has no time limit, since
// a stalled gateway's write has none. Restores of one cluster's backups share it, and so does the same command run again.
func (m *Map) LockRestores(backups []Backup, force bool) ([]Backup, error) {
	switch {
	case m.HomesFromIDs:
		return nil, nil
	case force:
		return backups, nil
	}
	mayHaveOurs := func(b Backup) bool { return b.Cluster != m.Cluster && b.Started > m.Created }
	if len(m.Shards) > 1 && slices.ContainsFunc(backups, mayHaveOurs) && m.hasAcceptedLoss() {
		return nil, errLostDisks
	}
	if len(m.Restoring) == 0 || slices.Equal(m.Restoring, backups) {
		return backups, nil
	}
	held, all := m.Restoring[0], slices.Concat(m.UnlockRestores(backups), backups)
	if slices.ContainsFunc(all, func(b Backup) bool { return b.Cluster != held.Cluster }) {
		return nil, fmt.Errorf("the restore of cluster %s's backup of %s is unfinished. Wait for it, or run it again. If it has been stopped and will not be resumed, add --force",
			held.Cluster, time.Unix(0, held.Started).UTC().Format(time.RFC3339))
	}
	return all, nil
}

// UnlockRestores returns what Restoring must be once every batch of the backups is saved.
func (m *Map) UnlockRestores(backups []Backup) []Backup {
	return slices.DeleteFunc(slices.Clone(m.Restoring), func(b Backup) bool { return slices.Contains(backups, b) })
}

// hasAcceptedLoss cannot go by the doubts alone. See mayHaveLostBeforeFence.
func (m *Map) hasAcceptedLoss() bool {
	isLoss := func(d Doubt) bool { return d.Reason != RestoreReason }
	return m.OldLossNoted || slices.ContainsFunc(m.Shards, func(s Shard) bool { return s.Epoch >= leastTimedEpoch || slices.ContainsFunc(s.Doubts, isLoss) })
}

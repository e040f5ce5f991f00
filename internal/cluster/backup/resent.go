package backup

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A request that is sent again after its retention arrives anew, so one cluster's backups can have a batch with
// two arrivals. A shard keeps the first copy that it is given, and would let the lines go at that one's time.
// So the later copy is diverted, as a sender's is. A cluster with fewer shards than there are backups is given only the latest.
// So is any cluster if one backup has both, since its files are written at once, and neither copy would find the other.

// isEarlierRequest reports whether a shard's copy of a batch would stand for the backup's, and expire before it.
// One that has expired makes way by itself.
func isEarlierRequest(m *shardmap.Map, held, backedUp int64) bool {
	const shortestRetention = time.Second
	return held != 0 && held >= m.Horizon && held < backedUp-int64(shortestRetention)
}

// besideEarlier returns the shards to which a write may go, if its batch is only on those that have an earlier request's copy.
// Counts drop a diverted copy beside one at its home, so a second copy is made only then.
func besideEarlier(m *shardmap.Map, write *msg.Write, earlier []line.ShardID) []line.ShardID {
	if !slices.Contains(earlier, write.Batch.Home) {
		return earlier
	}
	for step := range line.ShardID(m.Written()) {
		if shard := (write.Shard + step) % line.ShardID(m.Written()); !slices.Contains(earlier, shard) {
			return []line.ShardID{shard}
		}
	}
	return earlier
}

// resent has the latest arrival of each batch that may have several.
type resent map[line.BatchID]int64

// resentIn returns what supersedes each backup's batches, for a restore into a cluster of so many shards.
func resentIn(backups []*Manifest, shards int) (map[*Manifest]resent, error) {
	var groups [][]*Manifest
	for _, own := range byCluster(backups) {
		if len(own) > shards {
			groups = append(groups, own)
		} else {
			groups = slices.AppendSeq(groups, slices.Chunk(own, 1))
		}
	}
	found := map[*Manifest]resent{}
	for _, group := range groups {
		latest, err := findResent(group)
		if err != nil {
			return nil, err
		}
		for _, m := range group {
			found[m] = latest
		}
	}
	return found, nil
}

// findResent reads one cluster's backups through. It cannot hold every ID, but few batches can be such a pair:
//
//   - In two backups, the later copy arrived after the earlier backup began. Either it is dated
//     before that, or the earlier copy is dated after the start of its own backup.
//   - Otherwise the two copies were stored at once, on different shards, and one is diverted.
func findResent(backups []*Manifest) (resent, error) {
	if len(backups) == 1 && len(backups[0].Files) < 2 { // Repeated cannot tell, since release 0.1.0 left it out.
		return nil, nil
	}
	backups = slices.SortedFunc(slices.Values(backups), func(a, b *Manifest) int { return a.Started.Compare(b.Started) })
	starts := make([]int64, len(backups))
	for i, m := range backups {
		starts[i] = m.Started.UnixNano()
	}
	latest, diverted := resent{}, false
	read := func() error {
		for i, m := range backups {
			err := m.eachBatch(func(line.ShardID) bool { return true }, func(b *line.Batch) {
				arrival, known := latest[b.ID]
				spansAStart := slices.ContainsFunc(starts[:i], func(start int64) bool { return b.MinTime <= start && start < b.Arrival })
				if known || b.Diverted || spansAStart || b.MinTime > starts[i] {
					latest[b.ID], diverted = max(arrival, b.Arrival), diverted || b.Diverted
				}
			})
			if err != nil {
				return err
			}
		}
		return nil
	}
	if err := read(); err != nil || !diverted {
		return latest, err
	}
	return latest, read() // A diverted batch's other copy may have been read before it.
}

// superseded returns the indexes of a page's batches that have a later copy.
func (r resent) superseded(p *page) (indexes []int) {
	for i, b := range p.batches {
		if b.Arrival < r[b.ID] {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

package merge

import "github.com/shardlight/shardlight/internal/model/line"

// A merge may also read other clusters. Each is one source, which is numbered after the shards and keeps a shard's rules.
//
// One file that is shipped to two clusters can have the same keys in both. Those are two lines, and no diverted copies.
// So lines go by key and then by the name of their cluster, and only a key that comes twice from one cluster is dropped.

// remoteFirstLines is a remote's first credit in a merge with no small limit.
const remoteFirstLines = 2048

// Place is where a line lies among those of several clusters.
type Place struct {
	Key line.Key
	// Pending is how many clusters follow the line's own, in the order of the merge. With 0, a Place covers all of its key.
	Pending int
}

// Precedes reports whether a scan meets a before b.
func (o Order) Precedes(a, b Place) bool {
	if a.Key == b.Key {
		return a.Pending > b.Pending
	}
	return o.Before(&a.Key, &b.Key)
}

// Sources counts the shards and the remotes.
func (c *Config) Sources() int { return c.Shards + c.Remotes }

// pendingAfter returns how many clusters follow a source's own.
func (c *Config) pendingAfter(source int) int {
	byName := c.RemotesBefore
	if remote := source - c.Shards; remote >= c.RemotesBefore {
		byName = remote + 1
	} else if remote >= 0 {
		byName = remote
	}
	if c.Order == Descending {
		return byName
	}
	return c.Remotes - byName
}

// remoteFirstCredit is for a remote's first grant. A round trip to it is dear, so it may send all of a page at once.
func (c *Config) remoteFirstCredit() (lines, bytes int) {
	lines = remoteFirstLines
	if c.Narrow() {
		lines = int(c.Limit)
	}
	return lines, frameBytes(lines*firstLineBytes, maxFrameBytes)
}

// LastPlace returns that of the last line emitted, or else the merge's Start.
func (m *Merge) LastPlace() Place { return Place{m.last, m.lastPending} }

// LastIsRemote reports whether the last line emitted came from another cluster.
func (m *Merge) LastIsRemote() bool { return m.lastPending != m.config.pendingAfter(-1) }

package line

import (
	"cmp"
)

// Boundary says which of a shard's batches are cold: a replica may lack those, and then finds them in the archive.
// It is immutable, and only rises. Where it is nil, no batch is cold.
type Boundary struct {
	// Before has a time for each dataset, the default one too. A batch is cold if its Latest is before that.
	Before Horizons
	// Archive is the archive's ID. The shard's catalog there has every such batch from Version on.
	Archive string
	Version uint64
	// Orphaned is the Before that the shard had reached with any earlier archive, whose lines cannot be read.
	Orphaned Horizons
}

// Latest returns the later of a batch's arrival and its last timestamp.
// Going by that, no line is cold whose timestamp is recent, however wrong its sender's clock.
func (b *Batch) Latest() int64 { return max(b.Arrival, b.MaxTime) }

// Of returns a dataset's time, or 0 if it has no cold batches.
func (c *Boundary) Of(d Dataset) int64 {
	if c == nil {
		return 0
	}
	return c.Before.Of(d)
}

// Latest returns the time from which no batch is cold, or 0.
func (c *Boundary) Latest() int64 {
	if c == nil {
		return 0
	}
	return c.Before.Latest()
}

// Covers reports whether a batch is cold.
func (c *Boundary) Covers(b *Batch) bool {
	before := c.Of(b.Dataset)
	return before != 0 && b.Latest() < before
}

// Join returns a boundary that covers what either does. That is c itself if other adds nothing.
func (c *Boundary) Join(other *Boundary) *Boundary {
	if c == nil || other == nil {
		return cmp.Or(c, other)
	}
	if c.Archive != other.Archive {
		if cmp.Or(cmp.Compare(c.Latest(), other.Latest()), cmp.Compare(c.Archive, other.Archive)) < 0 {
			c, other = other, c
		}
		other = &Boundary{Before: other.Before, Orphaned: other.Before}
	}
	before, rose := c.Before.Raise(other.Before...)
	orphaned, moreOrphaned := c.Orphaned.Raise(other.Orphaned...)
	if !rose && !moreOrphaned && other.Version <= c.Version {
		return c
	}
	return &Boundary{Before: before, Archive: c.Archive, Version: max(c.Version, other.Version), Orphaned: orphaned}
}

package line

import (
	"cmp"
	"slices"
)

// Boundary says which of a shard's batches are cold: a replica may lack those, and then finds them in the archive.
// It is immutable, and only rises. Where it is nil, no batch is cold.
type Boundary struct {
	// Before has a time for each dataset, the default one too. A batch is cold if its Latest is before that.
	Before Horizons
	// Archive is the archive's ID. The shard's catalog there has every such batch from Version on.
	Archive string
	Version uint64
	// Commits has the latest on which each node has raised the boundary. A store that was copied or has gone back
	// can have others under their numbers, so only a catalog with all of them will do.
	Commits []Commit
	// Era rises each time that the shard goes on without its earlier commits, since their lines have expired or
	// an operator has given them up. Waived is the Before of that moment.
	Era    uint64
	Waived Horizons
	// Orphaned is the Before that the shard had reached with another archive, whose lines cannot be read and were not waived.
	Orphaned Horizons
}

// Commit names one of a catalog's. Its node had found its own earlier Commit in that one's history.
type Commit struct {
	Node           uint32
	Version, Nonce uint64
}

// maxCommits bounds a boundary's. The earliest goes only once that many other nodes have built on it.
const maxCommits = 8

func (c Commit) implies(other Commit) bool {
	return c == other || c.Node == other.Node && c.Version > other.Version
}

func latestFirst(a, b Commit) int {
	return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Nonce, b.Nonce))
}

func joinCommits(all, others []Commit) (_ []Commit, grew bool) {
	for _, other := range others {
		if slices.ContainsFunc(all, func(c Commit) bool { return c.implies(other) }) || len(all) >= maxCommits && latestFirst(all[len(all)-1], other) < 0 {
			continue
		}
		all, grew = append(slices.DeleteFunc(slices.Clone(all), other.implies), other), true
		slices.SortFunc(all, latestFirst)
		all = all[:min(len(all), maxCommits)]
	}
	return all, grew
}

// NamesVersion reports whether one of the Commits is that of the Version. An earlier release names none.
func (c *Boundary) NamesVersion() bool {
	return len(c.Commits) > 0 && c.Commits[0].Version >= c.Version
}

// Proves reports whether a catalog that has c's Commits has other's too.
func (c *Boundary) Proves(other *Boundary) bool {
	if c == nil || other == nil {
		return other == nil
	}
	_, grew := joinCommits(c.Commits, other.Commits)
	return c.Archive == other.Archive && c.Era == other.Era && !grew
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
	if c.Era != other.Era || c.Archive != other.Archive {
		if cmp.Or(cmp.Compare(c.Era, other.Era), cmp.Compare(c.Latest(), other.Latest()), cmp.Compare(c.Archive, other.Archive)) < 0 {
			c, other = other, c
		}
		if _, exceeds := c.Waived.Raise(other.Before...); !exceeds {
			return c
		} else if c.Archive != other.Archive {
			other = &Boundary{Before: other.Before, Orphaned: other.Before}
		}
	}
	before, rose := c.Before.Raise(other.Before...)
	waived, moreWaived := c.Waived.Raise(other.Waived...)
	orphaned, moreOrphaned := c.Orphaned.Raise(other.Orphaned...)
	commits, moreCommits := joinCommits(c.Commits, other.Commits)
	if !rose && !moreWaived && !moreOrphaned && !moreCommits && other.Version <= c.Version {
		return c
	}
	return &Boundary{Before: before, Archive: c.Archive, Version: max(c.Version, other.Version), Commits: commits, Era: c.Era, Waived: waived, Orphaned: orphaned}
}

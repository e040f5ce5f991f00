package shardmap

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// These limits hold only before VersionDeleteVolumes, while the map lists every delete, and every node has each record in memory.
// Those that listed no line have a MaxDeletions of their own.
const (
	MaxDeletions     = 1000
	MaxDeletionBytes = 64 << 20
)

// Deletion is one delete, or a volume of them, whose record the nodes hold.
type Deletion struct {
	ID deletion.ID
	// At is when the delete was made, in Unix nanoseconds.
	At int64
	// Lines and Bytes are the record's, or 0 if there is none.
	Lines, Bytes int
	// Before is that of the record's rule, or 0 if the delete has not kept its query.
	Before int64
	// Horizon is the map's at that time, unless the delete keeps its query or a restore brought it. The delete removes every batch of the default dataset that arrived before it.
	Horizon int64
	// Erased means that every node has reported its disk to be free of the lines.
	Erased bool
	// Lost means that an operator has given up on the record, which no member had. It ends if a restore supplies the record.
	Lost bool
	// Folded is how many deletes a volume has, and otherwise 0. They were listed from Since to At.
	// Its Lines are their sum, and its Before and Horizon their latest.
	Folded int
	Since  int64
	// NamesEarlier means that the ID stands for all earlier deletes too, in the name of a request that has no key.
	NamesEarlier bool
	// Forgot is the record's ForgotQuery, if it is a volume or NamesEarlier.
	Forgot bool
	// BeforeGap means that control lost its state after this entry, and so may lack deletes that came before the next.
	BeforeGap bool
}

// Walk implements pb.Walker.
func (d *Deletion) Walk(c *pb.Codec) {
	pb.Array(c, 1, d.ID[:])
	pb.Int(c, 2, &d.At)
	pb.Uint(c, 3, &d.Lines)
	pb.Uint(c, 4, &d.Bytes)
	pb.Bool(c, 5, &d.Erased)
	pb.Int(c, 6, &d.Horizon)
	pb.Bool(c, 7, &d.Lost)
	pb.Int(c, 8, &d.Before)
	pb.Uint(c, 9, &d.Folded)
	pb.Int(c, 10, &d.Since)
	pb.Bool(c, 11, &d.NamesEarlier)
	pb.Bool(c, 12, &d.Forgot)
	pb.Bool(c, 13, &d.BeforeGap)
}

// LacksQuery reports whether the entry has a delete that covers only the lines that it found, or may have.
func (d Deletion) LacksQuery() bool {
	if d.Folded > 0 || d.NamesEarlier {
		return d.Forgot || d.Lost
	}
	return d.Before == 0 && d.HasRecord() || d.Lost
}

// HasRecord reports whether the delete listed any line, or kept its query.
func (d Deletion) HasRecord() bool { return d.Bytes > 0 }

// DeletesNothing reports whether the entry only tells nodes that a restore may bring tombstones.
func (d Deletion) DeletesNothing() bool {
	return d.HasRecord() && d.Lines == 0 && d.Before == 0 && d.Horizon == 0 && !d.NamesEarlier
}

// NeedsRecord reports whether a replica may answer only if it has the delete's record.
func (d Deletion) NeedsRecord() bool { return d.HasRecord() && !d.Lost }

// InForce reports whether the map lists a record, and has not given it up.
func (m *Map) InForce(id deletion.ID) bool {
	return slices.ContainsFunc(m.Deletions, func(d Deletion) bool { return d.ID == id && !d.Lost })
}

// SetLost gives up on some records, or takes that back.
func (m *Map) SetLost(lost bool, ids ...deletion.ID) {
	m.Deletions = slices.Clone(m.Deletions)
	for i, d := range m.Deletions {
		if slices.Contains(ids, d.ID) {
			m.Deletions[i].Lost = lost
		}
	}
}

// HasDeletion reports whether the map lists a record.
func (m *Map) HasDeletion(id deletion.ID) bool {
	return slices.ContainsFunc(m.Deletions, func(d Deletion) bool { return d.ID == id })
}

// ApplicableDeletions returns the deletes that a node may apply: those before the first for which recordOf gives nil.
// Records reach a node in any order. But epochs, requests, the archive and reports of erasure name a set of deletes
// only by its count, so a set of N must be the first N of the list.
func (m *Map) ApplicableDeletions(recordOf func(Deletion) *deletion.Record) (set deletion.Set) {
	for _, d := range m.Deletions {
		r := recordOf(d)
		if r == nil {
			break
		}
		set = append(set, r)
	}
	return set
}

// DeletedBefore returns the arrival before which the deletes have removed every batch, or 0.
func (m *Map) DeletedBefore() (horizon int64) {
	for _, d := range m.Deletions {
		horizon = max(horizon, d.Horizon)
	}
	return horizon
}

// AfterDeletes returns the earliest arrival that no delete's rule covers. A gateway gives a new line no earlier
// one, whatever the clocks say, so that a line which is sent after a delete is kept.
func (m *Map) AfterDeletes() (arrival int64) {
	for _, d := range m.Deletions {
		arrival = max(arrival, d.Before)
	}
	return arrival
}

// RoomForDeletion returns an error unless the cluster can keep one more record.
func (m *Map) RoomForDeletion(r *deletion.Record) error {
	if m.ClusterVersion >= VersionDeleteVolumes {
		return nil
	}
	if r.IsVolume() || r.Note() != nil {
		return fmt.Errorf("the record of a later release's delete %w", ErrAwaitsUpgrade)
	}
	hasLines, bytes, alike := r.Lines() > 0, len(r.Bytes()), 0
	for _, d := range m.Deletions {
		bytes += d.Bytes
		if d.Lines > 0 == hasLines {
			alike++
		}
	}
	if alike >= MaxDeletions && !hasLines {
		return fmt.Errorf("no line matches, and until every member has been upgraded, a cluster keeps at most %d deletes that found none", MaxDeletions)
	}
	if alike >= MaxDeletions {
		return fmt.Errorf("until every member has been upgraded, a cluster keeps the records of at most %d deletes, and has that many", MaxDeletions)
	}
	if bytes > MaxDeletionBytes {
		return errors.New("until every member has been upgraded, the records of a cluster's deletes may take 64 MiB in all, and this one does not fit")
	}
	return nil
}

// deletionGap is longer than it takes to drop a failed member.
const deletionGap = 5 * time.Second

// DeletionMustWait reports whether another delete is too soon. Each one's epoch starts the repair of
// a shard over, so a run of them would keep a failed member from being replaced. now is in Unix nanoseconds.
func (m *Map) DeletionMustWait(now int64, reports []Reports) bool {
	if len(m.Deletions) == 0 || time.Duration(now-m.Deletions[len(m.Deletions)-1].At).Abs() >= deletionGap {
		return false
	}
	return slices.ContainsFunc(m.Shards, func(s Shard) bool { return int(s.ID) >= len(reports) || !s.Healthy(reports[s.ID]) })
}

// AddDeletion lists a delete, unless it is in force. FenceDeletions must follow.
func (m *Map) AddDeletion(r *deletion.Record, now int64) { m.addDeletion(r, m.Horizon, now) }

// AdoptDeletion is AddDeletion for a backup's record. Nobody has asked to delete what has expired here, so it removes only its own lines.
func (m *Map) AdoptDeletion(r *deletion.Record, now int64) { m.addDeletion(r, 0, now) }

func (m *Map) addDeletion(r *deletion.Record, horizon, now int64) {
	if m.InForce(r.ID()) {
		return
	}
	for _, earlier := range m.Deletions {
		if m.ClusterVersion >= VersionDeleteVolumes { // A volume knows its members by their times.
			now = max(now, earlier.At+1)
		}
	}
	d := Deletion{At: now, Horizon: horizon}
	if m.HasDeletion(r.ID()) {
		// Its record had been given up. Fences and erasures go by the number of deletes, so that has to rise.
		m.SetLost(false, r.ID())
		binary.BigEndian.PutUint64(d.ID[:], uint64(horizon))
		binary.BigEndian.PutUint64(d.ID[8:], uint64(now))
	} else {
		d.ID, d.Lines, d.Bytes = r.ID(), r.Lines(), len(r.Bytes())
		if r.HasQuery() { // The rule finds the matches among expired lines too.
			d.Before, d.Horizon = r.Scope().Before, 0
		}
		if note := r.Note(); note != nil {
			d.NamesEarlier, d.Forgot = true, r.ForgotQuery()
			if note.Part {
				d.Horizon = 0
			}
		} else if r.IsVolume() {
			d.Folded, d.Since, d.Forgot = r.Count(), now, r.ForgotQuery()
		}
	}
	m.Deletions = append(slices.Clip(m.Deletions), d)
}

// DeletionsFenced reports whether every shard's epoch demands every delete.
func (m *Map) DeletionsFenced() bool {
	count := m.DeleteCount()
	return !slices.ContainsFunc(m.Shards, func(s Shard) bool { return s.Deletions < count })
}

// FenceDeletions gives each shard that needs one a new epoch, which demands every delete. A barrier brings
// an epoch to any replica that answers, so once two members have stored it, no replica answers without them.
func (m *Map) FenceDeletions() {
	count := m.DeleteCount()
	for i := range m.Shards {
		s := &m.Shards[i]
		if s.Deletions < count {
			s.nextEpochInTerm()
			s.Deletions = count
		}
	}
}

// DeletionsInForce reports whether two members of every shard have stored an epoch that demands so many deletes.
func (m *Map) DeletionsInForce(count int, reports []Reports) bool {
	return !slices.ContainsFunc(m.Shards, func(s Shard) bool {
		stored := s.hasQuorum(func(n NodeID) bool { return s.Proven(n, reports[s.ID]) })
		return count > 0 && (s.Deletions < count || !stored)
	})
}

// keepDeletions adds the deletes that only other lists. Neither list covers the other only after control has lost its state.
func (m *Map) keepDeletions(other *Map) {
	if slices.Equal(m.Deletions, other.Deletions) {
		return
	}
	gained := slices.DeleteFunc(slices.Clone(other.Deletions), m.Covers)
	if len(gained) == 0 {
		return
	}
	isFolded := func(d Deletion) bool { return !other.HasDeletion(d.ID) && other.Covers(d) }
	all := append(slices.DeleteFunc(slices.Clone(m.Deletions), isFolded), gained...)
	slices.SortFunc(all, func(a, b Deletion) int { return cmp.Or(cmp.Compare(a.At, b.At), bytes.Compare(a.ID[:], b.ID[:])) })
	m.Deletions = all
	if m.MayLackNodes || len(m.Unheard()) > 0 {
		m.noteGap()
	}
}

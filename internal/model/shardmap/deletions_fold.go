package shardmap

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
)

// The list of deletes stays short, since runs of its entries are folded into volumes. A fold changes neither what is
// deleted, nor DeleteCount, nor the names that gateways give requests. So it needs no epoch, and members may learn of it at any time.

const (
	// CrossedDeletes is how many of the last deletes a retry with no key is looked for across.
	CrossedDeletes = 4
	// foldedAtOnce entries make a volume, and as many of those make one that is full.
	foldedAtOnce = 32
	// maxVolumeBytes is passed only by the volume of one large record.
	maxVolumeBytes = 4 << 20
)

// Count returns how many deletes the entry stands for.
func (d Deletion) Count() int { return max(d.Folded, 1) }

// CountDeletes returns how many deletes some entries stand for.
func CountDeletes(entries []Deletion) (count int) {
	for i := range entries {
		count += max(entries[i].Folded, 1)
	}
	return count
}

// DeleteCount returns how many deletes the cluster has had. It never falls. Epochs, requests and reports name a set of deletes by it.
func (m *Map) DeleteCount() int { return CountDeletes(m.Deletions) }

// holds reports whether an entry is a volume that has taken in another. The times of a list rise, and no volume spans a gap in them.
func (d Deletion) holds(other Deletion) bool {
	return d.Folded > other.Folded && d.Since <= cmp.Or(other.Since, other.At) && other.At <= d.At
}

// Covers reports whether the map has an entry of another map of the cluster, as it is or in a volume.
func (m *Map) Covers(entry Deletion) bool {
	return slices.ContainsFunc(m.Deletions, func(d Deletion) bool { return d.ID == entry.ID || d.holds(entry) })
}

// noteGap marks the place in the list where deletes that control has forgotten would be.
func (m *Map) noteGap() {
	if len(m.Deletions) > 0 && m.ClusterVersion >= VersionDeleteVolumes {
		m.Deletions = slices.Clone(m.Deletions)
		m.Deletions[len(m.Deletions)-1].BeforeGap = true
	}
}

// foldable returns the entries on which no request's name depends.
func (m *Map) foldable() []Deletion {
	if m.ClusterVersion < VersionDeleteVolumes || len(m.Settings.UnfinishedRestores()) > 0 || len(m.Unheard()) > 0 {
		return nil
	}
	for i := len(m.Deletions) - 1 - CrossedDeletes; i > 0; i-- {
		if m.Deletions[i].NamesEarlier {
			return m.Deletions[:i]
		}
	}
	return nil
}

// NextFold returns the run of entries that is due to become a volume, or nil.
func (m *Map) NextFold() []Deletion {
	entries := m.foldable()
	for _, below := range []int{foldedAtOnce, foldedAtOnce * foldedAtOnce} {
		for start := range entries {
			if run := dueRun(entries[start:], below); run != nil {
				return run
			}
		}
	}
	return nil
}

// dueRun returns the leading entries that each stand for under so many deletes, if no later delete can add to that run.
func dueRun(entries []Deletion, below int) []Deletion {
	bytes := 0
	for i, d := range entries {
		isFull := d.Folded >= foldedAtOnce*foldedAtOnce || d.Folded > 0 && d.Bytes >= maxVolumeBytes/2
		switch {
		case isFull || d.Lost || i > 0 && (bytes+d.Bytes > maxVolumeBytes || entries[i-1].BeforeGap):
			if i > 1 || i == 1 && entries[0].Folded == 0 {
				return entries[:i]
			}
			return nil
		case d.Folded >= below || d.Erased != entries[0].Erased:
			return nil
		case i+1 >= foldedAtOnce && (below == foldedAtOnce || d.Folded > 0): // Volumes do not take in the single entries at the end.
			return entries[:i+1]
		}
		bytes += d.Bytes
	}
	return nil
}

// ErrFoldOvertaken means that the list no longer has a volume's members as a run that may be folded.
var ErrFoldOvertaken = errors.New("the list of deletes has changed")

// Fold puts a volume in the place of its members.
func (m *Map) Fold(volume *deletion.Record) error {
	parts, entries := volume.Parts(), m.foldable()
	isPart := func(d Deletion, part deletion.ID) bool {
		return !d.Lost && (d.ID == part || !d.HasRecord() && part == deletion.ID{})
	}
	for start := 0; len(parts) > 0 && start+len(parts) <= len(entries); start++ {
		run := entries[start:][:len(parts)]
		if !slices.EqualFunc(run, parts, isPart) || CountDeletes(run) != volume.Count() {
			continue
		}
		folded := Deletion{ID: volume.ID(), Bytes: volume.Size(), Folded: volume.Count(), Since: run[0].At, Erased: true, Forgot: volume.ForgotQuery()}
		for _, d := range run {
			if folded.BeforeGap {
				return ErrFoldOvertaken
			}
			folded.Since, folded.At = min(folded.Since, cmp.Or(d.Since, d.At)), max(folded.At, d.At)
			folded.Lines, folded.Before, folded.Horizon = folded.Lines+d.Lines, max(folded.Before, d.Before), max(folded.Horizon, d.Horizon)
			folded.Erased, folded.BeforeGap = folded.Erased && d.Erased, d.BeforeGap
		}
		m.Deletions = slices.Concat(m.Deletions[:start], []Deletion{folded}, m.Deletions[start+len(parts):])
		return nil
	}
	return ErrFoldOvertaken
}

package store

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Holding is how much of a dataset a store has. It includes the lines that are deleted, replaced or expired, until they leave the disk.
type Holding struct{ Lines, Bytes int64 }

// Holdings returns that of each dataset, without I/O. A segment's size is divided by the datasets' lines and text.
func (s *Store) Holdings() map[line.Dataset]Holding {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.view == nil {
		return nil
	}
	holdings := map[line.Dataset]Holding{}
	add := func(d line.Dataset, lines, bytes int64) {
		holdings[d] = Holding{holdings[d].Lines + lines, holdings[d].Bytes + bytes}
	}
	for _, sum := range s.view.summaries {
		for _, share := range sum.Datasets {
			add(share.Dataset, share.Lines, share.TextBytes)
		}
	}
	for _, t := range s.tables() {
		for share := range t.source.Info().Shares {
			add(share.Dataset, share.Lines, int64(float64(t.payloadBytes)*weightOf(share, t.source.Info())))
		}
	}
	return holdings
}

// HasDataset reports, without I/O, whether any batch is of a dataset that matches. Restrict has no effect on it.
func (x *Index) HasDataset(matches func(line.Dataset) bool) bool {
	for _, sum := range x.view.summaries {
		for _, share := range sum.Datasets {
			if matches(share.Dataset) {
				return true
			}
		}
	}
	if boundary := x.store.Boundary(); boundary != nil && slices.ContainsFunc(boundary.Before, func(h line.Horizon) bool { return matches(h.Dataset) }) {
		return true
	}
	for i := len(x.view.files); i < x.parts(); i++ {
		for share := range x.part(i).Info().Shares {
			if matches(share.Dataset) {
				return true
			}
		}
	}
	return false
}

// weightOf returns about what part of a source's size a share takes.
func weightOf(of segment.Share, info *segment.Info) float64 {
	const lineBytes = 16 // beside its text
	var all int64
	for share := range info.Shares {
		all += share.TextBytes + lineBytes*share.Lines
	}
	return float64(of.TextBytes+lineBytes*of.Lines) / float64(max(all, 1))
}

package store

import "github.com/shardlight/shardlight/internal/storage/segment"

// SetFormat sets that of the segments which the stores begin from now on. At first it is segment.Newest.
func (h *Shared) SetFormat(f segment.Format) { h.format.Store(uint32(f)) }

// Format returns the one in which to write a segment of the store's lines.
func (s *Store) Format() segment.Format { return segment.Format(s.shared.format.Load()) }

package store

import (
	"path/filepath"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// A disk is low once 80% of it is used. It is full once only the reserve is
// left, which is for sealing, for pulled batches and for the replicas' records.
const (
	lowPercentFree  = 20
	reservePercent  = 5
	maxReserveBytes = 2 << 30
)

func isLow(d vfs.Space) bool { return d.FreeBytes < d.TotalBytes/100*lowPercentFree }

// isFull is false for a disk whose size is not known.
func isFull(d vfs.Space) bool {
	return d.TotalBytes > 0 && d.FreeBytes < reserveBytes(d)
}

func reserveBytes(d vfs.Space) int64 { return min(d.TotalBytes/100*reservePercent, maxReserveBytes) }

// CanSpare reports whether a disk has room for work that can wait. That leaves twice the reserve, so that it never stops senders.
func CanSpare(d vfs.Space, bytes int64) bool {
	return d.TotalBytes == 0 || d.FreeBytes-bytes >= 2*reserveBytes(d)
}

// maxHeadroomBytes is for the batches that a shard saves between a disk's filling and control's reaction, a few seconds later.
const maxHeadroomBytes = 8 << 20

// keepHeadroom allocates room beyond the log's end, which no other program can take. A replica on a full disk can then still
// catch up and store the epochs that move its shard away. A log that has never been long gets little. The caller holds syncMu.
func (s *Store) keepHeadroom() {
	s.headroomBytes = min(max(s.headroomBytes, s.wal.Bytes()), maxHeadroomBytes)
	if CanSpare(s.shared.space(s.dir), s.headroomBytes) {
		s.wal.Reserve(s.headroomBytes)
	}
}

// LogPath returns where the store in dir keeps its log, which exists from its first Sync on.
func LogPath(dir string) string { return filepath.Join(dir, logName) }

// IsLog reports whether path is a store's log, or the one that is to replace it.
// A replica cannot take up a new epoch unless it can write there.
func IsLog(path string) bool {
	return strings.TrimSuffix(filepath.Base(path), vfs.TempSuffix) == logName
}

type diskReading struct {
	vfs.Space
	at time.Time
}

// space returns a recent reading of the disk that the process's stores share.
func (h *Shared) space(dir string) vfs.Space {
	const freshFor = 250 * time.Millisecond
	h.mu.Lock()
	last := h.disk
	h.mu.Unlock()
	if !h.manual && time.Since(last.at) < freshFor {
		return last.Space
	}
	now, err := h.fs.Space(dir)
	if err != nil {
		return last.Space // a disk that is really failing shows in the next commit
	}
	h.mu.Lock()
	last, h.disk = h.disk, diskReading{now, time.Now()}
	h.mu.Unlock()
	switch {
	case isFull(now) && !isFull(last.Space):
		h.log.Error("the disk is full; refusing writes until there is room", "free_bytes", now.FreeBytes)
	case !isFull(now) && isFull(last.Space):
		h.log.Info("the disk has room again", "free_bytes", now.FreeBytes)
	case isLow(now) && !isLow(last.Space):
		h.log.Warn("the disk is filling up; add room or set a retention", "free_bytes", now.FreeBytes)
	}
	return now
}

// RefusesWrites reports whether stores refuse writes on a disk that is so far used.
func RefusesWrites(usedBytes, totalBytes uint64) bool {
	return isFull(vfs.Space{TotalBytes: int64(totalBytes), FreeBytes: int64(totalBytes - usedBytes)})
}

// HasRoom reports whether the disk that holds dir has more than its reserve left.
func (h *Shared) HasRoom(dir string) bool { return !isFull(h.space(dir)) }

// Stats sums up a store.
type Stats struct {
	Lines, DiskBytes, MemoryBytes int64
	// OldLines are in segments of an earlier format, which have yet to be converted.
	OldLines int64
	Segments int
	Disk     vfs.Space
}

// Stats is cheap enough for every heartbeat.
func (s *Store) Stats() Stats {
	stats := Stats{Disk: s.shared.space(s.dir)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.view == nil {
		return stats
	}
	stats.Segments, stats.DiskBytes = len(s.view.files), s.logBytes
	for _, sum := range s.view.summaries {
		stats.Lines += sum.Lines - sum.ReceiptLines()
		stats.DiskBytes += sum.Bytes
		stats.OldLines += sum.oldLines
	}
	for _, t := range s.tables() {
		info := t.source.Info()
		stats.Lines += info.Lines - info.ReceiptLines()
		stats.MemoryBytes += info.Bytes
	}
	_, maskedLines := s.mask.Size()
	stats.Lines -= maskedLines
	return stats
}

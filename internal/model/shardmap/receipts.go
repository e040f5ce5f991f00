package shardmap

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// ReceiptRetention is how long a batch of line.Receipts is kept after it arrives. No setting affects it.
const ReceiptRetention = 7 * 24 * time.Hour

// ReceiptsPresent returns the time that the receipts' horizon trails, or 0 if they have none yet.
func (m *Map) ReceiptsPresent() int64 {
	horizon := m.HorizonOf(line.Receipts)
	if horizon == 0 {
		return 0
	}
	return horizon - HorizonAt(0, ReceiptRetention)
}

// MoveReceiptsPresent takes the receipts' horizon along, unless that would take it back.
// It leaves Present alone, so receipts change nothing about how lines are dated or expire.
func (m *Map) MoveReceiptsPresent(present int64) {
	m.RaiseHorizon(line.Receipts, HorizonAt(present, ReceiptRetention))
}

// Keeps reports whether a batch of a dataset may be stored: it is one of the settings', or that of the receipts.
func (m *Map) Keeps(d line.Dataset) bool {
	_, exists := m.Settings.NumberedDataset(d)
	return exists || d == line.Receipts
}

package intake_test

import (
	"context"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// heldReceipts keeps receipts in memory.
type heldReceipts map[[32]byte][]byte

func (h heldReceipts) SaveReceipt(_ context.Context, r ingest.Receipt, _ settings.Revision) error {
	h[r.Name] = r.Plan
	return nil
}

func (h heldReceipts) Recall(_ context.Context, r ingest.Receipt, _ settings.Revision) ([]byte, error) {
	return h[r.Name], nil
}

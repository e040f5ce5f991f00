package control

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// receiptClock moves the horizon of the receipts. It has a RetentionClock of its own, since the map's stands still
// while no dataset has a retention, and believes a jump of the clocks as soon as the datasets' retentions allow.
//
// Only the horizon is stored. A new controller starts the wait for a lag again, which keeps receipts longer, and never shorter.
type receiptClock struct {
	aging   shardmap.RetentionClock
	movedAt time.Duration
}

// receiptStep is how often the horizon moves.
const receiptStep = time.Minute

func (r *receiptClock) advance(d *draft, now time.Duration, ask func() (nodesTime, bool)) {
	m, elapsed := d.read(), now-r.movedAt
	present := m.ReceiptsPresent()
	if m.ClusterVersion < shardmap.VersionReceipts || present != 0 && elapsed < receiptStep {
		return
	}
	told, ok := ask()
	if !ok {
		return
	}
	r.movedAt = now
	if present == 0 {
		d.edit().MoveReceiptsPresent(told.agreed)
		return
	}
	if r.aging.Counted != present {
		r.aging = shardmap.RetentionClock{Counted: present, LagSince: present}
	}
	r.aging = r.aging.Next(max(present, min(present+int64(elapsed), told.agreed)), told.agreed, shardmap.ReceiptRetention)
	if r.aging.Counted > present {
		d.edit().MoveReceiptsPresent(r.aging.Counted)
	}
}

package replica

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A search may work on a snapshot while its barrier is under way. The log often grows meanwhile, but mostly by
// batches that were not yet saved. One that was saved, and that this replica lacked, is on both of its peers.
// So a peer has listed it by the time that the barrier passes, and the snapshot lacks nothing unless a listed batch lies past its end:
//
//	position here     7   8 | 9   10
//	                        '-- the read begins
//	a peer lists      7   8            the snapshot will do
//	a peer lists      7   8   9        it will not, whoever brought 9
//
// journal/searching/early-start.md has the measurements.

// readStart is how the replica stood when a read began.
type readStart struct {
	end         line.Pos
	incarnation msg.Incarnation
	epoch       shardmap.Epoch
	// suspect says that a rollback was being looked into. lastDebt shows whether that has begun since.
	suspect  bool
	lastDebt uint64
	boundary *line.Boundary
}

func (r *Replica) readStart() readStart {
	return readStart{r.log.End(), r.chain.last(), r.config.Epoch, r.checking() || len(r.owed) > 0 || r.recovering(), r.lastDebt, r.log.Boundary()}
}

// noteListed is for a listing all of whose batches are now in the log.
func (r *Replica) noteListed(m *msg.Listing) {
	if len(r.waiting) == 0 {
		return
	}
	for i, ref := range m.Refs {
		if !r.recent.has(ref.ID, m.Arrivals[i]) {
			r.listedThrough = r.log.End()
			return
		}
		r.listedThrough = max(r.listedThrough, r.recent.ids[ref.ID].Pos)
	}
}

// hadAll gives the HadAll of a read whose barrier has passed. Across epochs, and where
// a peer may have been rolled back, listings prove too little, so the log must not have grown at all.
func (r *Replica) hadAll(began readStart) bool {
	now := r.readStart()
	switch {
	case now.incarnation != began.incarnation || now.boundary != began.boundary:
		return false
	case began.suspect || now.lastDebt != began.lastDebt || now.epoch != began.epoch:
		return now.end == began.end
	}
	return r.listedThrough <= began.end
}

package replica

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A proof pulls from every peer, since the disk may be an old copy that has lost a batch which only one
// of them holds. So a replica that restarted beside a dead peer could never be proven.
//
// The machine's memory outlives the process, and does not go back with the disk. A proven replica leaves a receipt
// there for each sync, before it says anything that rests on that sync. If the next run finds all of that on its disk,
// it is intact: the restart has cost no more than a pause. It still pulls from one peer, because the disk may
// have run on another machine since the receipt. Such a run had no receipt, so it told every peer of itself.

// everyPeerWithin is how long an intact replica tries for the usual proof, which also gathers every peer's marks.
const everyPeerWithin = time.Second

// Receipt is what a proven replica last made durable. The zero value claims nothing.
type Receipt struct {
	Run   msg.Incarnation
	Saves uint64 // of the record
	End   line.Pos
}

// Memory keeps a replica's receipt from one run to the next, apart from its disk. It may
// forget the receipt, as in a loss of power, but must never give an earlier one.
type Memory interface {
	Load() Receipt
	// Store must not block.
	Store(Receipt)
}

// footing is what a replica knew of its disk as it started.
type footing uint8

const (
	unknownDisk footing = iota
	// intactDisk meets its receipt, and waits for every peer all the same.
	intactDisk
	// onePeerSuffices follows intactDisk, after everyPeerWithin.
	onePeerSuffices
)

type receipts struct {
	memory    Memory
	receipt   Receipt // the one in memory
	footing   footing
	startedAt time.Time
}

// start begins the replica's first incarnation in this process.
func (r *Replica) start() {
	if r.memory != nil {
		r.receipt = r.memory.Load()
	}
	intact := !r.lost && r.receipt.Run != 0 && r.receipt.Run == r.chain.last() && r.receipt.Saves <= r.saves && r.receipt.End <= r.end
	caughtUpAs := r.caughtUpAs
	r.reincarnate(0)
	if intact {
		r.footing, r.startedAt, r.caughtUpAs = intactDisk, r.now, caughtUpAs
	}
}

// intact reports whether the replica started with all that it ever had, and nothing has told against that since.
func (r *Replica) intact() bool { return r.footing != unknownDisk }

// restsOnOnePeer reports whether a round of the proof is done without some peer.
func (r *Replica) restsOnOnePeer(covered func(*peer) bool) bool {
	return r.footing == onePeerSuffices && !r.config.Forming &&
		slices.ContainsFunc(r.peers, func(p *peer) bool { return p.remembers && covered(p) })
}

func (r *Replica) advanceFooting() {
	if r.footing != intactDisk || r.proven || !r.due(r.startedAt.Add(everyPeerWithin)) {
		return
	}
	r.footing = onePeerSuffices
	for _, p := range r.peers {
		p.pullAt = r.now
	}
}

// leaveReceipt must follow each sync, and each event that could end a proof's worth.
func (r *Replica) leaveReceipt() {
	receipt := r.receipt
	switch {
	case !r.proven && !r.intact(), r.provenAlone, r.witnessing != needsNoWitness:
		receipt = Receipt{}
	case r.syncFailed, r.stalled: // The replica may now make promises from memory.
		receipt = Receipt{}
	case r.storedRun != 0 && (receipt.Run != 0 || r.stored()):
		receipt = Receipt{r.storedRun, r.storedSaves, r.durable}
	}
	if r.memory != nil && receipt != r.receipt {
		r.receipt = receipt
		r.memory.Store(receipt)
	}
}

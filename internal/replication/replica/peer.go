package replica

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// peer is what a replica knows of another, in this epoch and incarnation.
type peer struct {
	id            shardmap.NodeID
	givenUp       bool      // it is no source, and its log is being recovered
	pull, barrier *transfer // under way, or nil

	pullAt time.Time
	// endAtPull is where this replica's own log ended, when the last pull began or the last barrier passed.
	endAtPull line.Pos
	// copiedSince is the ownEnd of the latest transfer that reached the end of the peer's log.
	copiedSince line.Pos
	interval    time.Duration // between pulls
	failures    int           // of pulls, in a row
	timeouts    int           // of requests, in a row
	// lag counts the peer's batches that this replica is known to lack.
	lag uint64
	// told means that the peer has stored this epoch and these incarnations.
	told      bool
	proofPull pullState
	// wasLost means that the peer was lost when it answered that pull, and proofs are those that it had behind it.
	wasLost bool
	proofs  []msg.Proof
	// synced means that some pull reached the end of the peer's log while the peer was proven.
	synced bool
	// sound means that the peer was not lost when it last answered a replica that is withholding.
	sound bool
	// remembers means that the peer was proven or intact at its latest listing, and had stored all that it said.
	remembers bool
	// unanswered means that the latest request got no answer from a proven replica.
	unanswered bool
	// restores is as msg.Proof's Since, for this peer alone.
	restores msg.Incarnation
	// earlier are the prefixes of its earlier incarnations' logs that this one holds.
	earlier []msg.Cursor
	// charges are those of its latest pull, until it is known not to be lost.
	charges shardmap.Marks
	// lastDebt is the last batch that was owed before all of its log was copied.
	lastDebt  uint64
	unfetched unfetched

	askAt         time.Time // no barrier goes to it before this
	failedThrough uint64    // the last read for which its barrier failed
	failure       msg.Reason
}

// pullState says whether a pull that began once all peers were told has reached the end of one's log.
type pullState uint8

const (
	notPulled pullState = iota
	// pulledStored means that the peer had stored all that it said.
	pulledStored
	// pulledUnstored means that the peer answered from memory, and forgets the proof if it restarts.
	pulledUnstored
)

func pulledBy(m *msg.Listing) pullState {
	if m.Unstored {
		return pulledUnstored
	}
	return pulledStored
}

func (p *peer) pulled() bool { return p.proofPull != notPulled }

package scatter

import (
	"sync/atomic"
	"time"
)

// Time is a reading of a monotonic clock. It is always above zero.
type Time = time.Duration

// Node is what a gateway's searches know between them of one storage node. It
// is safe for concurrent use. Its zero value is a node with no connection.
type Node struct {
	Name string
	// Link is the driver's.
	Link any

	up           atomic.Bool
	inFlight     atomic.Int32
	waitingSince atomic.Int64 // when it last spoke or was first asked; stale while it owes nothing
	heardAt      atomic.Int64 // when it last spoke
	losses       atomic.Int32 // races lost in a row
	avoidUntil   atomic.Int64
	away         atomic.Bool // SetCold has yet to take effect
	coldUntil    atomic.Int64
	slowness     slowness
	spell        slowSpell
	lateFrom     atomic.Int64 // for an attempt that has lost its race, until the node speaks; or 0
	backlog      backlog
}

// SetUp notes that the node's connection has opened or closed.
func (n *Node) SetUp(up bool) {
	if wasUp := n.up.Swap(up); wasUp && !up {
		n.SetCold()
	}
}

// Forgive notes that replies which the node owes may never come.
func (n *Node) Forgive() {
	n.inFlight.Store(0)
	n.waitingSince.Store(0)
}

// SetCold has the node passed over for a while, from when it is next connected.
func (n *Node) SetCold() { n.away.Store(true) }

// Heard notes a reply, whether or not its search still wants it. Each request
// gets one that is final.
func (n *Node) Heard(now Time, final bool) {
	owed := n.inFlight.Load()
	for final && owed > 0 && !n.inFlight.CompareAndSwap(owed, owed-1) { // at 0, it was forgiven
		owed = n.inFlight.Load()
	}
	n.waitingSince.Store(int64(now))
	n.heardAt.Store(int64(now))
	n.judgeLoser(now)
}

func (n *Node) asked(now Time) {
	if n.inFlight.Load() == 0 {
		n.waitingSince.Store(0)
	}
	n.inFlight.Add(1)
	n.waitingSince.CompareAndSwap(0, int64(now))
}

// Silence is how long the node has owed a reply and said nothing, to any search.
func (n *Node) Silence(now Time) time.Duration {
	if since := Time(n.waitingSince.Load()); since != 0 && now > since && n.inFlight.Load() > 0 {
		return now - since
	}
	return 0
}

// Silent reports whether the node's silence is long enough to count it as gone.
func (n *Node) Silent(now Time) bool { return n.Silence(now) >= silentAfter }

// A node that refuses, or keeps losing races, is passed over for a while. The
// first request after that finds out whether it has recovered. Moving work
// doubles another node's, so chance alone must almost never cause it.
const (
	avoidAfterLosses = 6
	avoidForLosing   = time.Second
	avoidForRefusing = 100 * time.Millisecond
	// A node that returns may have restarted, and its files may have left the page cache.
	avoidForReturning = 3 * time.Second
	// It says so in its replies, for as long as it is reading them.
	avoidForWarming = 2 * time.Second
)

func (n *Node) won() {
	if n.losses.Load() != 0 {
		n.losses.Store(0)
	}
}

func (n *Node) lost(now Time) {
	if n.losses.Add(1) >= avoidAfterLosses {
		n.avoidUntil.Store(int64(now + avoidForLosing))
	}
}

func (n *Node) refused(now Time) { n.avoidUntil.Store(int64(now + avoidForRefusing)) }

func (n *Node) avoided(now Time) bool {
	return now < Time(max(n.avoidUntil.Load(), n.coldUntil.Load()))
}

func (n *Node) answers(now Time) bool {
	return n.up.Load() && !n.backlog.refusing.Load() && !n.Silent(now)
}

// Replicas are compared by cost, which is a guess at the extra wait.
const (
	costPerRequest = 500 * time.Microsecond
	costAvoided    = 50 * time.Millisecond
	// costCold keeps a shard's searches on one replica, whose caches are warm.
	costCold = 30 * time.Millisecond
	// costColder sends a shard's hedges to one replica, so that it is warmer than the third.
	costColder = 10 * time.Millisecond
	// costReopen keeps a search on the replica that has its scan open.
	costReopen = 20 * time.Millisecond
	// costPerDoubling moves a shard off a node that usually takes over twice as long as its peers.
	costPerDoubling = costCold
	costTried       = 100 * time.Millisecond
)

// Cost is a guess at how much longer than a healthy node this one would take.
func (n *Node) Cost(now Time) time.Duration { return n.faultCost(now) + n.backlog.at(now) }

// faultCost is Cost without the backlog that the node has reported.
func (n *Node) faultCost(now Time) time.Duration {
	cost := n.Silence(now) + time.Duration(n.inFlight.Load())*costPerRequest
	cost += time.Duration(n.slowness.at(now) * float64(costPerDoubling))
	if n.away.Load() && n.up.Load() && n.away.Swap(false) {
		n.coldUntil.Store(int64(now + avoidForReturning))
	}
	if n.avoided(now) {
		cost += costAvoided
	}
	return cost
}

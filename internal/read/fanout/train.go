package fanout

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Packets are a third of a busy node's work. So while the nodes have queues or little time to spare, a gateway's first rounds wait a little for
// each other, and leave together as a train. They then share their packets and barriers. journal/searching/packets-under-load.md has the measurements.
//
// The searches wait before their rounds begin. So the wait is not taken for a slow shard, and no other message's write takes part of a train along.
const (
	// A train waits for one part in trainShare of the slowest shard's backlog, and for maxTrainWait at the most. Under minTrainWait there is none.
	trainShare, minTrainWait, maxTrainWait = 2, 4 * time.Millisecond, msg.MaxLeeway
	// It waits for busyTrainWait at least, while busyShare of the nodes have no time to spare and busySearches are running. Packets
	// and ingest can fill a machine before searches queue there.
	busyTrainWait, busyShare, busySearches = 24 * time.Millisecond, 0.6, 3
	// A train with maxRiders leaves at once, since more would save little.
	maxRiders = 6
	// A search with less time left than leastRiderTime waits for no train.
	leastRiderTime = 16 * maxTrainWait
	// trainFrom is the fewest rounds that a rider has.
	trainFrom = 32
)

// station is where searches wait for a train. It is safe for concurrent use.
type station struct {
	mu sync.Mutex
	// waiting is nil unless a train is.
	waiting *train
	// last is when the last search came, and gap a moving average of the times between them.
	last scatter.Time
	gap  time.Duration
	// running counts the searches that have come and not ended. busy is a moving average of the share of their answers from nodes with no time to spare.
	running int
	busy    float64
}

// ride is one search's dealings with the station.
type ride struct {
	// asked is set by its first rounds, and counted if it is then among the station's running.
	asked, counted bool
	// train is set while the first rounds are being encoded to leave with it. leeway, as in msg.Ask, is then theirs.
	train  *train
	leeway time.Duration
	// Of so many replies, so many were from nodes with no time to spare.
	replies, busy int
}

func (r *ride) observe(load *msg.Load) {
	r.replies++
	if !load.Spare {
		r.busy++
	}
}

// train is some searches that begin together.
type train struct {
	due   chan struct{}
	timer *time.Timer
	// The station's mutex guards these. riders counts the searches that have yet to load their requests on held.
	riders int
	held   map[*wire.Conn]struct{}
}

// wait notes a search, and returns how long it may wait for others. That is 0 unless one is likely to come. A call of end must follow.
func (s *station) wait(now scatter.Time, backlog func() time.Duration) time.Duration {
	s.mu.Lock()
	s.gap += (min(max(now-s.last, 0), 4*maxTrainWait) - s.gap) / 8
	s.last = now
	s.running++
	gap, least := s.gap, time.Duration(0)
	if s.busy >= busyShare && s.running >= busySearches {
		least = busyTrainWait
	}
	s.mu.Unlock()
	if gap > 2*maxTrainWait {
		return 0
	}
	if wait := min(max(backlog()/trainShare, least), maxTrainWait); wait >= max(minTrainWait, gap/2) {
		return wait
	}
	return 0
}

// end takes what a search has learned, and clears its ride.
func (s *station) end(r *ride) {
	if r.counted {
		s.mu.Lock()
		s.running--
		if r.replies > 0 {
			s.busy += (float64(r.busy)/float64(r.replies) - s.busy) / 4
		}
		s.mu.Unlock()
	}
	*r = ride{}
}

// board joins the train that is waiting, or else a new one, and returns once that is due. The caller must then call load.
func (s *station) board(wait time.Duration) *train {
	s.mu.Lock()
	t := s.waiting
	if t == nil {
		t = &train{due: make(chan struct{}), held: map[*wire.Conn]struct{}{}}
		s.waiting, t.timer = t, time.AfterFunc(wait, func() { s.call(t) })
	}
	t.riders++
	full := t.riders >= maxRiders
	s.mu.Unlock()
	if full {
		t.timer.Stop()
		s.call(t)
	}
	<-t.due
	return t
}

// call lets a train's searches begin, unless they have.
func (s *station) call(t *train) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting == t {
		s.waiting = nil
		close(t.due)
	}
}

// load takes the connections on which a rider holds requests. The last rider sends them all.
func (s *station) load(t *train, conns []*wire.Conn) {
	s.mu.Lock()
	for _, conn := range conns {
		t.held[conn] = struct{}{}
	}
	t.riders--
	last := t.riders == 0
	s.mu.Unlock()
	if last {
		for conn := range t.held {
			conn.Flush()
		}
	}
}

// awaitTrain comes before so many rounds begin, and leaveWithTrain after. Only the first rounds of a quick search on many shards wait.
func (f *Fanout) awaitTrain(rounds int) {
	c, first, now := f.cluster, !f.ride.asked, Now()
	f.ride.asked = true
	if !first || f.scatter.Expected() == 0 || f.budget.Stop()-now < leastRiderTime {
		return
	}
	wait := c.tree.TrainWait
	if wait == 0 && rounds >= trainFrom {
		f.ride.counted = true
		wait = c.station.wait(now, func() time.Duration { return c.LongestBacklog(now) })
	}
	if wait == 0 {
		return
	}
	f.recorder.Spent(critpath.Merging, now)
	f.ride.train = c.station.board(wait)
	f.recorder.Spent(critpath.Admission, Now())
	if c.Map().ClusterVersion >= shardmap.VersionLeeway {
		f.ride.leeway = wait
	}
}

func (f *Fanout) leaveWithTrain() {
	if f.ride.train != nil {
		f.cluster.station.load(f.ride.train, f.held)
		clear(f.held)
		f.ride.train, f.ride.leeway, f.held = nil, 0, f.held[:0]
	}
}

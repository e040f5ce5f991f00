package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// transfer moves a cursor forward, for a pull or for a barrier. It gets a
// listing, looks up what is not recent, and fetches and appends what is missing.
type transfer struct {
	peer *peer
	// urgent is set if the transfer is a barrier, and not a pull.
	urgent  bool
	covers  uint64 // the last read that began before the barrier did
	second  bool   // a pull of a proof's second round
	started time.Time
	// ownEnd is where this replica's log ended when the transfer began.
	ownEnd line.Pos
	// lastDebt is the last batch that was owed before it began.
	lastDebt uint64
	shown    shardmap.Marks // the displaced marks that its first request had

	stage stage
	// request is the number of the request that awaits its reply.
	request uint64
	at      time.Time // while asked, the timeout; otherwise when to go on
	listing *msg.Listing
	missing []line.BatchRef
	wanted  wanted
	lacked  int // how many of the listing's batches the last lookup missed
	// waited is set once the transfer has paused for gateways' copies that may be in flight.
	waited  bool
	fetched bool
	// segment is set while the segment that the listing names is being copied whole.
	segment *segmentCopy
}

type stage uint8

const (
	asked    stage = iota // the peer has a request
	toLookUp              // missing may overstate
	toFetch
	working // a job is running
)

// live reports whether the transfer is still wanted.
func (t *transfer) live() bool { return t == t.peer.pull || t == t.peer.barrier }

// unlisted estimates how many of the batches past the listing are missing too.
// A peer that has been rebuilt has a long log, with nothing new in it.
func (t *transfer) unlisted() uint64 {
	return t.listing.Left * uint64(t.lacked) / uint64(max(len(t.listing.Refs), 1))
}

// ask sends a transfer's next request.
func (r *Replica) ask(t *transfer, m msg.Peer) {
	r.request++
	*m.Header() = msg.Route{Shard: r.config.ID, Asker: r.self, Asked: t.peer.id, Request: r.request}
	t.stage, t.request = asked, r.request
	t.at = r.now.Add(backoff.Policy{Min: requestTimeout, Max: maxRequestTimeout}.Doubled(t.peer.timeouts))
	if r.host.Send(m, t.urgent) {
		r.due(t.at)
	} else {
		r.fail(t, msg.ReasonAlone)
	}
}

// Receive takes a peer's reply. Late and repeated ones are ignored.
func (r *Replica) Receive(reply msg.Peer) {
	r.begin()
	defer r.advance()
	if r.hearArbiter(reply) {
		return
	}
	t := r.awaiting(reply.Header())
	if t == nil {
		return
	}
	switch m := reply.(type) {
	case *msg.Listing:
		if t.listing == nil && len(m.Arrivals) == len(m.Refs) {
			r.onListing(t, m)
		}
	case *msg.Bodies:
		if m.Taken > 0 && m.Taken <= len(t.missing) {
			r.onBodies(t, m)
		}
	case *msg.Part:
		if t.segment != nil && len(m.Data) > 0 {
			r.onPart(t, m)
		}
	case *msg.PeerRefusal:
		if m.Config.Epoch > r.config.Epoch {
			r.adopt(m.Config)
		} else {
			r.fail(t, m.Reason)
		}
	}
}

func (r *Replica) awaiting(route *msg.Route) *transfer {
	if p := r.peer(route.Asked); p != nil {
		for _, t := range [...]*transfer{p.barrier, p.pull} {
			if t != nil && t.stage == asked && t.request == route.Request {
				return t
			}
		}
	}
	return nil
}

func (r *Replica) onListing(t *transfer, m *msg.Listing) {
	if slices.Contains(r.heirs, t.peer) {
		r.heirAnswered(t, m)
		return
	}
	r.forgetShown(t)
	r.answerCharges(m.Charges)
	r.takeMarks(m.Marks)
	if r.isSource() || m.Proven { // No proof asks a learner, so it must not be the only one to know of a run.
		r.learn(m.Known)
	}
	if t.live() && r.withholding() && !t.peer.givenUp {
		r.sound(t, m)
	}
	if !t.live() {
		return
	}
	if !t.peer.givenUp && r.superseded(t.peer.id, m.Known) {
		r.fail(t, msg.ReasonAlone)
		return
	}
	t.peer.unanswered = !m.Proven && !r.config.Forming
	t.peer.remembers = (m.Proven || m.Intact) && !m.Unstored
	r.noteRebootedPeer(m)
	if !m.Lost {
		t.peer.charges = nil
	}
	if !t.urgent {
		r.told(t.peer, m.Known)
	} else {
		r.noteRoundTrip(r.now.Sub(t.started))
		if m.Left > 0 {
			r.fail(t, msg.ReasonBehind)
			return
		}
	}
	r.Expire(m.Horizon, m.Horizons...) // so that no batch counts as lost which the peer has let expire
	r.log.RaiseBoundary(m.Boundary)
	if r.provingWithoutRoom() {
		r.skipListing(t, m)
		return
	}
	t.listing = m
	for i, ref := range m.Refs {
		if !r.recent.has(ref.ID, m.Arrivals[i]) {
			t.want(ref, m.Arrivals[i])
		}
	}
	r.wantMissed(t)
	t.stage, t.at = toLookUp, r.now
	if len(t.missing) == 0 {
		r.finish(t)
	}
}

// step moves a transfer on, if it is waiting for nothing but time.
func (r *Replica) step(t *transfer) {
	if t == nil || t.stage == working || !r.due(t.at) {
		return
	}
	switch {
	case t.stage == asked:
		t.peer.timeouts++
		r.fail(t, 0)
	case !t.urgent && r.copying != nil && r.copying != t.peer && !r.entering():
		// Both peers list the same batches. Finishing with one fetches them once.
		// An entrant lacks few, and must not wait for a peer that has paused.
	case t.stage == toLookUp:
		r.lookUp(t)
	default:
		r.fetch(t)
	}
}

func (r *Replica) lookUp(t *transfer) {
	if !t.urgent {
		r.copying = t.peer
	}
	// Behind the appends, a lookup finds the batches that have just arrived.
	queue := Appends
	if len(t.missing) > r.recent.allowance.farBehind() && !t.waited {
		queue = Bulk
	}
	refs := t.missing
	var missing []line.BatchRef
	var err error
	t.stage = working
	r.run(queue, func() { missing, err = lacking(r.log, refs, t.wanted) }, func() {
		t.missing, t.lacked, t.stage = missing, len(missing), toFetch
		switch {
		case !t.live():
		case err != nil:
			r.fail(t, msg.ReasonDisk)
		case len(missing) == 0:
			r.finish(t)
		case t.urgent && len(missing) > r.recent.allowance.farBehind():
			r.fail(t, msg.ReasonBehind)
		case !t.urgent && t.listing.Left == 0 && r.proven && t.peer.synced && !t.waited:
			t.stage, t.at, t.waited = toLookUp, r.now.Add(inFlightGrace), true
			r.yield(t.peer)
		case len(missing) == len(t.listing.Refs) && t.listing.Segment.First > r.end:
			t.segment = new(segmentCopy)
		}
	})
}

func (r *Replica) fetch(t *transfer) {
	if t.urgent {
		r.stats.BarrierFetches++
	} else if r.provingWithoutRoom() {
		r.skipListing(t, t.listing)
		return
	} else {
		t.peer.lag = uint64(len(t.missing)) + t.unlisted()
		if !r.due(r.copyAt) {
			return
		}
		// A member copies even onto a nearly full disk, to go on answering.
		if err := r.checkWritable(); errors.Is(err, store.ErrBusy) || r.syncFailed || err != nil && r.isLearner() {
			t.at = r.now.Add(5 * minRetry)
			r.due(t.at)
			return
		}
	}
	if t.segment != nil {
		r.fetchPart(t)
		return
	}
	refs := t.missing[:min(len(t.missing), maxFetched)]
	r.ask(t, &msg.Fetch{Incarnation: t.listing.Through.Incarnation, Refs: refs, Deletions: r.config.Deletions})
}

func (r *Replica) onBodies(t *transfer, m *msg.Bodies) {
	t.stage, t.at, t.missing, t.fetched = working, r.now, t.missing[m.Taken:], true
	if !t.urgent {
		bytes := 0
		for _, b := range m.Batches {
			bytes += len(b.Payload)
		}
		r.stats.RepairedBatches += uint64(len(m.Batches))
		r.pace(bytes)
	}
	r.Expire(m.Horizon, m.Horizons...)
	r.log.RaiseBoundary(m.Boundary)
	batches := slices.DeleteFunc(slices.Clone(m.Batches), func(b *line.Batch) bool { return b.Arrival < r.log.HorizonOf(b.Dataset) })
	r.appendAll(batches, ownArrival, func(_ store.Held, _ bool, err error) {
		t.stage = toFetch
		switch {
		case !t.live():
		case err != nil:
			r.fail(t, msg.ReasonDisk)
		case len(t.missing) == 0:
			r.finish(t)
		}
	})
}

// pace holds back the next copy, for the bytes that a pull has just copied.
func (r *Replica) pace(bytes int) {
	r.stats.RepairedBytes += uint64(bytes)
	r.copyAt = r.now.Add(r.host.Pace(bytes))
}

// finish ends a transfer, all of whose listing is now in the log.
func (r *Replica) finish(t *transfer) {
	r.drop(t)
	p, through := t.peer, t.listing.Through
	p.timeouts = 0
	if old := r.cursors[p.id]; old.Incarnation != through.Incarnation || old.Pos < through.Pos {
		r.cursors[p.id] = through
		r.storeSoon()
	}
	if !t.listing.Lost {
		r.whole[p.id] = r.cursors[p.id]
	}
	p.noteEarlierRuns(t.listing)
	r.passMilestone()
	r.noteCopied(t)
	r.noteRules(t)
	r.noteRecovered(t)
	r.noteListed(t.listing)
	if t.urgent {
		r.barrierPassed(t)
	} else {
		r.pullFinished(t)
	}
}

// fail ends a transfer early. A zero reason is a timeout.
func (r *Replica) fail(t *transfer, why msg.Reason) {
	r.drop(t)
	t.peer.unanswered = !showsLife(why)
	if t.urgent {
		r.barrierFailed(t, why)
	} else {
		r.retryPull(t.peer)
	}
}

func (r *Replica) drop(t *transfer) {
	if t.urgent {
		t.peer.barrier = nil
	} else {
		t.peer.pull = nil
	}
	r.abandonSegment(t)
}

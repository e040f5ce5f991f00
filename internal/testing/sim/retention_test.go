package sim

import (
	"context"
	"flag"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

var alwaysExpire = flag.Bool("retention", false, "give every history a retention, backups and restores")

// retentionPaths are rarePaths that only a history with a retention takes.
var retentionPaths = []string{
	"the retention is turned off", "an expired request is saved again", "an expired copy is still stored beside a retry",
	"control forgets a retention", "control learns a later retention from a node",
	"a backup is taken", "a backup leaves out older batches", "a backup is restored", "a restore renews a batch",
}

// keeping is what the operator has done about retention and backups.
type keeping struct {
	// offers are the nodes' maps at the moment when control lost its settings.
	offers  map[shardmap.NodeID]*shardmap.Map
	lostAt  time.Duration
	archive []shardBackup
	// restoreLinks are each gateway's own connections for restores, by node ID.
	restoreLinks map[*gatewayRun]*restorer
}

// copyOf is a batch as a gateway sent it to some replica.
type copyOf struct {
	arrival int64
	horizon int64 // the gateway's
}

func (w *world) requestOf(b *line.Batch) *request {
	return w.lines[line.ID{Batch: b.ID}.String()].request
}

func (w *world) noteCopy(b *line.Batch, horizon int64) {
	q, c := w.requestOf(b), copyOf{b.Arrival, horizon}
	if !slices.Contains(q.copies, c) {
		q.copies = append(q.copies, c)
	}
}

// floor returns the time before which no copy may stand for a write that began
// at the given horizon. A copy that is still live may, and so may whatever was
// live when that copy was sent.
func (q *request) floor(horizon int64) int64 {
	for _, c := range q.copies {
		if c.arrival >= horizon && c.horizon < horizon {
			return q.floor(c.horizon)
		}
	}
	return horizon
}

// arrival returns the earliest that a copy standing for the acknowledged batch can carry.
func (a ack) arrival() int64 {
	earliest := int64(math.MaxInt64)
	for _, c := range a.copies {
		if c.arrival >= a.floor {
			earliest = min(earliest, c.arrival)
		}
	}
	return earliest
}

// expired reports whether retention may have deleted the acknowledged batch by now.
func (w *world) expired(a ack) bool { return a.arrival() < w.control.layout.Horizon }

// renews reports whether an acknowledgement promises more than the earlier ones on its shard.
func (w *world) renews(a ack) bool {
	promised := slices.ContainsFunc(w.acks, func(o ack) bool { return o.request == a.request && o.shard == a.shard && !w.expired(o) })
	return !promised && !w.expired(a)
}

// arrivalTime is what ingest.Writer is told, if the gateway knows the time yet.
func (r *gatewayRun) arrivalTime() (unixNano int64, known bool) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	now, err := r.service.ArrivalTime(ctx)
	// Every gateway's clock is the bubble's, which is decades from any node's.
	if off := time.Duration(now - epoch.Add(r.w.now).UnixNano()); err == nil && off.Abs() > 24*time.Hour {
		r.w.failf("retention: %s dates lines %v from the true time", r.site.name, off)
	}
	return now, err == nil
}

// expire is the controller's part in retention. It moves the horizon once a second.
func (w *world) expire() {
	c := w.control
	w.hearOffers()
	if !c.layout.Expiring() || c.listened%time.Second != 0 || w.healing {
		return
	}
	for _, offer := range w.offers {
		if offer.RetentionSet > c.layout.RetentionSet {
			w.failf("retention: control deletes by a retention of %v, which the operator has since changed", c.layout.Retention)
		}
	}
	c.edit(func(m *shardmap.Map) { c.trail(m) })
}

func (c *control) trail(m *shardmap.Map) {
	m.Present = c.w.wall(&c.site)
	m.Horizon = max(m.Horizon, m.Present-int64(m.Retention))
}

// keepOperating does what an operator and late senders do, until the healing begins.
func (w *world) keepOperating() {
	if w.plan.retention == 0 || w.healing {
		return
	}
	if c := w.control; c.running() && !c.paused && w.oneIn(4) {
		pick(w, []func(){w.setRetention, w.setRetention, w.forgetRetention})()
	}
	pick(w, []func(){w.resendExpired, w.resendExpired, w.resendExpired, w.takeBackup, w.restoreBackup})()
	w.after(w.between(0, 400*time.Millisecond), w.keepOperating)
}

// setRetention turns retention off, or on with a jump. While it is off, the
// segments that span the horizon keep their expired batches.
func (w *world) setRetention() {
	c := w.control
	c.edit(func(m *shardmap.Map) {
		if m.Retention > 0 && !w.oneIn(3) {
			w.took("the retention is turned off")
			m.SetRetention(0, w.wall(&c.site))
			return
		}
		m.SetRetention(w.between(500*time.Millisecond, w.plan.retention), w.wall(&c.site))
		c.trail(m)
	})
	w.tracef("retention %v, horizon %d", c.layout.Retention, c.layout.Horizon)
}

// resendExpired retries one of the keyed requests that expired last.
func (w *world) resendExpired() {
	var late []*request
	for _, a := range w.acks {
		if a.keyed && w.expired(a) {
			late = append(late, a.request)
		}
	}
	if len(late) == 0 {
		return
	}
	q := pick(w, late[max(0, len(late)-4):])
	for _, n := range w.nodes {
		if s := n.run.replicas.Get(q.savedOn[0]); s != nil && n.running() {
			held, _ := batchesIn(s.Store, math.MinInt64) // a damaged store holds nothing
			w.tookIf(held[q.batch.ID], "an expired copy is still stored beside a retry")
		}
	}
	w.send(q, pick(w, w.gateways))
}

// forgetRetention puts control's retention back to the first, as a recovery from
// an old node's map would. The shards' epochs are never lost here.
func (w *world) forgetRetention() {
	c := w.control
	if len(c.layout.Unheard()) > 0 {
		return
	}
	w.took("control forgets a retention")
	w.offers, w.lostAt = map[shardmap.NodeID]*shardmap.Map{}, w.now
	for _, n := range w.nodes {
		if n.savedMap != nil {
			w.offers[n.id] = n.savedMap
		}
	}
	c.edit(func(m *shardmap.Map) {
		m.Retention, m.RetentionSet = w.plan.retention, 0
		m.BeginRecovery()
	})
}

// hearOffers takes in the map of each node that has reported since control forgot.
func (w *world) hearOffers() {
	c := w.control
	for _, n := range c.layout.Nodes {
		if s := c.sessions[n.ID]; !n.Unheard || s == nil || s.sent <= w.lostAt {
			continue
		}
		c.edit(func(m *shardmap.Map) {
			if offer := w.offers[n.ID]; offer != nil && offer.Extent().Exceeds(m.Extent()) {
				w.took("control learns a later retention from a node")
				merged := shardmap.Merge(m, offer)
				m.Retention, m.RetentionSet = merged.Retention, merged.RetentionSet
			}
			m.Nodes[n.ID-1].Unheard = false
		})
	}
}

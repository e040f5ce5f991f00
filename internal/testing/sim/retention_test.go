package sim

import (
	"context"
	"flag"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

var alwaysExpire = flag.Bool("retention", false, "give every history a retention, backups and restores")

// retentionPaths are rarePaths that only a history with a retention takes.
var retentionPaths = []string{
	"the retention is turned off", "an expired request is saved again", "an expired copy is still stored beside a retry",
	"a resend lengthens a request's life",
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

func (w *world) requestOf(b *line.Batch) *request {
	return w.lines[line.ID{Batch: b.ID}.String()].request
}

func (w *world) noteCopy(b *line.Batch) {
	w.noteArrival(b)
	if q := w.requestOf(b); !slices.Contains(q.arrivals, b.Arrival) {
		q.arrivals = append(q.arrivals, b.Arrival)
	}
}

// floorOf returns the time before which no copy may stand for a sender's write. Such
// a copy would expire, by the gateway's map, before a retention has passed since the write.
func floorOf(m *shardmap.Map, b *line.Batch) int64 {
	horizon, retention := m.HorizonOf(b.Dataset), m.RetentionOf(b.Dataset)
	if retention == 0 {
		return max(horizon, 1)
	}
	return max(horizon, shardmap.HorizonAt(b.Arrival+int64(retention), retention))
}

// arrival returns the earliest that a copy standing for the acknowledged batch can carry.
func (a ack) arrival() int64 {
	earliest := int64(math.MaxInt64)
	for _, arrival := range a.arrivals {
		if arrival >= a.floor {
			earliest = min(earliest, arrival)
		}
	}
	return earliest
}

// expired reports whether retention may have deleted the acknowledged batch by now.
func (w *world) expired(a ack) bool { return a.arrival() < w.control.layout.HorizonOf(a.batch.Dataset) }

// renews reports whether an acknowledgement promises more than the earlier ones on its shard.
func (w *world) renews(a ack) bool {
	promised := slices.ContainsFunc(w.acks, func(o ack) bool { return o.request == a.request && o.shard == a.shard && o.arrival() >= a.arrival() })
	return !promised && !w.expired(a)
}

func (w *world) noteRenewal(a ack) {
	live := slices.ContainsFunc(w.acks, func(o ack) bool { return o.request == a.request && o.shard == a.shard && !w.expired(o) })
	w.tookIf(live, "a resend lengthens a request's life")
	w.tookIf(!live, "an expired request is saved again")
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
		if !settings.Merge(c.layout.Settings, offer.Settings).Equal(c.layout.Settings) {
			w.failf("retention: control deletes by a retention of %v, which the operator has since changed", c.layout.Retention())
		}
	}
	c.edit(func(m *shardmap.Map) { c.trail(m) })
}

func (c *control) trail(m *shardmap.Map) {
	m.Present = c.w.wall(&c.site)
	m.MovePresent(m.Present)
}

// keepOperating does what an operator and late senders do, until the healing begins.
func (w *world) keepOperating() {
	if w.plan.retention == 0 || w.healing {
		return
	}
	if c := w.control; c.running() && !c.paused && w.oneIn(4) {
		pick(w, []func(){w.setRetention, w.setRetention, w.forgetRetention})()
	}
	pick(w, []func(){w.resendExpired, w.resendExpired, w.resendLive, w.resendLive, w.takeBackup, w.restoreBackup})()
	w.after(w.between(0, 400*time.Millisecond), w.keepOperating)
}

// setRetention turns retention off, or on with a jump. While it is off, the
// segments that span the horizon keep their expired batches.
func (w *world) setRetention() {
	c := w.control
	if w.plan.datasets && w.oneIn(2) {
		w.setOtherRetention()
		return
	}
	c.edit(func(m *shardmap.Map) {
		if m.Retention() > 0 && !w.oneIn(3) {
			w.took("the retention is turned off")
			m.SetRetention(0, w.wall(&c.site))
			return
		}
		m.SetRetention(w.between(500*time.Millisecond, w.plan.retention), w.wall(&c.site))
		c.trail(m)
	})
	w.tracef("retention %v, horizon %d", c.layout.Retention(), c.layout.Horizon)
}

// resendExpired retries one of the keyed requests that expired last.
func (w *world) resendExpired() {
	late := w.keyedWhere(w.expired)
	if len(late) == 0 {
		return
	}
	q := pick(w, late[max(0, len(late)-4):])
	for _, n := range w.nodes {
		if s := n.run.replicas.Get(q.savedOn[0]); s != nil && n.running() {
			held, _ := batchesIn(s.Store) // a damaged store holds nothing
			w.tookIf(held[q.batch.ID] != 0, "an expired copy is still stored beside a retry")
		}
	}
	w.send(q, pick(w, w.gateways))
}

// resendLive retries a keyed request that has yet to expire.
func (w *world) resendLive() {
	if live := w.keyedWhere(func(a ack) bool { return !w.expired(a) }); len(live) > 0 {
		w.send(pick(w, live), pick(w, w.gateways))
	}
}

func (w *world) keyedWhere(chosen func(ack) bool) (requests []*request) {
	for _, a := range w.acks {
		if a.keyed && chosen(a) {
			requests = append(requests, a.request)
		}
	}
	return requests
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
		m.Settings = settings.Set{}
		w.firstSettings(m)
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
			if offer := w.offers[n.ID]; offer != nil && offer.CommonSum() != m.CommonSum() {
				merged := shardmap.Merge(m, offer).Settings
				w.tookIf(!merged.Equal(m.Settings), "control learns a later retention from a node")
				m.Settings = merged
			}
			m.Nodes[n.ID-1].Unheard = false
		})
	}
}

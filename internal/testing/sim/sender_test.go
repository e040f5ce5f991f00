package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// patientWrite is the deadline of a write that has to succeed.
const patientWrite = 5 * time.Second

var words = []string{"alpha", "bravo", "charlie"}

// newRequest makes up a request, and enters it in the ledger.
func (w *world) newRequest(lines int) *request {
	keyed := !w.oneIn(3)
	at := w.wall(&w.control.site) - int64(w.upTo(20*time.Second))
	if w.oneIn(8) {
		at += int64(w.upTo(time.Minute))
	}
	return w.requestAt(lines, keyed, at)
}

// requestAt is newRequest for lines that are dated just before a given time.
func (w *world) requestAt(lines int, keyed bool, at int64) *request {
	q := &request{name: strconv.Itoa(len(w.requests)), keyed: keyed}
	for i := range lines {
		r := line.Record{Time: at - int64(w.upTo(w.plan.tie*4)), Fields: []line.Field{{Name: "request", Value: q.name}}}
		r.Time -= r.Time % int64(w.plan.tie)
		r.Message = pick(w, words) + " " + q.name + "-" + strconv.Itoa(i)
		if w.plan.longLines > 0 && w.oneIn(w.plan.longOneIn) {
			r.Message += " " + strings.Repeat("x", w.rand.IntN(w.plan.longLines))
		}
		q.records = append(q.records, r)
	}
	in, fresh := ingest.Request{Records: q.records}, line.BatchID{}
	if q.keyed {
		in.Digest = new(sha256.Sum256(binary.BigEndian.AppendUint64(nil, w.rand.Uint64())))
	}
	if w.plan.datasets {
		in.Dataset = line.DatasetNamed(pick(w, datasetNames))
	}
	binary.BigEndian.PutUint64(fresh[:], w.rand.Uint64())
	q.batch = *slices.Collect(ingest.Batches(in, fresh))[0]
	if !keyed && w.plan.weather == fair {
		w.passFence(&q.batch)
	}
	w.enter(q)
	return q
}

// keepSending starts requests until the healing begins.
func (w *world) keepSending() {
	if w.healing {
		return
	}
	if len(w.requests) > 0 && w.oneIn(8) {
		if old := pick(w, w.requests); old.keyed {
			w.send(old, pick(w, w.gateways))
		}
	}
	w.send(w.newRequest(1+w.rand.IntN(1<<w.rand.IntN(6))), pick(w, w.gateways))
	w.after(w.between(0, 2*w.plan.writeGap), w.keepSending)
}

// flood sends many requests at once, so that replicas fall behind and refuse.
func (w *world) flood(requests int) {
	for i := 0; i < requests && len(w.requests) < 500; i++ {
		q := w.newRequest(1)
		w.after(time.Duration(i)*w.plan.hop, func() { w.send(q, w.gateways[0]) })
	}
}

// send makes one attempt. A keyed request may be retried on any gateway, even
// while this attempt is still running.
func (w *world) send(q *request, g *gateway) {
	timeout, began, ended := patientWrite, w.now, false
	if w.plan.weather != fair && !w.healing && w.oneIn(2) {
		timeout = w.upTo(patientWrite)
	}
	q.attempts++
	if q.keyed && q.attempts < 4 && w.plan.weather != fair {
		w.after(w.upTo(patientWrite), func() {
			if !q.saved() && !w.healing {
				w.took("a keyed request is retried")
				w.send(q, pick(w, w.gateways))
			}
		})
	}
	if !g.running() {
		return
	}
	r, b := g.run, q.batch
	r.write(b, timeout, func(shard line.ShardID, err error) {
		ended = true
		w.tracef("%s: request %s on shard %d: %v", g.name, q.name, shard, err)
		switch {
		case err == nil:
			w.tookIf(q.keyed && int(shard) >= w.plan.shards, "a keyed request is saved on a new shard")
			w.acknowledged(q, shard, latestEpoch(r.router.Saved.Of(shard)), r.floorOf[r.heard])
		case errors.Is(err, ingest.ErrBusy) && w.awaitsStoppedControl(q, r):
			w.took(fenceOutlastsControl)
		case w.mustServe(began):
			w.failf("availability: request %s failed on %s: %v", q.name, g.name, err)
		case errors.Is(err, ingest.ErrBusy):
			w.took("a sender is told to slow down")
		case !errors.Is(err, ingest.ErrUnavailable):
			w.failf("promise 5: request %s got an error that does not say to retry: %v", q.name, err)
		}
	})
	if !ended {
		r.after(timeout+2*ingest.TickEvery, func() {
			if !ended {
				w.failf("promise 5: request %s has no outcome after its deadline", q.name)
			}
		})
	}
}

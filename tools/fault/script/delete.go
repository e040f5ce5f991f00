package script

import (
	"context"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

func deleteScenes() []Scene {
	return []Scene{
		{Name: "delete/calm", weight: 1, play: func(d *Director) { d.deleteBeside(func() {}) }},
		{Name: "delete/node", weight: 4, isolated: true, play: func(d *Director) { d.deleteBeside(d.hurtOneNode) }},
		{Name: "delete/storm", weight: 4, isolated: true, play: func(d *Director) { d.deleteBeside(d.stormAnywhere) }},
		{Name: "delete/old-disk", weight: 3, play: func(d *Director) {
			d.deleteSome(d.someLines())
			d.inflict(oldDisk, oneNode.pick(d), d.r, func() {})
			d.awaitErased()
		}},
		{Name: "delete/restore", weight: 2, isolated: true, play: func(d *Director) {
			d.restoreAfter(func() *history.Period {
				d.deleteSome(d.someLines())
				return nil
			})
			d.awaitErased()
		}},
		{Name: "delete/folded", weight: 2, isolated: true, play: (*Director).foldBeside},
		{Name: "delete/folded-old-disk", weight: 2, play: func(d *Director) {
			victims := oneNode.pick(d)
			d.each(victims, func(m *rig.Member) { d.check(m.Snapshot()) })
			d.deleteAndFold()
			d.inflict(earlierDisk, victims, d.r, func() {})
			d.awaitErased()
		}},
		{Name: "delete/folded-restore", weight: 2, isolated: true, play: func(d *Director) {
			d.restoreAfter(func() *history.Period {
				d.deleteAndFold()
				return nil
			})
			d.awaitErased()
		}},
	}
}

// earlierDisk is oldDisk, always with the snapshot that the victims already have.
var earlierDisk = harm{name: "earlier-disk", effect: stops, destroys: true, apply: func(h *harming) func() {
	h.all((*rig.Member).Kill)
	h.try((*rig.Member).RollBack)
	return h.restart
}}

// deletesToFold is enough to put every earlier delete in a volume.
const deletesToFold = 40

// deleteAndFold deletes some lines by a query and some by values, and then nothing, until those are in a volume.
func (d *Director) deleteAndFold() {
	d.deleteSome(d.someLines())
	d.deleteSome(d.someBatch())
	d.deleteNothing(deletesToFold)
}

// foldBeside hurts a node while deletes are being folded.
func (d *Director) foldBeside() {
	d.deleteSome(d.someLines())
	batch, ended := d.someBatch(), make(chan struct{})
	d.deleteNothing(deletesToFold / 2)
	go func() {
		defer close(ended)
		d.deleteSome(batch)
		d.deleteNothing(deletesToFold / 2)
	}()
	d.hurtOneNode()
	<-ended
	d.awaitErased()
}

// someBatch draws the lines of one batch, which deleteSome asks for among many values.
func (d *Director) someBatch() *history.Filter {
	if number, found := d.t.SavedBatch(d.r); found {
		return &history.Filter{Batch: &number}
	}
	return d.someLines()
}

func (d *Director) deleteNothing(times int) {
	for range times {
		d.insistOnDelete(api.DeleteRequest{Field: "batch", Values: []string{"none"}, AllTime: true, Timeout: "5s", Confirm: true})
	}
}

// someLines draws the lines of one order, or the errors of one sender.
func (d *Director) someLines() *history.Filter {
	if d.r.IntN(2) == 0 {
		return &history.Filter{Order: new(d.r.IntN(history.Orders))}
	}
	return &history.Filter{Errors: true, Sender: new(d.r.IntN(4))}
}

// deleteBeside deletes some lines at any moment of some faults.
func (d *Director) deleteBeside(faults func()) {
	filter, wait, ended := d.someLines(), d.upTo(2*time.Second), make(chan struct{})
	go func() {
		defer close(ended)
		d.sleep(wait)
		d.deleteSome(filter)
	}()
	faults()
	<-ended
	d.awaitErased()
}

// deleteSome repeats a delete until it succeeds. It is safe beside another goroutine's faults.
func (d *Director) deleteSome(filter *history.Filter) {
	if !d.going() { // The record must have no delete that was never sent.
		return
	}
	until := d.t.Wall(d.t.Now())
	request := api.DeleteRequest{
		Query: filter.Query(&d.t.Header), Timeout: "5s", Confirm: true,
		From: d.t.Recorder.Start.Add(-time.Hour).UTC().Format(time.RFC3339Nano), To: time.Unix(0, until).UTC().Format(time.RFC3339Nano),
	}
	if filter.Batch != nil {
		request.Query, request.Field, request.Values = "", "batch", []string{strconv.Itoa(*filter.Batch)}
		for i := range api.MaxDeleteValues / 2 {
			request.Values = append(request.Values, "none-"+strconv.Itoa(i))
		}
	}
	span := history.Span{Kind: history.Deletion, Filter: filter, Until: until, Period: history.Period{From: d.t.Now(), To: math.MaxInt64}}
	if succeeded := d.insistOnDelete(request); succeeded { // One that was given up may have taken its lines, or may yet.
		span.To = d.t.Now()
	}
	d.t.AddSpan(span)
}

func (d *Director) insistOnDelete(request api.DeleteRequest) (succeeded bool) {
	for began := d.t.Now(); d.going(); d.sleep(time.Second) {
		var reply api.DeleteReply
		ctx, cancel := context.WithTimeout(d.ctx, 30*time.Second)
		err := d.t.Cluster.Call(ctx, http.MethodPost, "/api/v1/admin/delete", request, &reply)
		cancel()
		d.note("  delete %s: %d lines, %v", request.Query+request.Field, reply.Lines, err)
		if err == nil && reply.Deleted {
			return true
		}
		if d.t.Now()-began > giveUpAfter {
			d.breach("a delete failed for %v: %v", giveUpAfter, err)
			d.check(ErrStuck)
		}
	}
	return false
}

// awaitErased waits until the cluster is whole, and says that no disk has the deleted lines.
func (d *Director) awaitErased() {
	d.recover("healthy after the last fault")
	for _, m := range d.nodes() {
		d.check(m.RemoveMisplaced()) // Earlier scenes may have left some.
	}
	defer d.t.Begin(history.Span{Kind: history.Recovery, What: "deleted lines leave the disks", Limit: healthyWithin})()
	d.await(func() bool { return d.readStatus() && (d.status.Deletions == nil || d.status.Deletions.Erased) })
}

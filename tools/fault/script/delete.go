package script

import (
	"context"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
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
	defer d.t.Begin(history.Span{Kind: history.Deletion, Filter: filter, Until: until})()
	for began := d.t.Now(); d.going(); d.sleep(time.Second) {
		var reply api.DeleteReply
		ctx, cancel := context.WithTimeout(d.ctx, 30*time.Second)
		err := d.t.Cluster.Call(ctx, http.MethodPost, "/api/v1/admin/delete", request, &reply)
		cancel()
		d.note("  delete %s: %d lines, %v", request.Query, reply.Lines, err)
		if err == nil {
			return
		}
		if d.t.Now()-began > giveUpAfter {
			d.breach("a delete failed for %v: %v", giveUpAfter, err)
			d.check(ErrStuck)
		}
	}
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

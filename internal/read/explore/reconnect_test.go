package explore

import (
	"testing"
	"time"
)

// reconnect ends a tail's connection, and resumes from its cursor at the same gateway.
func (e *endedConnections) reconnect(t *testing.T, p *progress) *progress {
	t.Helper()
	cursor := p.cursor(worldQuery)
	e.end(p)
	next, err := parseCursor(cursor, worldQuery)
	if err != nil {
		t.Fatal(err)
	}
	e.begin(next)
	return next
}

func TestATailThatReconnectsToItsGatewayShowsLinesOnTimeBesideAWrongClock(t *testing.T) {
	besideASteadyClockAfter(t, 2*time.Minute, false, true, func(p *progress) *progress { return new(endedConnections).reconnect(t, p) })
}

func TestATailThatReconnectsToItsGatewayShowsLateLinesAfterALoss(t *testing.T) {
	var gateway endedConnections
	w := newWorld(t)
	w.connected = true
	gateway.begin(w.progress)
	a := w.shards[0][0]
	w.drain(0, a)
	w.pass(w.shards[0][:]...)
	w.progress = gateway.reconnect(t, w.progress)
	w.loss.Epoch = 7
	w.drain(0, a)
	w.expect(60, gapLoss)
	w.write(w.batch("error", 30*time.Second), a)
	w.drain(0, a)
	w.expect(61)
}

func TestEachBatchIsShownOrAnnouncedOverReconnectionsAndALoss(t *testing.T) {
	t.Parallel()
	var gateways [2]endedConnections
	eachBatchIsShownOrAnnounced(t, func(w *world, step int) {
		w.connected = true
		if step%15 == 0 {
			w.progress = gateways[step/105].reconnect(t, w.progress)
		}
		if step == 130 && w.away != nil {
			w.loss.Epoch++
		}
	})
}

func TestAGatewayForgetsItsOldestConnections(t *testing.T) {
	var gateway endedConnections
	w := newWorld(t)
	w.connected = true
	w.drain(0, w.shards[0][0])
	w.pass(w.shards[0][:]...)
	for range 2 * maxEndedConnections {
		w.progress = gateway.reconnect(t, w.progress)
	}
	if earlier := w.progress.seen.earlier; len(gateway.list) != maxEndedConnections || earlier == nil || earlier.earlier != nil {
		t.Errorf("%d connections are kept, and the last has %+v", len(gateway.list), earlier)
	}
}

package alerting

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/alert"
)

// A notice is sent only once the state that owes it is recorded: on the gateway's disk, and on the board unless
// the gateway is cut off. Whoever carries the rule on then owes the same notice, or knows that it was taken.

// noticeID tells a notice from the others of its alert, and from those of the next alert with the same labels.
type noticeID struct {
	fingerprint string
	fired       int64
	state       api.AlertState
}

func idOf(a alert.Alert) noticeID { return noticeID{a.Fingerprint, a.Fired.UnixNano(), a.State} }

// queued is a notice that is owed.
type queued struct {
	attempt
	// It waits for so many of its entry's edits to be shared, and for the snapshot of this number to be saved.
	edits, snapshot int
	since           time.Time
}

// queue is what a rule owes to one receiver. Its attempt fails when the receiver as a whole does.
type queue struct {
	attempt
	// owed and notices are as of version: the entry's base, and its edits.
	version [2]uint64
	owed    []alert.Alert
	notices map[noticeID]*queued
	// sent are on their way, and suspects may have been when the gateway was last ended.
	sent, suspects []alert.Alert
}

// dropQueued has whatever is still owed queued afresh.
func (e *entry) dropQueued() {
	for to := range e.queues {
		q := &e.queues[to]
		q.retryAt, q.version, q.owed, q.notices = time.Time{}, [2]uint64{}, nil, nil
	}
}

// enqueue brings a queue up to date.
func (s *Service) enqueue(e *entry, to alert.Receiver) {
	q, version := &e.queues[to], [2]uint64{e.base, uint64(e.edits)}
	if q.version == version {
		return
	}
	known := q.notices
	q.version, q.owed, q.notices = version, e.state.Owed(to, false), map[noticeID]*queued{}
	for _, a := range q.owed {
		n := known[idOf(a)]
		if n == nil {
			s.record(e)
			n = &queued{edits: e.edits, snapshot: s.snapshots + 1, since: time.Now()}
		}
		q.notices[idOf(a)] = n
	}
}

// ready returns the notices that may be sent now, the least refused and then the newest first.
func (s *Service) ready(e *entry, q *queue) []alert.Alert {
	owed := slices.DeleteFunc(slices.Clone(q.owed), func(a alert.Alert) bool {
		n := q.notices[idOf(a)]
		shared := n.edits <= e.shared || s.cutOff()
		saved := n.snapshot <= s.saved || s.ticked.Sub(n.since) > diskPatience
		return !shared || !saved || !n.mayBegin()
	})
	slices.SortStableFunc(owed, func(a, b alert.Alert) int {
		m, n := q.notices[idOf(a)], q.notices[idOf(b)]
		return cmp.Or(cmp.Compare(m.failures, n.failures), cmp.Compare(n.snapshot, m.snapshot))
	})
	return owed
}

// settleSuspects follows an exchange. Other gateways may have gone on while the suspects were on their way.
func (s *Service) settleSuspects(e *entry) {
	for to := range alert.Receivers {
		for _, a := range e.queues[to].suspects {
			e.state.Suspect(to, []alert.Alert{a})
			s.stamp(e)
		}
		e.queues[to].suspects = nil
	}
}

func (s *Service) stamp(e *entry) {
	e.state.Stamp(s.id(), time.Now())
	e.edited()
}

// record has a state shared and saved soon, since it bears on what receivers hear.
func (s *Service) record(e *entry) {
	s.stamp(e)
	signal(s.shareSoon)
	signal(s.saveSoon)
}

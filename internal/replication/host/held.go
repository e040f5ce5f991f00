package host

import (
	"cmp"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// Held answers a gateway that is looking for a request's first try. The zero answer says nothing. It may read the disk.
func (r *Replica) Held(m *msg.AskHeld) *msg.Held {
	answer := new(msg.Held)
	r.driver.Event(func() { // before the log is read, which then has all that these stand for
		report := r.Core.Report()
		answer.Proven = report.Proven && !report.Recovering
		answer.Rules, answer.Settled = r.Core.Rules()
	})
	snapshot, err := r.Store.Snapshot()
	if err != nil {
		return new(msg.Held)
	}
	defer snapshot.Release()
	if m.SurveyFrom != 0 && answer.Rules.Compare(m.Rules) >= 0 {
		err = listTimes(r.Store, snapshot, m.SurveyFrom, answer)
	}
	if m.IsReceipt {
		snapshot.Restrict(segment.OnlyReceipts)
	}
	for i := 0; i < len(m.Refs) && err == nil && !answer.Any; i++ {
		err = lookFor(snapshot, m, m.Refs[i], answer)
	}
	if err != nil {
		return new(msg.Held)
	}
	return answer
}

func lookFor(snapshot *store.Snapshot, m *msg.AskHeld, ref line.BatchRef, answer *msg.Held) (err error) {
	if len(m.Prefix) > 0 {
		answer.Any, err = snapshot.Deleted().ListsAnyWith(m.Prefix, ref.MinTime, m.Until)
		return err
	}
	trace, err := snapshot.TraceOf(ref, m.WantPayload || m.Intact > 0)
	if m.Intact > 0 {
		seemsIntact := trace.Batch != nil && segment.IsIntact(trace.Batch, snapshot.Deleted())
		answer.Undecided = seemsIntact && snapshot.DeleteCount() < m.Intact
		trace.Taken = seemsIntact && !answer.Undecided
	} else if trace.Taken {
		b := cmp.Or(trace.Batch, new(line.Batch))
		answer.Payload, answer.ID, answer.Arrival = string(b.Payload), b.ID, b.Arrival
	}
	answer.Any, answer.Expired = trace.Taken && !trace.Expired, answer.Expired || trace.Taken && trace.Expired
	return err
}

func listTimes(s *store.Store, snapshot *store.Snapshot, from int64, answer *msg.Held) error {
	const maxSpans = 8
	for times, diverted := range snapshot.Times {
		span := shardmap.Span{First: max(times.First, 0), Last: max(times.Last, 0)}
		answer.Past = shardmap.AddSpan(answer.Past, span, maxSpans)
		if diverted {
			answer.Diverted = shardmap.AddSpan(answer.Diverted, span, maxSpans)
		}
	}
	if cold := s.Boundary().Latest(); cold >= from {
		answer.Ahead = []shardmap.Span{{First: from, Last: cold}}
	}
	addAhead := func(at int64) {
		answer.Ahead = shardmap.AddSpan(answer.Ahead, shardmap.Span{First: at, Last: at}, maxSpans)
	}
	records, err := snapshot.Deleted().Open(func(r *deletion.Record) bool { return r.ListsFrom(from) })
	if err != nil {
		return err
	}
	for _, record := range records { // Its batches may be lost or have expired, and are first tries all the same.
		for _, at := range record.TimesFrom(from) {
			addAhead(at)
		}
	}
	_, err = s.BatchTimes(0, from, addAhead)
	return err
}

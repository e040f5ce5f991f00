package node

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// held answers a gateway that is looking for a request's first try. The zero answer says nothing.
func (n *Node) held(m *msg.AskHeld) *msg.Held {
	d := n.replicas.Get(m.Shard)
	if d == nil {
		return new(msg.Held)
	}
	answer := &msg.Held{Proven: d.Report().Proven}
	d.Event(func() { answer.Rules, answer.Settled = d.Core.Rules() }) // before the log is read, which then has all that these stand for
	snapshot, err := d.Store.Snapshot()
	if err != nil {
		return new(msg.Held)
	}
	defer snapshot.Release()
	if m.SurveyFrom != 0 && answer.Rules.Compare(m.Rules) >= 0 {
		err = survey(d.Store, snapshot, m.SurveyFrom, answer)
	}
	for i := 0; i < len(m.Refs) && err == nil && !answer.Any; i++ {
		answer.Any, err = snapshot.HasTaken(m.Refs[i], m.Sign)
	}
	if err != nil {
		return new(msg.Held)
	}
	return answer
}

func survey(s *store.Store, snapshot *store.Snapshot, from int64, answer *msg.Held) error {
	const maxSpans = 4
	for first, last := range snapshot.DivertedTimes {
		answer.Diverted = shardmap.AddSpan(answer.Diverted, shardmap.Span{First: max(first, 0), Last: max(last, 0)}, maxSpans)
	}
	if cold := s.Boundary().Latest(); cold >= from {
		answer.Ahead = []shardmap.Span{{First: from, Last: cold}}
	}
	_, err := s.BatchTimes(0, from, func(at int64) {
		answer.Ahead = shardmap.AddSpan(answer.Ahead, shardmap.Span{First: at, Last: at}, maxSpans)
	})
	return err
}

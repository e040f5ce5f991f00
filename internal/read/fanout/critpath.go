package fanout

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// Explainer is an Asker that can say why it asks a shard again.
type Explainer interface {
	// Reason is called as a shard's round opens. It may be empty.
	Reason(shard line.ShardID) critpath.Reason
}

// Record makes the Fanout tell a Recorder of its rounds and waits. A reason, if given, is that of all its rounds.
func (f *Fanout) Record(r *critpath.Recorder, reason critpath.Reason) {
	f.recorder, f.reason = r, reason
}

// begin starts a shard's round, unless it has one or is excluded.
func (f *Fanout) begin(shard line.ShardID, origin *critpath.Origin, now scatter.Time) {
	open := f.scatter.Open()
	f.scatter.Begin(shard, now)
	if f.scatter.Open() == open {
		return
	}
	sh := &f.shards[shard]
	sh.origin, sh.reason = origin, f.reasonFor(shard)
	f.recorder.AskedAgain(sh.reason, 1)
}

func (f *Fanout) reasonFor(source line.ShardID) critpath.Reason {
	if explainer, ok := f.asker.(Explainer); ok && f.reason == "" {
		return explainer.Reason(source)
	}
	return f.reason
}

// answers sums up those among one run of events.
type answers struct {
	// last is the latest, or nil. Its attempt went to node at the time asked.
	last    *event
	node    *scatter.Node
	asked   scatter.Time
	nodeCPU time.Duration
}

func (a *answers) add(e *event, node *scatter.Node, asked scatter.Time) {
	a.nodeCPU += e.reply.Answering().Times.CPU
	if a.last == nil || e.at >= a.last.at {
		a.last, a.node, a.asked = e, node, asked
	}
}

// recordAnswers passes on the answers that the search began to take at that time.
func (f *Fanout) recordAnswers(taken *answers, now scatter.Time) {
	if taken.last != nil {
		answer := f.answer(taken.last, taken.node, taken.asked)
		f.recorder.Took(&answer, taken.nodeCPU, now)
	}
}

// recordFirst passes on a shard's first answer, if the search is traced.
func (f *Fanout) recordFirst(e *event, node *scatter.Node, asked scatter.Time) {
	if f.trace {
		answer := f.answer(e, node, asked)
		f.recorder.First(&answer, len(f.shards))
	}
}

// answer describes a reply, whose attempt went to node at the time asked.
func (f *Fanout) answer(e *event, node *scatter.Node, asked scatter.Time) critpath.Answer {
	reply := e.reply.Answering()
	sh := &f.shards[reply.Shard]
	answer := critpath.Answer{
		Origin: sh.origin, Shard: reply.Shard, Reason: sh.reason, Node: node.Name,
		Asked: asked, Arrived: e.at, NodeTimes: reply.Times, RelayTimes: e.relayTimes,
	}
	if e.relay != nil {
		answer.Relay = e.relay.Name
	}
	return answer
}

// recordWait notes a sleep. With no round open, the search is only yielding to others.
func (f *Fanout) recordWait(from, to scatter.Time) {
	part := critpath.Unanswered
	if f.scatter.Open() == 0 && !f.AwaitsRemote() {
		part = critpath.Admission
	}
	f.recorder.Waited(part, from, to)
}

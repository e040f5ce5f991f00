package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// ErrUnsure means "send it again later".
var ErrUnsure = errors.New("the request may have been stored before a change of the rules or the datasets, and a node or the archive that could tell is out of reach, or a restore is unfinished")

// askDelays are those before a node whose answer settled nothing is asked again.
var askDelays = backoff.Policy{Min: 20 * time.Millisecond, Max: time.Second}

// handOverAfter is the delay from which a node that still lacks the rules is taken to be cut off from control.
// lastAnswerWait is how long a question about no change waits for the third replica, which alone may have an unsaved batch.
const handOverAfter, lastAnswerWait = 160 * time.Millisecond, 50 * time.Millisecond

// inquiry is a question for each member of a shard.
type inquiry struct {
	msg.AskHeld
	// wantsLatest makes a yes wait for two proven members, since a node that was dropped may bring back a copy that has been replaced.
	wantsLatest bool
	// wantsAnyTrace makes a yes of an expired copy, and of a delete's list.
	wantsAnyTrace bool
	// patience, if set, is stopped by an Undecided answer.
	patience *time.Timer
}

func (q *inquiry) isYes(answer *msg.Held) bool {
	if q.wantsAnyTrace {
		return answer.Any || answer.Expired
	}
	// Every replica of every shard says yes to a batch that a delete lists, whether or not it has a copy.
	return answer.Any && (!q.WantPayload || answer.Payload != "")
}

// keepText gives a request's batch the lines of its stored copy, if there is one.
func (w *Writer) keepText(ctx context.Context, req *Request, b *line.Batch) error {
	found, err := w.find(ctx, inquiry{AskHeld: msg.AskHeld{Refs: []line.BatchRef{b.BatchRef}, Rules: req.KeepsText, WantPayload: true}})
	if found == nil {
		return err
	}
	stored, err := segment.DecodeBatch([]byte(found.Payload))
	if err == nil {
		b.Payload = segment.EncodeBatch(stored)
	}
	return err
}

// find puts a question about one batch to every shard that may have it. It returns a yes, or nil if all have said no.
func (w *Writer) find(ctx context.Context, question inquiry) (found *msg.Held, _ error) {
	ref, before := question.Refs[0], question.Rules
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type verdict struct {
		shard line.ShardID
		heard answers
	}
	verdicts, answered, began := make(chan verdict), map[line.ShardID]bool{}, time.Now()
	ask := func(shard line.ShardID) {
		own := question
		own.Shard = shard
		select {
		case verdicts <- verdict{shard, w.askShard(ctx, &own)}:
		case <-ctx.Done():
		}
	}
	recheck := time.NewTicker(TickEvery)
	defer recheck.Stop()
	restored := w.layout.Load().Settings.WholeRestore().Changed
	for {
		sight := w.sightOf(before, time.Since(began))
		if sight.restore.Changed != restored { // The answers so far may be from before it wrote the batch.
			return w.find(ctx, question)
		}
		settled, mayHearOfLater := !sight.awaitsRestore(ref), false
		for _, shard := range sight.witnesses(ref) {
			if _, asked := answered[shard]; !asked && !sight.awaitsSurvey() {
				answered[shard] = false
				go ask(shard)
			}
			settled = settled && answered[shard]
			mayHearOfLater = mayHearOfLater || question.wantsLatest && !answered[shard] && sight.expectsAnswerOf(shard)
		}
		if settled || found != nil && !mayHearOfLater {
			return found, nil
		}
		select {
		case <-ctx.Done():
			return nil, ErrUnsure
		case <-recheck.C:
		case v := <-verdicts:
			found, answered[v.shard] = later(found, v.heard.latest()), v.heard != nil
		}
	}
}

// later returns the yes whose copy arrived last. Either may be nil.
func later(a, b *msg.Held) *msg.Held {
	if a == nil || b != nil && b.Arrival > a.Arrival {
		return b
	}
	return a
}

// answers has the latest of each node to one question.
type answers map[shardmap.NodeID]*msg.Held

// latest returns the yes whose copy arrived last, or nil if there is none.
func (all answers) latest() (found *msg.Held) {
	for _, a := range all {
		if a.Any {
			found = later(found, a)
		}
	}
	return found
}

// coverSaved reports whether two proven members have answered. Those hold every saved batch between them.
func (all answers) coverSaved(members []shardmap.NodeID) bool {
	proven := 0
	for _, node := range members {
		if a := all[node]; a != nil && a.Proven {
			proven++
		}
	}
	return proven >= 2
}

// speakFor reports whether the answers cover every saved batch of a shard, and any other that a member has from before some rules.
func (all answers) speakFor(members []shardmap.NodeID, before settings.Revision) bool {
	closed, settled := 0, false
	for node, a := range all {
		if !slices.Contains(members, node) {
			continue
		}
		if a.Undecided {
			return false
		}
		settled = settled || a.Proven && a.Settled.Compare(before) >= 0
		if a.Rules.Compare(before) >= 0 {
			closed++
		}
	}
	return all.coverSaved(members) && (settled || closed == len(members))
}

// askShard puts a question to a shard's members, whoever those come to be, until their answers settle it. It returns nil if ctx ends first.
func (w *Writer) askShard(ctx context.Context, question *inquiry) answers {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node shardmap.NodeID
		held *msg.Held
	}
	replies := make(chan answer)
	ask := func(node shardmap.NodeID) {
		for delay := askDelays.Min; ctx.Err() == nil; delay = askDelays.Next(delay) {
			reply, _ := w.CallNode(ctx, node, &question.AskHeld) // Any failure is worth another try.
			held, _ := reply.(*msg.Held)
			if held != nil && held.Rules.Compare(question.Rules) < 0 && delay >= handOverAfter {
				w.handMapTo(node)
			}
			select {
			case replies <- answer{node, held}:
				sleep.For(ctx, delay)
			case <-ctx.Done():
			}
		}
	}
	asked, heard := map[shardmap.NodeID]bool{}, answers{}
	var lastWait <-chan time.Time
	for waited := question.Rules != (settings.Revision{}); ; {
		members := w.layout.Load().Shards[question.Shard].Members
		settled := heard.speakFor(members, question.Rules)
		if heard.latest() != nil && (!question.wantsLatest || heard.coverSaved(members)) || settled && (len(heard) >= len(members) || waited) {
			return heard
		} else if settled && lastWait == nil {
			lastWait = time.After(lastAnswerWait)
		}
		for _, node := range members {
			if !asked[node] {
				asked[node] = true
				go ask(node)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-lastWait:
			waited = true
		case a := <-replies:
			if a.held != nil {
				a.held.Any = question.isYes(a.held)
				heard[a.node] = a.held
				if a.held.Undecided && question.patience != nil {
					question.patience.Stop()
				}
			}
		}
	}
}

// handMapTo sends a node the present map, once on each connection.
func (w *Writer) handMapTo(node shardmap.NodeID) {
	w.mu.Lock()
	layout, link := w.layout.Load(), w.links.of(node)
	w.mu.Unlock()
	if link == nil {
		return
	}
	type handed struct {
		conn    *wire.Conn
		version uint64
	}
	now := handed{link.Conn(), layout.Version}
	last, _ := w.handedMaps.Swap(node, now)
	if last != now && now.conn != nil {
		_ = now.conn.Send(0, &msg.MapUpdate{Delta: pb.Append(nil, &shardmap.Delta{Changed: *layout})}) // A new connection gets it again.
	}
}

// CallNode puts a question to a node, on the connection that carries its writes.
func (w *Writer) CallNode(ctx context.Context, node shardmap.NodeID, question msg.Message) (msg.Message, error) {
	w.mu.Lock()
	link := w.links.of(node)
	w.mu.Unlock()
	if link == nil {
		return nil, wire.ErrDown
	}
	return link.Call(ctx, question)
}

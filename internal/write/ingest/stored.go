package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// ErrUnsure means "send it again later".
var ErrUnsure = errors.New("the request may have been stored before a change of the rules or the datasets, and a node or the archive that could tell is out of reach")

// askDelays are those before a node whose answer settled nothing is asked again.
var askDelays = backoff.Policy{Min: 20 * time.Millisecond, Max: time.Second}

// Stored reports whether the cluster has any of the batches that Write would make of a request. It says no only if no
// member will yet take one from a gateway whose rules are from before the given revision. If ctx ends first, it returns ErrUnsure.
func (w *Writer) Stored(ctx context.Context, req Request, before settings.Revision) (bool, error) {
	var fresh line.BatchID
	if req.Attempt != nil {
		fresh = req.Attempt.ID
	}
	layout := w.layout.Load()
	if layout == nil {
		return false, ErrUnavailable
	}
	known := w.awaitSurvey(ctx, before)
	refs := map[line.ShardID][]line.BatchRef{}
	for b := range req.cut(fresh) {
		home, _ := layout.HomeOf(b.BatchRef) // While a growth is undecided, only the old home can have it.
		for _, shard := range append(known.standIns(b.MinTime), home) {
			refs[shard] = append(refs[shard], b.BatchRef)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verdicts := make(chan answers, len(refs))
	for shard, refs := range refs {
		go func() {
			verdicts <- w.askShard(ctx, &msg.AskHeld{Shard: shard, Refs: refs, Rules: before, Sign: req.Sign}, nil)
		}()
	}
	var err error
	for range refs {
		heard := <-verdicts
		if heard.found() {
			return true, nil
		} else if heard == nil {
			err = ErrUnsure
		}
	}
	return false, err
}

// answers has the latest of each node to one question.
type answers map[shardmap.NodeID]*msg.Held

func (all answers) found() bool {
	for _, a := range all {
		if a.Any {
			return true
		}
	}
	return false
}

// speakFor reports whether the answers cover every saved batch of a shard, and any other that a member has from before some rules.
func (all answers) speakFor(members []shardmap.NodeID, before settings.Revision) bool {
	proven, closed, settled := 0, 0, false
	for node, a := range all {
		if !slices.Contains(members, node) {
			continue
		}
		if a.Proven {
			proven++
			settled = settled || a.Settled.Compare(before) >= 0
		}
		if a.Rules.Compare(before) >= 0 {
			closed++
		}
	}
	return proven >= 2 && (settled || closed == len(members))
}

// askShard puts a question to a shard's members, whoever those come to be, until their answers settle it. It returns nil if ctx ends first.
// onAnswer, unless it is nil, sees each answer as it comes.
func (w *Writer) askShard(ctx context.Context, question *msg.AskHeld, onAnswer func(*msg.Held)) answers {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node shardmap.NodeID
		held *msg.Held
	}
	replies := make(chan answer)
	ask := func(node shardmap.NodeID) {
		for delay := askDelays.Min; ctx.Err() == nil; delay = askDelays.Next(delay) {
			reply, _ := w.CallNode(ctx, node, question) // Any failure is worth another try.
			held, _ := reply.(*msg.Held)
			select {
			case replies <- answer{node, held}:
				sleep.For(ctx, delay)
			case <-ctx.Done():
			}
		}
	}
	asked, heard := map[shardmap.NodeID]bool{}, answers{}
	for {
		layout, before := w.layout.Load(), question.Rules
		if layout.ClusterVersion < shardmap.FourthClusterVersion { // Nodes of an earlier release cannot speak for one another.
			before = settings.Revision{}
		}
		members := layout.Shards[question.Shard].Members
		if heard.found() || heard.speakFor(members, before) {
			return heard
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
		case a := <-replies:
			if a.held != nil {
				heard[a.node] = a.held
				if onAnswer != nil {
					onAnswer(a.held)
				}
			}
		}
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

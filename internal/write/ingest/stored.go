package ingest

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// lastAnswerWait is how long Stored waits for a shard's third member. What that one alone holds was never acknowledged.
const lastAnswerWait = 250 * time.Millisecond

// Stored reports whether any replica holds any of the batches that Write would make of a request.
// It passes over nodes that are down, and returns ErrBusy if ctx ends before enough of the others have answered.
func (w *Writer) Stored(ctx context.Context, req Request) (bool, error) {
	var fresh line.BatchID
	if req.Attempt != nil {
		fresh = req.Attempt.ID
	}
	layout := w.layout.Load()
	if layout == nil {
		return false, ErrUnavailable
	}
	refs := map[line.ShardID][]line.BatchRef{}
	for b := range req.cut(fresh) {
		home, _ := layout.HomeOf(b.BatchRef) // While a growth is undecided, only the old home can have it.
		refs[home] = append(refs[home], b.BatchRef)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan bool, len(refs))
	for home, refs := range refs {
		members := w.liveLinks(layout.Shards[home].Sources())
		go func() { found <- anyHolds(ctx, members, &msg.AskHeld{Shard: home, Refs: refs}) }()
	}
	for range refs {
		if <-found {
			return true, nil
		}
	}
	if ctx.Err() != nil {
		return false, ErrBusy
	}
	return false, nil
}

func (w *Writer) liveLinks(nodes []shardmap.NodeID) (live []*wire.Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, node := range nodes {
		if w.links.Alive(node) {
			live = append(live, w.links.of(node))
		}
	}
	return live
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

func askEach(ctx context.Context, members []*wire.Link, question *msg.AskHeld) <-chan msg.Held {
	answers := make(chan msg.Held, len(members))
	for _, link := range members {
		go func() { answers <- ask(ctx, link, question) }()
	}
	return answers
}

// anyHolds returns false once every member has said no or fallen silent, or soon after two proven ones have said no.
func anyHolds(ctx context.Context, members []*wire.Link, question *msg.AskHeld) bool {
	answers := askEach(ctx, members, question)
	var enough <-chan time.Time
	proven := 0
	for range members {
		select {
		case <-enough:
			return false
		case answer := <-answers:
			if answer.Any {
				return true
			}
			if answer.Proven {
				proven++
			}
			if proven == 2 && enough == nil {
				enough = time.After(lastAnswerWait)
			}
		}
	}
	return false
}

// ask returns the zero answer if the node falls silent, or ctx ends.
func ask(ctx context.Context, link *wire.Link, question *msg.AskHeld) msg.Held {
	for wait := silentAfter; ctx.Err() == nil && link.Silence() < silentAfter; wait *= 2 {
		try, cancel := context.WithTimeout(ctx, wait)
		reply, _ := link.Call(try, question) // The link's silence says whether to go on.
		cancel()
		if held, ok := reply.(*msg.Held); ok {
			return *held
		}
	}
	return msg.Held{}
}

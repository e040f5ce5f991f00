package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Nothing can stop a write that is on its way when its claim ends. So the next claimant sends the batch to the same shard.
//
// A gateway tells most of a shard's members which batches it intends to write there, then has its claim confirmed, and only
// then writes. Any later claimant asks most of the members, and so hears of the intent. One whose claim had already
// gone may have left an intent for another shard, so the latest claim's prevails.

// maxIntended bounds a node's memory of intents that were never ended, at about 40 bytes for each batch.
const maxIntended = 1 << 18

// intents is a node's side. The zero value is ready, and is safe for concurrent use.
type intents struct {
	mu sync.Mutex
	// open is oldest first.
	open []*msg.Export
}

// answer serves a request that has a Find. find looks in a snapshot that it takes.
func (n *intents) answer(request *msg.Export, find func(*msg.Export) (*msg.Exported, error)) (*msg.Exported, error) {
	if request.Intent.Page != 0 {
		return new(msg.Exported), n.note(request)
	}
	// An intent that has ended before this is in the snapshot.
	intended := n.among(request.Shard, request.Find)
	reply, err := find(request)
	if err != nil {
		return nil, err
	}
	reply.Intended = intended
	return reply, nil
}

func (n *intents) note(request *msg.Export) error {
	if !request.Intent.Ended && len(request.Intent.Arrivals) != len(request.Find) {
		return fmt.Errorf("an intent has %d arrivals for %d batches", len(request.Intent.Arrivals), len(request.Find))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open = slices.DeleteFunc(n.open, func(e *msg.Export) bool { return e.Shard == request.Shard && e.Intent.Page == request.Intent.Page })
	if !request.Intent.Ended {
		n.open = append(n.open, request)
	}
	batches := 0
	for i, e := range slices.Backward(n.open) {
		batches += len(e.Find)
		if batches > maxIntended {
			n.open = slices.Delete(n.open, 0, i+1)
			break
		}
	}
	return nil
}

func (n *intents) among(shard line.ShardID, refs []line.BatchRef) (intended []msg.Intended) {
	indexes := make(map[line.BatchID]uint32, len(refs))
	for i, ref := range refs {
		indexes[ref.ID] = uint32(i)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range n.open {
		if e.Shard != shard {
			continue
		}
		for at, ref := range e.Find {
			if i, asked := indexes[ref.ID]; asked {
				intended = append(intended, msg.Intended{Index: i, Claimed: e.Intent.Claimed, Arrival: e.Intent.Arrivals[at]})
			}
		}
	}
	return intended
}

// announce tells the shards of the writes, and returns nil once they may be sent.
func (l *lease) announce(ctx context.Context, pool *wire.Pool, m *shardmap.Map, writes []*msg.Write) error {
	if l == nil {
		return nil
	}
	l.intents = map[line.ShardID]*msg.Export{}
	for _, write := range writes {
		if l.intents[write.Shard] == nil {
			l.intents[write.Shard] = &msg.Export{Shard: write.Shard, Intent: msg.Intent{Page: l.request.page, Claimed: l.granted}}
		}
		e := l.intents[write.Shard]
		e.Find, e.Intent.Arrivals = append(e.Find, write.Batch.BatchRef), append(e.Intent.Arrivals, write.Batch.Arrival)
	}
	err := tellShards(ctx, pool, m, l.intents)
	if err == nil {
		err = l.confirm(ctx)
	}
	if err != nil {
		l.endIntents(ctx, pool, m)
	}
	return err
}

// endIntents must not follow a write that has failed, since that may yet be stored.
func (l *lease) endIntents(ctx context.Context, pool *wire.Pool, m *shardmap.Map) {
	if l == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	ends := map[line.ShardID]*msg.Export{}
	for shard, e := range l.intents {
		// Without a Find, an earlier release would begin a backup.
		ends[shard] = &msg.Export{Shard: shard, Find: e.Find[:1], Intent: msg.Intent{Page: e.Intent.Page, Ended: true}}
	}
	_ = tellShards(ctx, pool, m, ends) // An intent that stays only decides where its batches go.
}

func tellShards(ctx context.Context, pool *wire.Pool, m *shardmap.Map, requests map[line.ShardID]*msg.Export) error {
	var group errgroup.Group
	group.SetLimit(censusShardsAtOnce)
	for shard, request := range requests {
		group.Go(func() error {
			if _, err := askMost(ctx, pool, m, request); err != nil {
				return fmt.Errorf("shard %d took no write: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

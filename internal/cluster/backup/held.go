package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// sendToHolders redirects each write whose batch another shard holds already. It may have been diverted, or placed by an
// earlier release without regard to its ID. So every shard is asked.
// kept has, for each write, the arrival of the unexpired copy that its shard has, or 0.
func sendToHolders(ctx context.Context, pool *wire.Pool, m *shardmap.Map, writes []*msg.Write) (kept []int64, err error) {
	refs := make([]line.BatchRef, len(writes))
	for i, write := range writes {
		refs[i] = write.Batch.BatchRef
	}
	holders := map[int][]line.ShardID{}
	type place struct {
		write int
		shard line.ShardID
	}
	unexpired := map[place]int64{}
	err = find(ctx, pool, m, refs, func(i int, shard line.ShardID, arrival int64) {
		if arrival >= m.HorizonOf(writes[i].Batch.Dataset) {
			unexpired[place{i, shard}] = arrival
		}
		holders[i] = append(holders[i], shard)
	})
	if err != nil {
		return nil, err
	}
	// The write is still made, since the holder's copy may have arrived earlier, or be on one replica only.
	for i, write := range writes {
		shards := holders[i]
		if len(shards) > 0 && !slices.Contains(shards, write.Shard) {
			write.Shard, write.Batch.Diverted = shards[0], shards[0] != write.Batch.Home
		}
		kept = append(kept, unexpired[place{i, write.Shard}])
	}
	return kept, nil
}

// find asks every shard which of the batches it holds, and calls found with each one's index, one call at a time.
// arrival is that of the shard's copy, or 0 if its node does not say.
func find(ctx context.Context, pool *wire.Pool, m *shardmap.Map, refs []line.BatchRef, found func(i int, shard line.ShardID, arrival int64)) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(censusShardsAtOnce)
	for _, shard := range m.Shards[:m.Written()] {
		group.Go(func() error {
			replies, err := askMost(ctx, pool, m, &msg.Export{Shard: shard.ID, Find: refs})
			if err != nil {
				return fmt.Errorf("shard %d cannot say which lines it has: %w", shard.ID, err)
			}
			mu.Lock()
			defer mu.Unlock()
			seen := map[uint32]bool{}
			for _, reply := range replies {
				if len(reply.Arrivals) != len(reply.Found) {
					return errors.New("a node did not give the arrival of each batch that it found")
				}
				for at, i := range reply.Found {
					if int(i) >= len(refs) {
						return errors.New("a node found a batch that it was not asked for")
					}
					if !seen[i] {
						seen[i] = true
						found(int(i), shard.ID, reply.Arrivals[at])
					}
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// askMost returns the replies of a majority of the request's shard.
func askMost(ctx context.Context, pool *wire.Pool, m *shardmap.Map, request *msg.Export) ([]*msg.Exported, error) {
	members := m.Shards[request.Shard].Members
	return firstToAnswer(ctx, len(members)/2+1, members, func(ctx context.Context, member shardmap.NodeID) (*msg.Exported, error) {
		reply, _, err := askMembers(ctx, pool, m, []shardmap.NodeID{member}, request)
		return reply, err
	})
}

// firstToAnswer asks all of a shard's members at once, and returns so many replies. Every page needs every shard, so it must never wait for one that is silent.
func firstToAnswer(ctx context.Context, wanted int, members []shardmap.NodeID, ask func(context.Context, shardmap.NodeID) (*msg.Exported, error)) (replies []*msg.Exported, err error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		reply *msg.Exported
		err   error
	}
	answers := make(chan answer, len(members))
	for _, member := range members {
		asking.Go(func() {
			reply, err := ask(ctx, member)
			answers <- answer{reply, err}
		})
	}
	failure := errors.New("its replicas are changing")
	for range members {
		a := <-answers
		if a.err != nil {
			failure = a.err
			continue
		}
		replies = append(replies, a.reply)
		if len(replies) == wanted {
			return replies, nil
		}
	}
	return nil, failure
}

// findIn is a node's side of find.
func findIn(snapshot *store.Snapshot, refs []line.BatchRef) (*msg.Exported, error) {
	reply := new(msg.Exported)
	for i, ref := range refs {
		held, err := snapshot.LookupAnywhere(ref)
		if err != nil {
			return nil, err
		}
		if held.Pos != 0 {
			reply.Found, reply.Arrivals = append(reply.Found, uint32(i)), append(reply.Arrivals, held.Arrival)
		}
	}
	return reply, nil
}

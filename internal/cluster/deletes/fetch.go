package deletes

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// callTimeout is for one member to take or give a record of the largest size.
	callTimeout = 10 * time.Second
	// askNextAfter is how long a silent member holds up a fetch.
	askNextAfter = 200 * time.Millisecond
)

// Sources is where records can be had: any node, the control members at these addresses, and the archive.
type Sources struct {
	Security wire.Security
	Control  []string
	// Dir is the member's, which may have more of control's addresses.
	Dir string
}

// Fetch asks one member after another for a record, without waiting long for any.
func (s Sources) Fetch(ctx context.Context, m *shardmap.Map, id deletion.ID) (*deletion.Record, error) {
	pool := wire.NewPool(wire.PoolConfig{Security: s.Security, Lane: wire.Control})
	defer pool.Close()
	targets := wire.NodeTargets(m)
	rand.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	for _, address := range identity.ControlAddresses(s.Dir, s.Control) {
		targets = append(targets, wire.Target{Address: address})
	}
	answers := make(chan *deletion.Record, len(targets))
	for asked, answered := 0, 0; answered < len(targets); {
		if asked < len(targets) {
			link := pool.Link(targets[asked])
			go func() { answers <- ask(ctx, link, id) }() // It ends when the pool closes, at the latest.
			asked++
		}
		select {
		case r := <-answers:
			if r != nil {
				return r, nil
			}
			answered++
		case <-time.After(askNextAfter):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if a, _ := m.Settings.Archive(); a.URL != "" {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		data, err := archive.ReadDeletion(ctx, a, id)
		if err != nil {
			return nil, fmt.Errorf("no member that answers has the record of delete %s, and the archive says: %w", id, err)
		}
		return decodeAs(id, data)
	}
	return nil, fmt.Errorf("no member that answers has the record of delete %s", id)
}

// ask returns nil if the member does not give the record.
func ask(ctx context.Context, link *wire.Link, id deletion.ID) *deletion.Record {
	reply, _ := call(ctx, link, &msg.AskDeletion{ID: id})
	given, ok := reply.(*msg.DeletionRecord)
	if !ok {
		return nil
	}
	r, _ := decodeAs(id, slices.Clone(given.Data))
	return r
}

func call(ctx context.Context, link *wire.Link, m msg.Message) (msg.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return link.Call(ctx, m)
}

// Spread gives a record to every node, and returns once two members of each shard have stored it.
// The others get a moment more, since a node that lacks the record refuses searches until it has fetched it.
func (s Sources) Spread(ctx context.Context, m *shardmap.Map, r *deletion.Record) error {
	const atOnce, grace = 16, 500 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		node shardmap.NodeID
		err  error
	}
	targets, slots := wire.NodeTargets(m), make(chan struct{}, atOnce)
	outcomes := make(chan outcome, len(targets))
	for _, target := range targets {
		go func() {
			slots <- struct{}{}
			defer func() { <-slots }()
			outcomes <- outcome{target.Node, s.give(ctx, target, r)}
		}()
	}
	stored, failure := map[shardmap.NodeID]bool{}, errors.New("its members are changing")
	lacks := func(shard shardmap.Shard) bool {
		return !m.TwoMachines(shard.Members, func(n shardmap.NodeID) bool { return stored[n] })
	}
	var ending *time.Timer
	for range targets {
		o := <-outcomes
		stored[o.node] = o.err == nil
		if o.err != nil {
			failure = fmt.Errorf("%s: %w", m.Name(o.node), o.err)
		}
		if ending == nil && !slices.ContainsFunc(m.Shards, lacks) {
			ending = time.AfterFunc(grace, cancel)
		}
	}
	if ending == nil {
		return fmt.Errorf("two members of shard %d did not store the delete (%w)", slices.IndexFunc(m.Shards, lacks), failure)
	}
	ending.Stop()
	return nil
}

func (s Sources) give(ctx context.Context, target wire.Target, r *deletion.Record) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	pool := wire.NewPool(wire.PoolConfig{Security: s.Security, Lane: wire.Control})
	defer pool.Close()
	reply, err := call(ctx, pool.Link(target), &msg.DeletionRecord{Data: r.Bytes()})
	if _, ok := reply.(*msg.DeletionStored); !ok && err == nil {
		return fmt.Errorf("unexpected reply %T", reply)
	}
	return err
}

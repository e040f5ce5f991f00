package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// A flush gives up on a node that has failed for flushPatience, or has worked for maxFlush.
	flushPatience, maxFlush = 10 * time.Second, time.Hour
)

// ErrNone reports a cluster whose settings name no archive.
var ErrNone = errors.New("the cluster has no archive")

// Handler answers msg.Flush, and passes on the rest.
func (n *Node) Handler(ctx context.Context, next wire.Handler) wire.Handler {
	return flushHandler{next, func(request *msg.Flush) msg.Message {
		ctx, cancel := context.WithTimeout(ctx, maxFlush)
		defer cancel()
		if err := n.flush(ctx, request); err != nil {
			return &msg.Error{Text: err.Error()}
		}
		return request
	}}
}

type flushHandler struct {
	wire.Handler
	answer func(*msg.Flush) msg.Message
}

func (h flushHandler) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if request, ok := m.(*msg.Flush); ok {
		go func() { _ = c.SendNow(id, h.answer(request)) }() // The gateway sees a closed connection.
	} else {
		h.Handler.Handle(c, id, m)
	}
}

// Gateway is a gateway's side of the archive.
type Gateway struct{ Security wire.Security }

// Flush returns once the archive has every line that was saved before the call, and all that Record gives it.
func (g Gateway) Flush(ctx context.Context, m *shardmap.Map) error {
	if err := g.Record(ctx, m); err != nil {
		return err
	}
	pool := g.newPool()
	defer pool.Close()
	shards, ctx := errgroup.WithContext(ctx)
	for _, s := range m.Shards[:m.Searched()] {
		shards.Go(func() error {
			if err := askAny(ctx, pool, m, s.Members, &msg.Flush{Shard: s.ID}); err != nil {
				return fmt.Errorf("shard %d: %w", s.ID, err)
			}
			return nil
		})
	}
	return shards.Wait()
}

// Record returns once the archive has a map's settings and deletes.
func (g Gateway) Record(ctx context.Context, m *shardmap.Map) error {
	if !m.Settings.HasArchive() {
		return ErrNone
	}
	pool := g.newPool()
	defer pool.Close()
	return askAny(ctx, pool, m, recorders(m), &msg.Flush{Charter: true})
}

// recorders returns enough nodes, at random, for one to be up wherever most are.
func recorders(m *shardmap.Map) (nodes []shardmap.NodeID) {
	const enough = 16
	for _, i := range rand.Perm(m.Written()) {
		for _, node := range m.Shards[i].Members {
			if len(nodes) < enough && !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func (g Gateway) newPool() *wire.Pool {
	return wire.NewPool(wire.PoolConfig{Security: g.Security, Lane: wire.Control, Heartbeat: time.Second})
}

// askAny returns nil as soon as one of the nodes has done as asked.
func askAny(ctx context.Context, pool *wire.Pool, m *shardmap.Map, nodes []shardmap.NodeID, request *msg.Flush) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request.Settings, request.Deletes = m.Settings.Latest(), m.DeleteCount()
	outcomes := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			if err := ask(ctx, pool.Link(wire.NodeTarget(m, node)), request); err != nil {
				outcomes <- fmt.Errorf("%s: %w", m.Name(node), err)
			} else {
				outcomes <- nil
			}
		}()
	}
	for range nodes {
		outcome := <-outcomes
		if outcome == nil {
			return nil
		}
		if _, explained := errors.AsType[*msg.Error](err); !explained {
			err = outcome
		}
	}
	return err
}

func ask(ctx context.Context, link *wire.Link, request *msg.Flush) error {
	var failingSince time.Time
	for {
		_, err := link.Call(ctx, request)
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		if err == nil || time.Since(failingSince) > flushPatience || !sleep.For(ctx, followEvery) {
			return err
		}
	}
}

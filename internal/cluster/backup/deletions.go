package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A backup has a blank in the place of each deleted line, so that the other lines keep their
// IDs. It also has the deletes' records, and a restore commits those first. So the blanks are
// hidden in any cluster, and so are those lines in an older backup that is restored beside it.
// A gateway erases each batch that it restores, before a new arrival can take that out of a rule's scope.

// recordTransfer is the request and reply of "read-deletion", "unlock-deletion", "weigh-deletion" and "write-deletion".
type recordTransfer struct {
	ID     deletion.ID `json:"id"`
	Record []byte      `json:"record,omitempty"`
	// Held is how many of the cluster's lines the record would delete.
	Held int64 `json:"held,omitempty"`
	// Locked means that the gateway has no key for its query.
	Locked bool `json:"locked,omitempty"`
	// Late means that the cluster has not had the delete, and may have restored lines that it will not cover.
	Late bool `json:"late,omitempty"`
	// Cluster is the one whose backup has the record.
	Cluster string `json:"cluster,omitempty"`
	// Unsure means that the record may also cover lines that the cluster has had, and could get back.
	Unsure bool `json:"unsure,omitempty"`
}

// blankDeleted takes the text of a set's lines out of a page, and names the set.
func blankDeleted(reply *msg.Exported, set deletion.Set) error {
	for i, b := range reply.Batches {
		erased, err := segment.Erase(b, set)
		if err != nil {
			return err
		}
		reply.Batches[i], reply.Blanks = erased.Batch, reply.Blanks+int64(erased.Deleted)
	}
	for _, r := range set {
		if len(r.Bytes()) > 0 {
			reply.Deletions = append(reply.Deletions, r.ID())
		}
	}
	return nil
}

// erase takes the text of the deletes in force out of a page that is being restored, and returns the counts for each batch.
func (g Gateway) erase(ctx context.Context, m *shardmap.Map, p *page) ([]segment.Erased, error) {
	set, err := g.Records.InForce(ctx, m)
	if errors.Is(err, deletion.ErrNoKey) {
		return nil, invalid{err}
	} else if err != nil {
		return nil, err
	}
	erased := make([]segment.Erased, len(p.batches))
	for i, b := range p.batches {
		erased[i], err = segment.Erase(b, set)
		if err != nil {
			return nil, invalid{err}
		}
		p.batches[i] = erased[i].Batch
	}
	return erased, nil
}

func (g Gateway) readDeletion(ctx context.Context, in recordTransfer) (any, error) {
	audit.EntryOf(ctx).Request = "id=" + in.ID.String()
	r, err := g.Deletes.Fetch(ctx, g.Maps.Current(), in.ID)
	if err != nil {
		return nil, err
	}
	return recordTransfer{ID: r.ID(), Record: r.Bytes()}, nil
}

func (g Gateway) unlockDeletion(_ context.Context, in recordTransfer) (any, error) {
	r, err := deletes.Open(in.Record, g.Records.Keys)
	locked := errors.Is(err, deletion.ErrNoKey)
	if err != nil && !locked {
		return nil, invalid{err}
	}
	m := g.Maps.Current()
	restored := slices.ContainsFunc(m.Shards, func(s shardmap.Shard) bool { return s.InDoubt() || s.Refilled != 0 })
	// A rule misses only the lines that a restore has renewed, which takes a retention.
	mayMiss := locked || !r.HasQuery() || m.LatestHorizon() != 0
	return recordTransfer{ID: in.ID, Locked: locked, Late: restored && mayMiss && !m.HasDeletion(in.ID)}, nil
}

func (g Gateway) weighDeletion(ctx context.Context, in recordTransfer) (any, error) {
	r, err := deletion.Decode(in.Record)
	if err != nil {
		return nil, invalid{err}
	}
	m, out := g.Maps.Current(), recordTransfer{ID: r.ID()}
	if m.HasDeletion(r.ID()) {
		return out, nil
	}
	pool := g.pool(wire.Control)
	defer pool.Close()
	var held atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for _, shard := range m.Shards[:m.Written()] {
		group.Go(func() error {
			reply, _, err := askMembers(ctx, pool, m, shard.Members, &msg.Export{Shard: shard.ID, Weigh: in.Record})
			if err != nil {
				return fmt.Errorf("shard %d cannot say which of its lines a delete would remove: %w", shard.ID, err)
			}
			held.Add(reply.Lines)
			return nil
		})
	}
	err = group.Wait()
	out.Held, out.Unsure = held.Load(), in.Cluster != m.Cluster && m.MayHaveHadMore()
	return out, err
}

// weigh is a node's side of weighDeletion.
func (s *Source) weigh(request *msg.Export) (*msg.Exported, error) {
	r, err := deletes.Open(request.Weigh, s.keys)
	if err != nil {
		return nil, err
	}
	snapshot, err := s.snapshot(request)
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	lines, err := snapshot.Weigh(r)
	return &msg.Exported{Lines: lines}, err
}

func (g Gateway) writeDeletion(ctx context.Context, in recordTransfer) (any, error) {
	r, err := deletion.Decode(in.Record)
	if err != nil {
		return nil, invalid{err}
	}
	audit.EntryOf(ctx).Request = "id=" + r.ID().String()
	err = g.Deletes.Adopt(ctx, r)
	if _, refused := errors.AsType[deletes.Refusal](err); refused {
		return nil, invalid{err}
	}
	return recordTransfer{ID: r.ID()}, err
}

func fetchDeletion(ctx context.Context, c *shardCaller, id deletion.ID) (*deletion.Record, error) {
	var got recordTransfer
	if err := c.call(ctx, "read-deletion", recordTransfer{ID: id}, &got); err != nil {
		return nil, err
	}
	return deletion.Decode(got.Record)
}

// keepDeletions adds to the backup those of the records that it lacks. It is safe for concurrent use.
func (p *progress) keepDeletions(ctx context.Context, c *shardCaller, ids []deletion.ID) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range ids {
		if slices.Contains(p.Deletions, id) {
			continue
		}
		r, err := fetchDeletion(ctx, c, id)
		if err != nil {
			return err
		}
		if err := deletes.WriteFile(p.dir, r); err != nil {
			return invalid{err}
		}
		p.Deletions = append(p.Deletions, id)
	}
	return nil
}

// eachDeletion passes on the backup's records, checked.
func (m *Manifest) eachDeletion(use func(*deletion.Record) error) error {
	for _, id := range m.Deletions {
		r, err := deletes.ReadFile(m.dir, id)
		if err != nil {
			return fmt.Errorf("%s, delete %s: %w", m.dir, id, err)
		}
		if err := use(r); err != nil {
			return err
		}
	}
	return nil
}

func (m *Manifest) deletions() (set deletion.Set, err error) {
	err = m.eachDeletion(func(r *deletion.Record) error {
		set = append(set, r)
		return nil
	})
	return set, err
}

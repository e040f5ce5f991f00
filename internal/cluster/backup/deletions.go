package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A backup has a blank in the place of each deleted line, so that the other lines keep their IDs. It also has the
// deletes' records. A gateway erases each batch that it restores, by the records of the cluster and of all the
// restore's backups, before a new arrival or a new ID can take that batch out of their reach.

// recordTransfer is the request and reply of "read-deletion", "unlock-deletion", "spread-deletion" and "commit-deletion".
type recordTransfer struct {
	ID     deletion.ID `json:"id"`
	Record []byte      `json:"record,omitempty"`
	// Locked means that the gateway has no key for its query.
	Locked bool `json:"locked,omitempty"`
	// Listed means that the delete is one of the cluster's.
	Listed bool `json:"listed,omitempty"`
}

// blankDeleted takes the text of a set's lines out of a page, and names the set.
func blankDeleted(reply *msg.Exported, set deletion.Set) error {
	for i, b := range reply.Batches {
		if b.Dataset == line.Receipts { // So no count of lines includes it.
			reply.Blanks += int64(b.Lines)
			continue
		}
		erased, err := segment.Erase(b, set)
		if err != nil {
			return err
		}
		reply.Batches[i], reply.Blanks = erased.Batch, reply.Blanks+int64(erased.Deleted)
	}
	for _, r := range set {
		if r.Size() > 0 {
			reply.Deletions = append(reply.Deletions, r.ID())
		}
	}
	return nil
}

// deletesFor returns the deletes in force, and those that come with a page.
func (g Gateway) deletesFor(ctx context.Context, m *shardmap.Map, in pageWrite) (deletion.Set, error) {
	set, err := g.Records.InForce(ctx, m)
	if errors.Is(err, deletion.ErrNoKey) {
		return nil, invalid{err}
	} else if err != nil {
		return nil, err
	}
	for _, id := range in.Held {
		if m.InForce(id) || g.Records.Folded(ctx, m, id) {
			continue
		}
		r, err := g.Records.Get(ctx, m, id)
		if err != nil {
			return nil, err
		}
		set = append(set, r)
	}
	for _, data := range in.Deletes {
		r, err := deletes.Open(data, g.Records.Keys)
		if err != nil {
			return nil, invalid{err}
		}
		set = append(set, r)
	}
	return set, nil
}

func (g Gateway) readDeletion(ctx context.Context, in recordTransfer) (any, error) {
	audit.EntryOf(ctx).Request = "id=" + in.ID.String()
	r, err := g.Deletes.Fetch(ctx, g.Maps.Current(), in.ID)
	if err != nil {
		return nil, err
	}
	return recordTransfer{ID: r.ID(), Record: r.Bytes()}, nil
}

func (g Gateway) unlockDeletion(ctx context.Context, in recordTransfer) (any, error) {
	_, err := deletes.Open(in.Record, g.Records.Keys)
	locked := errors.Is(err, deletion.ErrNoKey)
	if err != nil && !locked {
		return nil, invalid{err}
	}
	m := g.Maps.Current()
	return recordTransfer{ID: in.ID, Locked: locked, Listed: m.HasDeletion(in.ID) || g.Records.Folded(ctx, m, in.ID)}, nil
}

// spreadDeletion has the nodes hold a record that the map does not list, and that so has no effect on their lines.
func (g Gateway) spreadDeletion(ctx context.Context, in recordTransfer) (any, error) {
	r, err := deletion.Decode(in.Record)
	if err != nil {
		return nil, invalid{err}
	}
	audit.EntryOf(ctx).Request = "id=" + r.ID().String()
	m := g.Maps.Current()
	if len(m.Settings.UnfinishedRestores()) == 0 {
		return nil, errNotRestoring
	}
	return recordTransfer{ID: r.ID()}, g.Deletes.Spread(ctx, m, r)
}

func (g Gateway) commitDeletion(ctx context.Context, in recordTransfer) (any, error) {
	r, err := deletion.Decode(in.Record)
	if err != nil {
		return nil, invalid{err}
	}
	audit.EntryOf(ctx).Request = "id=" + r.ID().String()
	switch m := g.Maps.Current(); {
	case m.HasDeletion(r.ID()):
	case g.Records.Folded(ctx, m, r.ID()):
		return recordTransfer{ID: r.ID()}, nil
	case len(m.Settings.UnfinishedRestores()) == 0:
		return nil, errNotRestoring
	}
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

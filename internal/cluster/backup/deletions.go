package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/auth/audit"
	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A backup has a blank in the place of each deleted line, so that the other lines keep their
// IDs. It also has the deletes' records, and a restore commits those first. So the blanks are
// hidden in any cluster, and so are those lines in an older backup that is restored beside it.

// recordTransfer is the request and reply of "read-deletion", "weigh-deletion" and "write-deletion".
type recordTransfer struct {
	ID     deletion.ID `json:"id"`
	Record []byte      `json:"record,omitempty"`
	// Held is how many of the cluster's lines the record would delete.
	Held int `json:"held,omitempty"`
	// Cluster is the one whose backup has the record.
	Cluster string `json:"cluster,omitempty"`
	// Unsure means that the record may also list lines that the cluster has had, and could get back.
	Unsure bool `json:"unsure,omitempty"`
}

// blankDeleted takes the text of a set's lines out of a page, and names the set.
func blankDeleted(reply *msg.Exported, set deletion.Set) (err error) {
	for i, b := range reply.Batches {
		reply.Blanks += int64(len(set.Of(b)))
		reply.Batches[i], err = segment.Blanked(b, set)
		if err != nil {
			return err
		}
	}
	for _, r := range set {
		if r.Lines() > 0 {
			reply.Deletions = append(reply.Deletions, r.ID())
		}
	}
	return nil
}

func (g Gateway) readDeletion(ctx context.Context, in recordTransfer) (any, error) {
	audit.EntryOf(ctx).Request = "id=" + in.ID.String()
	r, err := g.Deletes.Fetch(ctx, g.Maps.Current(), in.ID)
	if err != nil {
		return nil, err
	}
	return recordTransfer{ID: r.ID(), Record: r.Bytes()}, nil
}

func (g Gateway) weighDeletion(ctx context.Context, in recordTransfer) (any, error) {
	const refsAtOnce = 8192
	r, err := deletion.Decode(in.Record)
	if err != nil {
		return nil, invalid{err}
	}
	m, out := g.Maps.Current(), recordTransfer{ID: r.ID()}
	if m.HasDeletion(r.ID()) {
		return out, nil
	}
	out.Unsure = in.Cluster != m.Cluster && m.MayHaveHadMore()
	pool := g.pool(wire.Control)
	defer pool.Close()
	for refs := range slices.Chunk(r.Refs(), refsAtOnce) {
		held := map[int]bool{}
		if _, err := find(ctx, pool, m, refs, func(i int, _ line.ShardID, _ int64) { held[i] = true }); err != nil {
			return nil, err
		}
		for i := range held {
			out.Held += r.LinesIn(refs[i].ID)
		}
	}
	return out, nil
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

// knownDeletions returns the backups' records, and those of the cluster's that can be had. They serve only
// to count lines, so one that no member gives must not stop the restore, which may be the way to mend the cluster.
func knownDeletions(ctx context.Context, c *shardCaller, backups []*Manifest, inCluster []deletion.ID) (deletion.Set, error) {
	known := map[deletion.ID]*deletion.Record{}
	for _, m := range backups {
		err := m.eachDeletion(func(r *deletion.Record) error {
			known[r.ID()] = r
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, id := range inCluster {
		if known[id] != nil {
			continue
		}
		r, err := fetchDeletion(ctx, c, id)
		if err != nil {
			c.notices.Printf("the counts may include deleted lines: %v", err)
			break
		}
		known[id] = r
	}
	return slices.Collect(maps.Values(known)), nil
}

// sendDeletions gives each of the backups' records to an endpoint, and adds up the replies' Held and Unsure.
func sendDeletions(ctx context.Context, c *shardCaller, backups []*Manifest, endpoint string) (total recordTransfer, err error) {
	done := map[deletion.ID]bool{}
	send := func(cluster string, r *deletion.Record) error {
		if done[r.ID()] {
			return nil
		}
		done[r.ID()] = true
		var reply recordTransfer
		request := recordTransfer{ID: r.ID(), Record: r.Bytes(), Cluster: cluster}
		err := c.retry(ctx, func() error { return c.call(ctx, endpoint, request, &reply) })
		total.Held, total.Unsure = total.Held+reply.Held, total.Unsure || reply.Unsure
		return err
	}
	for _, m := range backups {
		if err := m.eachDeletion(func(r *deletion.Record) error { return send(m.Cluster, r) }); err != nil {
			return total, unfinished(err)
		}
	}
	return total, nil
}

// checkDeletions returns an error if the backups' records would delete lines that the cluster has, or may get back. Lines keep
// their IDs from one cluster to another, so a delete that was made in a copy would reach the original.
func checkDeletions(ctx context.Context, c *shardCaller, backups []*Manifest) error {
	const refusal = "nothing was restored: these backups carry deletes that this cluster has not had, which %s for good. " +
		"If that is meant, add --apply-deletes. Otherwise restore them into another cluster"
	weight, err := sendDeletions(ctx, c, backups, "weigh-deletion")
	switch {
	case weight.Held > 0:
		return fmt.Errorf(refusal, fmt.Sprintf("would remove %d of its lines", weight.Held))
	case weight.Unsure:
		return fmt.Errorf(refusal, "may list lines that it has lost or let expire. No returning node or backup could then bring those back, so they would be gone")
	}
	return err
}

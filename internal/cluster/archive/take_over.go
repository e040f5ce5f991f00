package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// Inheritance is what a new cluster takes from an archive, beside the lines.
type Inheritance struct {
	// Map is the last that the archive's owner recorded.
	Map     *shardmap.Map
	Records []*deletion.Record

	store   objstore.Store
	charter charter
}

// Inspect reads an archive's Inheritance, and changes nothing.
func Inspect(ctx context.Context, a settings.Archive) (*Inheritance, error) {
	store, err := open(a)
	if err != nil {
		return nil, err
	}
	return inspect(ctx, store)
}

func inspect(ctx context.Context, store objstore.Store) (*Inheritance, error) {
	c, err := readCharter(ctx, store, "")
	switch {
	case errors.Is(err, errUnclaimed):
		return nil, errors.New("there is no archive there")
	case !errors.Is(err, catalog.ErrTaken):
		return nil, cmp.Or(err, errors.New("its charter names no cluster"))
	case c.Map == nil:
		return nil, errors.New("its cluster never stored anything there")
	}
	m, err := shardmap.Decode(c.Map)
	if err != nil {
		return nil, err
	}
	if err := readClock(ctx, store, c, m); err != nil {
		return nil, err
	}
	const atOnce = 32
	records := make([]*deletion.Record, m.DeleteCount())
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, d := range m.Deletions {
		if d.NeedsRecord() {
			group.Go(func() (err error) {
				records[i], err = readDeletion(ctx, store, d.ID)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &Inheritance{m, slices.DeleteFunc(records, func(r *deletion.Record) bool { return r == nil }), store, c}, nil
}

func readDeletion(ctx context.Context, store objstore.Store, id deletion.ID) (r *deletion.Record, err error) {
	data, err := store.Read(ctx, deletionName(id), 0, objstore.Whole)
	if err == nil {
		r, err = deletion.Decode(data)
		if err != nil || r.ID() != id {
			return nil, fmt.Errorf("%s is %w: %w", deletionName(id), objstore.ErrDamaged, cmp.Or(err, deletion.ErrDamaged))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("the record of delete %s: %w", id, err)
	}
	return r, nil
}

// Owner returns the cluster that has the archive. Just after a take-over, that is not the Map's.
func (h *Inheritance) Owner() string { return h.charter.Cluster }

// WasInheritedBy reports whether a cluster has taken all this over before. The store has then gone back.
func (h *Inheritance) WasInheritedBy(m *shardmap.Map) bool {
	return h.charter.Cluster == h.Map.Cluster && m.Succeeds(h.Map) && !addsTo(h.Map, m)
}

// Credentials returns the fingerprint of those that the archive's cluster had.
func (h *Inheritance) Credentials() string { return h.charter.Credentials }

// CheckCatalogs fails if some shard's has lost a commit, since that shard could not recover. It looks for damaged ones
// only for a while, so that a slow store cannot keep a large cluster from recovering.
func (h *Inheritance) CheckCatalogs(ctx context.Context) error {
	const patience = 3 * time.Second
	each := func(ctx context.Context, atOnce int, check func(*catalog.Log, context.Context) error) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(atOnce)
		for _, s := range h.Map.Shards {
			group.Go(func() error { return check(catalog.NewLog(h.store, s.ID, h.charter.Owner), ctx) })
		}
		return group.Wait()
	}
	err := each(ctx, 64, (*catalog.Log).CheckCommits)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if err = each(ctx, 16, (*catalog.Log).ReadCommits); ctx.Err() != nil {
			return nil
		}
	}
	if errors.Is(err, catalog.ErrMissing) || errors.Is(err, objstore.ErrDamaged) {
		return fmt.Errorf("%w. Put it back. Or give up what that shard uploaded since, by removing its commits and snapshots from that number on", err)
	}
	return err
}

// Take makes the archive a cluster's. It fails if the charter has changed since Inspect, and is safe to repeat after a new Inspect.
// The former owner begins no commit afterwards. Each shard's replicas then stop any that is under way, with catalog.Log.BeginRecovery.
func (h *Inheritance) Take(ctx context.Context, cluster string) error {
	c := h.charter
	if c.Cluster == cluster {
		return nil
	}
	if err := objstore.CheckExclusive(ctx, h.store); err != nil {
		return err
	}
	c.Cluster = cluster
	c.Owner++
	err := objstore.CreateRecord(ctx, h.store, chartersFolder, c.number+1, c)
	if errors.Is(err, objstore.ErrExists) {
		return errors.New("it has just changed; try again")
	}
	return err
}

package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// readCopiesFor is how long one pass goes on reading the segments of an archive that has been moved.
const readCopiesFor = 10 * time.Second

// audit reads what a recovery would, before each flush and once a day. The first shard does that for what all share.
func (a *archiver) audit(ctx context.Context) (worked bool, err error) {
	if time.Since(a.rereadAt) >= sweepEvery {
		if err := a.log.Reread(ctx); err != nil {
			return false, err
		}
		a.rereadAt = time.Now()
	}
	if m := a.host.Assignment(); a.shard == 0 && time.Since(a.recordedAt) >= sweepEvery {
		if err := record(ctx, a.objects, m.Map, m.Deleted, a.credentials); err != nil {
			return false, err
		}
		if err := mendDeletions(ctx, a.objects, m.Cluster, m.Deleted); err != nil {
			return false, err
		}
		a.recordedAt = time.Now()
	}
	return false, nil
}

// mendDeletions reads each record that the charter lists, and stores again those that are missing or damaged.
func mendDeletions(ctx context.Context, store objstore.Store, cluster string, held deletion.Set) error {
	const atOnce = 8
	c, err := readCharter(ctx, store, cluster)
	if err != nil || c.Map == nil {
		return err
	}
	m, err := shardmap.Decode(c.Map)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, d := range m.Deletions {
		if d.NeedsRecord() {
			group.Go(func() error { return mendDeletion(ctx, store, d.ID, held) })
		}
	}
	return group.Wait()
}

func mendDeletion(ctx context.Context, store objstore.Store, id deletion.ID, held deletion.Set) (err error) {
	for range downloadsToCondemn {
		_, err = readDeletion(ctx, store, id)
		if !errors.Is(err, objstore.ErrAbsent) && !errors.Is(err, objstore.ErrDamaged) {
			return err
		}
	}
	i := slices.IndexFunc(held, func(r *deletion.Record) bool { return r.ID() == id })
	if i < 0 {
		return fmt.Errorf("%w. Put it back", err)
	}
	if errors.Is(err, objstore.ErrDamaged) {
		if err := store.Remove(ctx, deletionName(id)); err != nil {
			return err
		}
	}
	return storeDeletion(ctx, store, held[i])
}

// readCopies downloads each segment of an archive that has been moved, from the newest on. A flush waits for that, since the original is removed next.
func (a *archiver) readCopies(ctx context.Context) (worked bool, err error) {
	if !a.hasUnreadCopies() {
		delete(a.dueSince, "copies")
		return false, nil
	} else if !a.hasTurn("copies", a.place()) {
		return false, nil
	}
	moved := a.log.Place != ""
	if !moved {
		first, err := firstPlace(ctx, a.objects)
		if err != nil {
			return false, err
		}
		moved = first != a.url
	}
	change, began := catalog.Change{Place: a.url}, time.Now()
	for _, s := range slices.Backward(a.log.Segments) {
		if s.Damaged || !moved || a.log.Place == a.url && s.Name > a.log.Unread {
			continue
		}
		if time.Since(began) < readCopiesFor {
			_, err = a.log.Load(ctx, s)
			if a.suspect(s, err) == nil {
				continue
			}
		}
		change.Unread = s.Name
		break
	}
	if a.log.Place == a.url && change.Unread == a.log.Unread {
		return false, err
	}
	return true, a.commit(ctx, change)
}

// firstPlace returns the URL at which an archive was begun, or "" if that is not known.
func firstPlace(ctx context.Context, store objstore.Store) (string, error) {
	const firstWithMap = 2
	var c charter
	if err := objstore.ReadRecord(ctx, store, chartersFolder, firstWithMap, &c); err != nil && !errors.Is(err, objstore.ErrAbsent) && !errors.Is(err, objstore.ErrDamaged) {
		return "", err
	} else if c.Map == nil {
		return "", nil
	}
	m, err := shardmap.Decode(c.Map)
	if err != nil {
		return "", err
	}
	first, _ := m.Settings.Archive()
	return first.URL, nil
}

// hasUnreadCopies is also true of a catalog that an earlier release wrote, until it has been given a place.
func (a *archiver) hasUnreadCopies() bool {
	return a.log != nil && len(a.log.Segments) > 0 && (a.log.Place != a.url || a.log.Unread != "")
}

// Package archive keeps a copy of every line in an object store. docs/archive.md is its manual.
//
// Writes and searches of recent lines know nothing of it. Each replica follows its shard's catalog, and so knows which of
// its own batches the store lacks. One replica is first in line to upload those, and another steps in if it does not.
// A second replica compares each segment with its own copies. Deletes and retention are done in the same way.
// Past a dataset's hot period, each replica drops the batches that it has read back, and searches find them through package cold.
package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

const (
	chartersFolder  = "charters"
	deletionsFolder = "deletions"
	charterFormat   = 1
)

var errUnclaimed = errors.New("the archive is empty, as this member sees it. If it is a directory, every member must have it mounted. If it is lost for good, `shardlight admin accept-loss` begins it anew")

// charter says whose an archive is, and has what a new cluster needs beside the lines. Each change is a new record, and the last counts.
type charter struct {
	Format int `json:"format"`
	// ID tells the archive from an earlier one at the same place.
	ID      string `json:"id"`
	Cluster string `json:"cluster"`
	// Owner is as in catalog.State.
	Owner uint64 `json:"owner"`
	// Credentials is the fingerprint of the cluster's, if it has any.
	Credentials string `json:"credentials,omitempty"`
	// Map is the cluster's, with its settings and the list of its deletes.
	Map []byte `json:"map,omitempty"`

	number uint64
}

func open(a settings.Archive) (objstore.Store, error) {
	location, err := a.Location()
	if err != nil {
		return nil, err
	}
	return objstore.Open(location)
}

// readCharter fails unless the archive is the cluster's.
func readCharter(ctx context.Context, store objstore.Store, cluster string) (c charter, err error) {
	numbers, err := objstore.RecordNumbers(ctx, store, chartersFolder, 0)
	if err != nil {
		return c, err
	} else if len(numbers) == 0 {
		return c, errUnclaimed
	}
	c.number = numbers[len(numbers)-1]
	switch err := objstore.ReadRecord(ctx, store, chartersFolder, c.number, &c); {
	case err != nil:
		return c, err
	case c.Format != charterFormat:
		return c, fmt.Errorf("the archive has format %d, and this release reads %d", c.Format, charterFormat)
	case c.Cluster != cluster:
		return c, fmt.Errorf("%w (%s)", catalog.ErrTaken, c.Cluster)
	}
	return c, nil
}

// Claim checks that an archive can be reached, and is empty or the cluster's own. With confirm, it makes an empty one the cluster's.
func Claim(ctx context.Context, a settings.Archive, cluster string, confirm bool) error {
	store, err := open(a)
	if err != nil {
		return err
	}
	return claim(ctx, store, cluster, confirm)
}

func claim(ctx context.Context, store objstore.Store, cluster string, confirm bool) error {
	if c, err := readCharter(ctx, store, cluster); errors.Is(err, catalog.ErrTaken) {
		return fmt.Errorf("it belongs to the cluster %s", c.Cluster)
	} else if stored, _ := shardmap.Decode(c.Map); stored != nil && stored.Cluster != cluster {
		return errors.New("its recovery is unfinished: run `shardlight admin recover` again")
	} else if err == nil && confirm { // It may be a copy, in another kind of store.
		return objstore.CheckExclusive(ctx, store)
	} else if !errors.Is(err, errUnclaimed) {
		return err
	}
	if left, err := store.List(ctx, "shards", ""); err != nil {
		return err
	} else if len(left) > 0 {
		return errors.New("it has a folder of shards, and no charter to say whose they are")
	}
	if !confirm {
		return nil
	}
	if err := objstore.CheckExclusive(ctx, store); err != nil {
		return err
	}
	first := charter{Format: charterFormat, ID: rand.Text(), Cluster: cluster, Owner: 1}
	if err := objstore.CreateRecord(ctx, store, chartersFolder, 1, first); err != nil && !errors.Is(err, objstore.ErrExists) {
		return err
	}
	_, err := readCharter(ctx, store, cluster)
	return err
}

// record brings the charter up to a map, whose deletes must all be in the set.
func record(ctx context.Context, store objstore.Store, m *shardmap.Map, deleted deletion.Set, credentials string) error {
	for {
		if err := recordOnce(ctx, store, m, deleted, credentials); !errors.Is(err, objstore.ErrExists) {
			return err
		}
	}
}

func recordOnce(ctx context.Context, store objstore.Store, m *shardmap.Map, deleted deletion.Set, credentials string) error {
	c, err := readCharter(ctx, store, m.Cluster)
	if err != nil {
		return err
	}
	stored, next := new(shardmap.Map), m
	if c.Map != nil {
		stored, err = shardmap.Decode(c.Map)
		if err != nil {
			return err
		}
	}
	if stored.Cluster == m.Cluster { // Otherwise m has inherited all of it.
		if !addsTo(m, stored) && c.Credentials == credentials {
			return objstore.Settle(ctx, store, chartersFolder)
		}
		next = shardmap.Merge(m, stored) // Each may know of something that the other does not.
	}
	if deleted.Count() < m.DeleteCount() {
		return errors.New("this node is still fetching the records of deletes")
	}
	for _, r := range deleted {
		if stored.HasDeletion(r.ID()) {
			continue
		}
		if err := storeDeletion(ctx, store, r); err != nil {
			return err
		}
	}
	c.Map, c.Credentials = next.Encode(), credentials
	return objstore.CreateRecord(ctx, store, chartersFolder, c.number+1, c)
}

func deletionName(id deletion.ID) string { return deletionsFolder + "/" + id.String() }

func storeDeletion(ctx context.Context, store objstore.Store, r *deletion.Record) error {
	data, err := r.Load()
	if err != nil {
		return err
	}
	if err := store.Create(ctx, deletionName(r.ID()), data); !errors.Is(err, objstore.ErrExists) {
		return err
	}
	return nil
}

// addsTo reports whether a new cluster would need something of m's that an earlier map lacks.
func addsTo(m, earlier *shardmap.Map) bool {
	return m.GrowthStep() > earlier.GrowthStep() || len(m.Shards) > len(earlier.Shards) ||
		m.ClusterVersion > earlier.ClusterVersion || // An earlier release must refuse the archive, rather than misread its segments.
		!settings.Merge(earlier.Settings, m.Settings).Equal(earlier.Settings) ||
		slices.ContainsFunc(m.Deletions, func(d shardmap.Deletion) bool { return !earlier.Covers(d) })
}

package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// CheckCopy returns nil if next is a copy of a cluster's archive, and has the versions of the catalogs that cold lines need.
//
// A version's number is not enough. Two copies that have both been in use have different commits under one number,
// and searches would take the wrong one's for complete.
func CheckCopy(ctx context.Context, old, next settings.Archive, cluster string, needed map[line.ShardID]uint64) error {
	const atOnce = 64
	copied, err := open(next)
	if err != nil {
		return err
	}
	if _, err := readCharter(ctx, copied, cluster); errors.Is(err, errUnclaimed) {
		return errors.New("it is empty")
	} else if err != nil {
		return err
	}
	original := openUnlessLost(ctx, old, cluster)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for shard, version := range needed {
		group.Go(func() error {
			outdated := fmt.Errorf("it is out of date for shard %d", shard)
			nonce, err := catalog.NewLog(copied, shard, 0).Nonce(ctx, version)
			if errors.Is(err, objstore.ErrAbsent) {
				return outdated
			} else if err != nil || original == nil {
				return err
			}
			want, err := catalog.NewLog(original, shard, 0).Nonce(ctx, version)
			if errors.Is(err, objstore.ErrAbsent) {
				return nil
			} else if err == nil && nonce != want {
				return outdated
			}
			return err
		})
	}
	return group.Wait()
}

// openUnlessLost returns nil for an archive that cannot be read, which may be why the cluster is leaving it.
func openUnlessLost(ctx context.Context, a settings.Archive, cluster string) objstore.Store {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	store, err := open(a)
	if err == nil {
		_, err = readCharter(ctx, store, cluster)
	}
	if err != nil {
		return nil
	}
	return store
}

package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/storage/catalog"
)

// CheckCopy returns nil if next is a copy of a cluster's archive, and has the commits that each shard's cold lines rest on.
func CheckCopy(ctx context.Context, next settings.Archive, cluster string, needed map[line.ShardID]*line.Boundary) error {
	const atOnce = 64
	copied, err := open(next)
	if err != nil {
		return err
	}
	c, err := readCharter(ctx, copied, cluster)
	if errors.Is(err, errUnclaimed) {
		return errors.New("it is empty")
	} else if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for shard, boundary := range needed {
		group.Go(func() error {
			if boundary.Archive != c.ID {
				return fmt.Errorf("it is not the archive that shard %d's lines went to", shard)
			} else if !boundary.NamesVersion() {
				return fmt.Errorf("shard %d has not read the present one since the upgrade, so no copy can be checked", shard)
			}
			log := catalog.NewLog(copied, shard, c.Owner)
			isUnsure := func(commit line.Commit) bool {
				has, _ := log.Has(ctx, commit.Version, commit.Nonce) // The whole catalog then decides, which takes far longer to read.
				return !has
			}
			if !slices.ContainsFunc(boundary.Commits, isUnsure) {
				return nil
			} else if err := log.Follow(ctx); err != nil {
				return err
			} else if err := prove(ctx, log, c.ID, boundary, nil); !errors.Is(err, errLost) {
				return err
			}
			return fmt.Errorf("it is out of date for shard %d", shard)
		})
	}
	return group.Wait()
}

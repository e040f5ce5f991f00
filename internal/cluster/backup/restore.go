package backup

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// Restore writes backups into a running cluster. The doubt is
// recorded before the first line, so a restore that stops half way never passes
// for a whole one. It tells notices of each shard that it has to wait for.
// It returns how many lines had expired, and so were given a new arrival.
func Restore(ctx context.Context, c *client.Client, backups []*Manifest, confirm bool, notices *log.Logger) (renewed int64, err error) {
	request := api.AdminRequest{Confirm: confirm}
	for _, m := range backups {
		request.Revoked = append(request.Revoked, m.Revoked...)
	}
	request.Revoked = slices.Compact(slices.Sorted(slices.Values(request.Revoked)))
	if err := c.Call(ctx, http.MethodPost, "/api/v1/admin/restore", request, nil); err != nil {
		return 0, err
	}

	if err := restoreDeletions(ctx, newShardCaller(c, 0, notices), backups); err != nil {
		return 0, err
	}

	var total atomic.Int64
	for _, m := range backups {
		origin := Origin{Cluster: m.Cluster, Shards: m.Shards}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(shardsAtOnce)
		for _, f := range m.Files {
			group.Go(func() error {
				shard := newShardCaller(c, f.Shard, notices)
				return m.eachPage(f, func(data []byte) error {
					var reply written
					err := shard.retry(ctx, func() error { return shard.call(ctx, "write", transfer{Page: data, Origin: origin}, &reply) })
					total.Add(reply.Renewed)
					return err
				})
			})
		}
		if err := group.Wait(); err != nil {
			return 0, fmt.Errorf("the restore is unfinished, and is safe to run again: %w", err)
		}
	}
	return total.Load(), nil
}

package backup

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// Restore writes backups into a running cluster. The doubt is
// recorded before the first line, so a restore that stops half way never passes
// for a whole one. It tells notices of each shard that it has to wait for.
func Restore(ctx context.Context, c *client.Client, backups []*Manifest, confirm bool, notices *log.Logger) error {
	request := api.AdminRequest{Shards: backups[0].Shards, Confirm: confirm}
	for _, m := range backups {
		if m.Shards != backups[0].Shards {
			return fmt.Errorf("%s has %d shards, and %s has %d", m.dir, m.Shards, backups[0].dir, backups[0].Shards)
		}
		request.Revoked = append(request.Revoked, m.Revoked...)
	}
	request.Revoked = slices.Compact(slices.Sorted(slices.Values(request.Revoked)))
	if err := c.Call(ctx, http.MethodPost, "/api/v1/admin/restore", request, nil); err != nil {
		return err
	}

	for _, m := range backups {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(shardsAtOnce)
		for _, f := range m.Files {
			group.Go(func() error {
				shard := newShardCaller(c, f.Shard, notices)
				return m.eachPage(f, func(data []byte) error {
					return shard.retry(ctx, func() error { return shard.call(ctx, "write", transfer{Page: data}, nil) })
				})
			})
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("the restore is unfinished, and is safe to run again: %w", err)
		}
	}
	return nil
}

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

// RestoreOptions are an operator's choices.
type RestoreOptions struct {
	Confirm bool
	// WithExpired also restores the lines that a delete removed for having expired.
	WithExpired bool
	// ApplyDeletes lets the backups' deletes remove lines that the cluster has.
	ApplyDeletes bool
}

// Restored counts the lines that had expired.
type Restored struct {
	// Renewed lines were given a new arrival.
	Renewed int64
	// LeftOut lines had expired before a delete, which therefore could not tell whether they matched.
	LeftOut int64
}

// Restore writes backups into a running cluster. The doubt is
// recorded before the first line, so a restore that stops half way never passes
// for a whole one. It tells notices of each shard that it has to wait for.
func Restore(ctx context.Context, c *client.Client, backups []*Manifest, options RestoreOptions, notices *log.Logger) (Restored, error) {
	caller := newShardCaller(c, 0, notices)
	if !options.ApplyDeletes {
		if err := checkDeletions(ctx, caller, backups); err != nil {
			return Restored{}, err
		}
	}
	request := api.AdminRequest{Confirm: options.Confirm}
	for _, m := range backups {
		request.Revoked = append(request.Revoked, m.Revoked...)
	}
	request.Revoked = slices.Compact(slices.Sorted(slices.Values(request.Revoked)))
	if err := c.Call(ctx, http.MethodPost, "/api/v1/admin/restore", request, nil); err != nil {
		return Restored{}, err
	}

	var from map[string]int64
	var err error
	if !options.WithExpired {
		from, err = deletedBefore(ctx, caller, backups)
	}
	if err == nil {
		_, err = sendDeletions(ctx, caller, backups, "write-deletion")
	}
	if err != nil {
		return Restored{}, err
	}

	var renewed, leftOut atomic.Int64
	for _, m := range backups {
		origin := Origin{Cluster: m.Cluster, Shards: m.Shards, Started: m.Started}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(shardsAtOnce)
		for _, f := range m.Files {
			group.Go(func() error {
				shard := newShardCaller(c, f.Shard, notices)
				return m.eachPage(f, func(data []byte) error {
					var reply written
					request := transfer{Page: data, Origin: origin, From: from[m.Cluster]}
					err := shard.retry(ctx, func() error { return shard.call(ctx, "write", request, &reply) })
					renewed.Add(reply.Renewed)
					leftOut.Add(reply.LeftOut)
					return err
				})
			})
		}
		if err := group.Wait(); err != nil {
			return Restored{}, fmt.Errorf("the restore is unfinished, and is safe to run again: %w", err)
		}
	}
	return Restored{renewed.Load(), leftOut.Load()}, nil
}

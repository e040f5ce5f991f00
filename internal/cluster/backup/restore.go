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
	"github.com/shardlight/shardlight/internal/model/line"
)

// RestoreOptions are an operator's choices.
type RestoreOptions struct {
	Confirm bool
	// ApplyDeletes lets the backups' deletes remove lines that the cluster has.
	ApplyDeletes bool
	// ForgetQuery lets the restore go on without the queries of deletes for which the cluster has no key.
	ForgetQuery bool
	// Force is as in api.AdminRequest.
	Force bool
}

// Restore writes backups into a running cluster, and returns the counts of each. The doubt is
// recorded before the first line, so a restore that stops half way never passes
// for a whole one. It tells notices of each shard that it has to wait for.
func Restore(ctx context.Context, c *client.Client, backups []*Manifest, options RestoreOptions, notices *log.Logger) ([]Restored, error) {
	caller := newShardCaller(c, 0, notices)
	if err := checkDatasets(ctx, caller, backups); err != nil {
		return nil, err
	}
	deletes, err := carriedDeletes(ctx, caller, backups, options.ForgetQuery)
	if err == nil && !options.ApplyDeletes {
		err = checkHarmless(ctx, caller, deletes)
	}
	lock := api.AdminRequest{Confirm: options.Confirm, Force: options.Force}
	for _, m := range backups {
		lock.Backups = append(lock.Backups, api.Backup{Cluster: m.Cluster, Started: m.Started})
	}
	if err == nil {
		err = c.Call(ctx, http.MethodPost, "/api/v1/admin/restore/lock", lock, nil)
	}
	if err == nil && options.Confirm && slices.ContainsFunc(deletes, func(d carried) bool { return d.late }) {
		notices.Print("these backups carry deletes that are new to this cluster. " +
			"They may miss lines that had expired or been lost, and that an earlier restore brought back: repeat those deletes afterwards")
	}
	// The records go ahead of the doubt, for which a second run would refuse those that the first had not reached.
	for i := 0; i < len(deletes) && options.Confirm && err == nil; i++ {
		_, err = deletes[i].send(ctx, caller, "write-deletion")
	}
	if err != nil {
		return nil, err
	}
	request := api.AdminRequest{Confirm: options.Confirm}
	for _, m := range backups {
		request.Revoked = append(request.Revoked, m.Revoked...)
	}
	request.Revoked = slices.Compact(slices.Sorted(slices.Values(request.Revoked)))
	if err := c.Call(ctx, http.MethodPost, "/api/v1/admin/restore", request, nil); err != nil {
		return nil, err
	}
	var info clusterInfo
	if err := caller.retry(ctx, func() error { return caller.call(ctx, "info", struct{}{}, &info) }); err != nil {
		return nil, unfinished(err)
	}
	if mayUndoADelete(backups, deletes, info) {
		notices.Print("a delete that was made after a backup has not kept its query, so it covers only the lines that it found. " +
			"Any that were lost or had expired by then are restored: repeat the delete afterwards")
	}
	var counts []Restored
	for _, m := range backups {
		restored, err := writeBackup(ctx, caller, m)
		if err != nil {
			return nil, unfinished(err)
		}
		counts = append(counts, restored)
	}
	if err := caller.retry(ctx, func() error { return c.Call(ctx, http.MethodPost, "/api/v1/admin/restore/unlock", lock, nil) }); err != nil {
		return nil, unfinished(err)
	}
	return counts, nil
}

func unfinished(err error) error {
	return fmt.Errorf("the restore is unfinished, and is safe to run again: %w", err)
}

func writeBackup(ctx context.Context, c *shardCaller, m *Manifest) (Restored, error) {
	t := &tally{counted: map[line.BatchID]bool{}}
	common := transfer{Origin: Origin{Cluster: m.Cluster, Shards: m.Shards, Started: m.Started}}
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for _, f := range m.Files {
		group.Go(func() error {
			shard, request := newShardCaller(c.client, f.Shard, c.notices), common
			return m.eachPage(f, func(p *page, data []byte) error {
				var reply written
				request.Page = data
				err := shard.retry(writing, func() error { return shard.call(writing, "write", request, &reply) })
				t.add(p, reply)
				return err
			})
		})
	}
	err := group.Wait()
	return t.Restored, err
}

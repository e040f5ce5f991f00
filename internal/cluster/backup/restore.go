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
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
)

// RestoreOptions are an operator's choices.
type RestoreOptions struct {
	Confirm bool
	// ApplyDeletes lets the backups' deletes remove lines that the cluster has.
	ApplyDeletes bool
}

// Restore writes backups into a running cluster, and returns the counts of each. The doubt is
// recorded before the first line, so a restore that stops half way never passes
// for a whole one. It tells notices of each shard that it has to wait for.
func Restore(ctx context.Context, c *client.Client, backups []*Manifest, options RestoreOptions, notices *log.Logger) ([]Restored, error) {
	caller := newShardCaller(c, 0, notices)
	if !options.ApplyDeletes {
		if err := checkDeletions(ctx, caller, backups); err != nil {
			return nil, err
		}
	}
	// The records go ahead of the doubt, for which a second run would refuse those that the first had not reached.
	if options.Confirm {
		if _, err := sendDeletions(ctx, caller, backups, "write-deletion"); err != nil {
			return nil, err
		}
	}
	request := api.AdminRequest{Confirm: options.Confirm}
	for _, m := range backups {
		request.Revoked = append(request.Revoked, m.Revoked...)
	}
	request.Revoked = slices.Compact(slices.Sorted(slices.Values(request.Revoked)))
	if err := c.Call(ctx, http.MethodPost, "/api/v1/admin/restore", request, nil); err != nil {
		return nil, err
	}
	r := &restore{shardCaller: caller}
	if err := r.begin(ctx, backups); err != nil {
		return nil, unfinished(err)
	}
	var counts []Restored
	for _, m := range backups {
		restored, err := r.write(ctx, m)
		if err != nil {
			return nil, unfinished(err)
		}
		counts = append(counts, restored)
	}
	return counts, nil
}

func unfinished(err error) error {
	return fmt.Errorf("the restore is unfinished, and is safe to run again: %w", err)
}

// restore is what the backups of one command share.
type restore struct {
	*shardCaller
	info    clusterInfo
	deleted deletion.Set
}

// begin pools what the cluster and the backups know of deletes.
func (r *restore) begin(ctx context.Context, backups []*Manifest) (err error) {
	if err := r.retry(ctx, func() error { return r.call(ctx, "info", struct{}{}, &r.info) }); err != nil {
		return err
	}
	r.deleted, err = knownDeletions(ctx, r.shardCaller, backups, r.info.Records)
	if err != nil {
		return err
	}
	horizon := r.info.DeletedBefore
	for _, m := range backups {
		horizon = max(horizon, m.DeletedBefore)
	}
	if slices.ContainsFunc(backups, func(m *Manifest) bool { return m.DeletedBefore < horizon }) {
		r.notices.Print("some lines may have expired before a delete, which could not search them; they are restored, so repeat the delete")
	}
	return nil
}

func (r *restore) write(ctx context.Context, m *Manifest) (Restored, error) {
	own, err := m.deletions()
	if err != nil {
		return Restored{}, err
	}
	t := &tally{own: own, all: r.deleted, counted: map[line.BatchID]bool{}}
	common := transfer{Origin: Origin{Cluster: m.Cluster, Shards: m.Shards, Started: m.Started}}
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for _, f := range m.Files {
		group.Go(func() error {
			shard, request := newShardCaller(r.client, f.Shard, r.notices), common
			return m.eachPage(f, func(p *page, data []byte) error {
				var reply written
				request.Page, request.Deleted = data, t.deletedIn(p)
				err := shard.retry(writing, func() error { return shard.call(writing, "write", request, &reply) })
				t.add(p, request.Deleted, reply)
				return err
			})
		})
	}
	err = group.Wait()
	return t.Restored, err
}

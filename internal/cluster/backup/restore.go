package backup

import (
	"context"
	"fmt"
	"log"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// RestoreOptions are an operator's choices.
type RestoreOptions struct {
	Confirm bool
	// WithExpired also restores the lines that a delete removed for having expired.
	WithExpired bool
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
	if err := r.begin(ctx, backups, options); err != nil {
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
	purged  map[*Manifest][]shardmap.Arrivals
	copies  map[string]purgedCopies // by cluster
	resent  map[*Manifest]resent
	// unsearched is as in tally. It is 0 if such batches are left out.
	unsearched int64
}

// begin pools what the cluster and the backups know of deletes, and of batches that were sent again.
func (r *restore) begin(ctx context.Context, backups []*Manifest, options RestoreOptions) (err error) {
	if err := r.retry(ctx, func() error { return r.call(ctx, "info", struct{}{}, &r.info) }); err != nil {
		return err
	}
	r.deleted, err = knownDeletions(ctx, r.shardCaller, backups, r.info.Records)
	if err != nil {
		return err
	}
	r.resent, err = resentIn(backups, r.info.Shards)
	if err != nil {
		return err
	}
	purged := purgedBy(backups, r.info.Cluster)
	if options.WithExpired {
		r.unsearched = purgedBefore(r.info.Cluster, r.withKnown(purged))
	} else if err := r.findPurged(backups, r.withKnown(purged)); err != nil {
		return err
	}
	return r.inherit(ctx, shardmap.Lineage{Purged: purged})
}

// withKnown adds what the cluster knows to be purged to what the backups know.
func (r *restore) withKnown(purged []shardmap.Arrivals) []shardmap.Arrivals {
	purged = append(slices.Clone(purged), shardmap.Arrivals{Cluster: r.info.Cluster, Until: r.info.DeletedBefore})
	if r.info.Lineage != nil {
		purged = append(purged, r.info.Lineage.Purged...)
	}
	return purged
}

// findPurged decides what to leave out of each backup.
func (r *restore) findPurged(backups []*Manifest, purged []shardmap.Arrivals) error {
	spared := map[string]bool{}
	var revived []shardmap.Revival
	if r.info.Lineage != nil {
		revived = r.info.Lineage.Revived
		for _, i := range r.info.Lineage.Imports {
			spared[i.Cluster] = spared[i.Cluster] || i.Spared(r.info.DeletedBefore)
		}
	}
	r.purged, r.copies = map[*Manifest][]shardmap.Arrivals{}, map[string]purgedCopies{}
	for cluster, own := range byCluster(backups) {
		found, err := recognize(own, purged)
		if err != nil {
			return err
		}
		if err := exemptRevived(own, found.spans, revived, purgedBefore(cluster, purged)); err != nil {
			return err
		}
		if r.info.Lineage != nil { // An earlier gateway cannot skip single batches.
			r.copies[cluster], err = found.copies()
			if err != nil {
				return err
			}
		}
		if found.doubt || spared[cluster] {
			r.notices.Printf("some lines of cluster %s may have expired before a delete; they are restored, so repeat the delete", cluster)
		}
		maps.Copy(r.purged, found.spans)
	}
	return nil
}

func (r *restore) inherit(ctx context.Context, more shardmap.Lineage) error {
	if r.info.Lineage == nil || len(more.Purged)+len(more.Imports)+len(more.Revived)+len(more.Rumoured) == 0 {
		return nil
	}
	return r.retry(ctx, func() error { return r.call(ctx, "inherit", more, nil) })
}

func (r *restore) write(ctx context.Context, m *Manifest) (Restored, error) {
	own, err := m.deletions()
	if err != nil {
		return Restored{}, err
	}
	t := &tally{own: own, all: r.deleted, unsearched: r.unsearched, counted: map[line.BatchID]bool{}}
	common := transfer{Origin: Origin{Cluster: m.Cluster, Shards: m.Shards, Started: m.Started}}
	common.leaveOut(r.purged[m])
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for _, f := range m.Files {
		group.Go(func() error {
			shard, request := newShardCaller(r.client, f.Shard, r.notices), common
			return m.eachPage(f, func(p *page, data []byte) error {
				var reply written
				request.Page, request.Deleted, request.Superseded = data, t.deletedIn(p), r.resent[m].superseded(p)
				skipped := r.copies[m.Cluster].leaveOut(p, &request)
				err := shard.retry(writing, func() error { return shard.call(writing, "write", request, &reply) })
				reply.LeftOut += skipped
				t.add(p, request.Deleted, reply)
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return Restored{}, err
	}
	imports, err := m.imports(t, r.info.Cluster)
	if err != nil {
		return Restored{}, err
	}
	return t.Restored, r.inherit(ctx, shardmap.Lineage{Imports: imports, Revived: m.revived(t, r.info.Cluster), Rumoured: m.rumoured(t)})
}

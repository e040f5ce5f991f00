package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
)

// carried is the record of a delete that a backup brings to a restore.
type carried struct {
	// record is what the cluster is given. If that is without its query, id is the one in the backup.
	record  *deletion.Record
	id      deletion.ID
	cluster string
	// late is as in recordTransfer.
	late bool
}

var errNoKey = errors.New("nothing was restored: these backups carry a delete whose query is encrypted with other credentials, and without it deleted lines could come back. " +
	"Add the lines of the old credentials' member/delete.key to the end of that file on every member. " +
	"If it is lost, add --forget-query, and repeat those deletes afterwards")

// carriedDeletes returns the backups' records, each once. It fails if the cluster has no key for a query, unless that may be forgotten.
func carriedDeletes(ctx context.Context, c *shardCaller, backups []*Manifest, mayForget bool) (all []carried, err error) {
	for _, m := range backups {
		err := m.eachDeletion(func(r *deletion.Record) error {
			if !slices.ContainsFunc(all, func(known carried) bool { return known.id == r.ID() }) {
				all = append(all, carried{record: r, id: r.ID(), cluster: m.Cluster})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for i, each := range all {
		reply, err := each.send(ctx, c, "unlock-deletion")
		all[i].late = reply.Late
		switch {
		case err != nil:
		case reply.Locked && mayForget:
			all[i].record, err = each.record.WithoutQuery()
		case reply.Locked:
			err = errNoKey
		}
		if err != nil {
			return nil, err
		}
	}
	return all, nil
}

func (d carried) send(ctx context.Context, c *shardCaller, endpoint string) (reply recordTransfer, err error) {
	request := recordTransfer{ID: d.record.ID(), Record: d.record.Bytes(), Cluster: d.cluster}
	if err := c.retry(ctx, func() error { return c.call(ctx, endpoint, request, &reply) }); err != nil {
		return reply, unfinished(err)
	}
	return reply, nil
}

// checkHarmless returns an error if the deletes would remove lines that the cluster has, or may get back. Lines keep
// their IDs and arrivals from one cluster to another, so a delete that was made in a copy would reach the original.
func checkHarmless(ctx context.Context, c *shardCaller, deletes []carried) error {
	const refusal = "nothing was restored: these backups carry deletes that this cluster has not had, which %s for good. " +
		"If that is meant, add --apply-deletes. Otherwise restore them into another cluster"
	var held int64
	unsure := false
	for _, d := range deletes {
		reply, err := d.send(ctx, c, "weigh-deletion")
		if err != nil {
			return err
		}
		held, unsure = held+reply.Held, unsure || reply.Unsure
	}
	switch {
	case held > 0:
		return fmt.Errorf(refusal, fmt.Sprintf("would remove %d of its lines", held))
	case unsure:
		return fmt.Errorf(refusal, "may cover lines that it has lost or let expire. No returning node or backup could then bring those back, so they would be gone")
	}
	return nil
}

// mayUndoADelete reports whether one of the backups is from before a delete that has no query.
// Such a delete covers only the lines that it found, and the backup may have more, which were lost or had expired by then.
func mayUndoADelete(backups []*Manifest, deletes []carried, cluster clusterInfo) bool {
	ids, horizon := slices.Clone(cluster.WithoutQuery), cluster.DeletedBefore
	for _, d := range deletes {
		if !d.record.HasQuery() {
			// The cluster lists it by the one ID, and the backups by the other.
			ids = append(slices.DeleteFunc(ids, func(id deletion.ID) bool { return id == d.record.ID() }), d.id)
		}
	}
	for _, m := range backups {
		horizon = max(horizon, m.DeletedBefore) // It stands for the deletes of earlier releases that found no line.
	}
	return slices.ContainsFunc(backups, func(m *Manifest) bool {
		return m.DeletedBefore < horizon || slices.ContainsFunc(ids, func(id deletion.ID) bool { return !slices.Contains(m.Deletions, id) })
	})
}

package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
)

// carried is the record of a delete that a backup brings to a restore.
type carried struct {
	// record is what the cluster is given. If that is without its query, id is the one in the backup.
	record *deletion.Record
	id     deletion.ID
	// own means that the cluster lists the record.
	own bool
}

// goesByID reports whether the record is too large to send with each page. The nodes then hold it, and a gateway fetches it once.
func (c carried) goesByID() bool {
	const fewValues = 100
	note := c.record.Note()
	return c.record.IsVolume() || c.record.HasQuery() && note != nil && note.Values > fewValues
}

var errNoKey = errors.New("these backups carry a delete whose query is encrypted with other credentials, and without it deleted lines could come back. " +
	"Add the lines of the old credentials' member/delete.key to the end of that file on every member. " +
	"If it is lost, add --forget-query, and repeat those deletes afterwards")

// carriedDeletes returns the backups' records, each once. It fails if the cluster has no key for a query, unless that may be forgotten.
func carriedDeletes(ctx context.Context, c *shardCaller, backups []*Manifest, mayForget bool) (all []carried, err error) {
	for _, m := range backups {
		err := m.eachDeletion(func(r *deletion.Record) error {
			if !slices.ContainsFunc(all, func(known carried) bool { return known.id == r.ID() }) {
				all = append(all, carried{record: r, id: r.ID()})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	all = withoutFolded(all)
	for i, each := range all {
		reply, err := sendRecord(ctx, c, "unlock-deletion", each.record)
		all[i].own = reply.Listed && !reply.Locked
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

// withoutFolded leaves out the records that a later backup has in a volume. The volumes come first, as they did in the map.
func withoutFolded(all []carried) []carried {
	var volumes, singles []carried
	for _, each := range all {
		holdsIt := func(other carried) bool {
			found, _ := deletion.Set{other.record}.Find(each.id) // The bytes are in memory, and have been checked.
			return found != nil && other.id != each.id
		}
		switch {
		case slices.ContainsFunc(all, holdsIt):
		case each.record.IsVolume():
			volumes = append(volumes, each)
		default:
			singles = append(singles, each)
		}
	}
	return append(volumes, singles...)
}

func sendRecord(ctx context.Context, c *shardCaller, endpoint string, r *deletion.Record) (reply recordTransfer, err error) {
	err = c.retry(ctx, func() error { return c.call(ctx, endpoint, recordTransfer{ID: r.ID(), Record: r.Bytes()}, &reply) })
	return reply, err
}

// ownDeletes returns the records of deletes that the cluster has had. Its members may have lost them, and then answer nothing.
func (r *restore) ownDeletes() (records deletion.Set) {
	for _, d := range r.deletes {
		if d.own {
			records = append(records, d.record)
		}
	}
	return records
}

// newDeletes returns the other records to commit. A cluster that was empty takes them over. Beside live lines, which they
// must not touch, they only leave tombstones.
func (r *restore) newDeletes() (records deletion.Set) {
	for _, d := range r.deletes {
		if !d.own {
			records = append(records, d.record)
		}
	}
	if r.Into != "" && len(records) > 0 {
		return deletion.Set{deletion.OfTombstones(r.request.Restore.Latest)}
	}
	return records
}

func (r *restore) commit(ctx context.Context, records deletion.Set) error {
	for _, record := range records {
		if _, err := sendRecord(ctx, r.caller, "commit-deletion", record); err != nil {
			return err
		}
	}
	return nil
}

// lendRecords gives the nodes those that go by ID, and that the cluster does not take over, so that a gateway can apply them to each page.
func (r *restore) lendRecords(ctx context.Context) error {
	for _, d := range r.deletes {
		if r.Into != "" && !d.own && d.goesByID() {
			if _, err := sendRecord(ctx, r.caller, "spread-deletion", d.record); err != nil {
				return err
			}
		}
	}
	return nil
}

// heldDeletes returns a pageWrite's Held.
func (r *restore) heldDeletes() (ids []deletion.ID) {
	for _, d := range r.deletes {
		if d.goesByID() {
			ids = append(ids, d.record.ID())
		}
	}
	return ids
}

// deletesOf returns a pageWrite's Deletes.
func (r *restore) deletesOf(p *page) (records [][]byte) {
	for _, d := range r.deletes {
		if d.goesByID() {
			continue
		}
		if data := d.record.Concerning(p.batches); data != nil {
			records = append(records, data)
		}
	}
	return records
}

// mayUndoADelete reports whether one of the backups is from before a delete that has no query.
// Such a delete covers only the lines that it found, and the backup may have more, which were lost or had expired by then.
func mayUndoADelete(backups []*Manifest, deletes []carried, cluster clusterInfo) bool {
	ids, horizon := slices.Clone(cluster.WithoutQuery), cluster.DeletedBefore
	for _, d := range deletes {
		if d.record.ForgotQuery() {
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

package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// ErrOtherRelease refuses a restore whose command and cluster would not understand each other.
var ErrOtherRelease = errors.New("`restore` needs a shardlight of the same release as every member of the cluster; upgrade whichever is older")

// RestoreOptions are an operator's choices.
type RestoreOptions struct {
	Confirm bool
	// Into is as in api.Restore.
	Into string
	// ForgetQuery lets the restore go on without the queries of deletes for which the cluster has no key.
	ForgetQuery bool
}

// Restore writes backups into an empty cluster or dataset, and returns the counts of each. It is
// recorded before the first line, so a restore that stops half way never passes
// for a whole one. It tells notices of each shard that it has to wait for.
func Restore(ctx context.Context, c *client.Client, backups []*Manifest, options RestoreOptions, notices *log.Logger) ([]Restored, error) {
	r := &restore{RestoreOptions: options, caller: newShardCaller(c, 0, notices), backups: backups, request: requestFor(backups, options.Into)}
	if err := r.begin(ctx); err != nil {
		return nil, fmt.Errorf("nothing was restored: %w", err)
	}
	counts, err := r.write(ctx)
	if err != nil {
		return nil, fmt.Errorf("the restore is unfinished, and is safe to run again: %w", err)
	}
	return counts, nil
}

// restore is one run of the command.
type restore struct {
	RestoreOptions
	caller  *shardCaller
	backups []*Manifest
	request api.AdminRequest
	deletes []carried
	resent  *resent
}

func requestFor(backups []*Manifest, into string) api.AdminRequest {
	r := &api.Restore{Into: into}
	var revoked, source []string
	for _, m := range backups {
		removed := removedFrom(m, backups).since(m)
		r.Backups = append(r.Backups, m.id())
		r.Datasets = append(r.Datasets, settings.Without(m.Datasets, func(name string) bool { return slices.Contains(removed, name) })...)
		revoked, source = append(revoked, m.Revoked...), append(source, m.Cluster)
		for name, before := range removedFrom(m, backups) {
			source = append(source, fmt.Sprint(name, "@", before))
		}
		for _, id := range m.Deletions {
			source = append(source, id.String())
		}
	}
	r.Source, r.Datasets = fingerprint(strings.Join(sortedSet(source), " ")), sortedSet(r.Datasets)
	return api.AdminRequest{Restore: r, Revoked: sortedSet(revoked)}
}

// id tells a backup from any other, and from the other parts of the same one.
func (m *Manifest) id() string {
	return fingerprint(fmt.Sprintln(m.Cluster, m.Started.UnixNano(), m.Files))
}

func fingerprint(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:8])
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

func (r *restore) askControl(ctx context.Context, operation string) error {
	var reply api.AdminReply
	err := r.caller.retry(ctx, func() error {
		return r.caller.client.Call(ctx, http.MethodPost, "/api/v1/admin/"+operation, r.request, &reply)
	})
	if !r.request.Confirm {
		for _, note := range reply.LeftOut {
			r.caller.notices.Print(note)
		}
	}
	return err
}

// begin makes the quick checks first. It then reads the backups through, since damage that
// was found half way would leave a target that is neither empty nor whole.
func (r *restore) begin(ctx context.Context) (err error) {
	var info clusterInfo
	if err := r.caller.retry(ctx, func() error { return r.caller.call(ctx, "info", struct{}{}, &info) }); err != nil {
		return err
	}
	kept, err := keptIn(r.backups)
	if err != nil {
		return err
	}
	if info.Restores != restoreVersion || info.ClusterVersion < shardmap.FloorClusterVersion {
		return ErrOtherRelease
	}
	if slices.ContainsFunc(r.backups, func(m *Manifest) bool { return m.ClusterVersion > info.ClusterVersion }) {
		return fmt.Errorf("a restore of a later release's backup %w", shardmap.ErrAwaitsUpgrade) // Its nodes would not know the receipts.
	}
	r.request.Restore.Settings, r.request.Restore.Retries = kept.Settings, kept.Retries
	r.deletes, err = carriedDeletes(ctx, r.caller, r.backups, r.ForgetQuery)
	if err == nil && r.Confirm {
		err = r.commit(ctx, r.ownDeletes())
	}
	if err != nil {
		return err
	}
	r.request.Restore.ClusterVersion = int(kept.ClusterVersion)
	if records := r.newDeletes(); len(records) > 0 && r.Into == "" {
		r.request.Restore.LastDelete = records[len(records)-1].ID().String()
	}
	if err := r.askControl(ctx, "restore"); err != nil {
		return err
	}
	if slices.ContainsFunc(r.backups, func(m *Manifest) bool { return m.Version == 1 }) {
		r.caller.notices.Print("backups of releases up to 0.3.0 do not record sign-outs, saved searches, the page's alert rules, removed datasets, or, under rules, idempotency keys")
	}
	if mayUndoADelete(r.backups, r.deletes, info) {
		r.caller.notices.Print("a delete that was made after a backup has not kept its query, so it covers only the lines that it found. " +
			"Any that were lost or had expired by then are restored: repeat the delete afterwards")
	}
	if !r.Confirm {
		return errors.New("the cluster can take these backups. Searches that could find their lines are partial until the restore has finished. To go ahead, add --yes")
	}
	r.resent = newResent(r.deletes)
	for _, m := range slices.Backward(newestFirst(r.backups)) {
		if err := r.readThrough(ctx, m); err != nil {
			return err
		}
	}
	r.request.Confirm = true
	return r.askControl(ctx, "restore")
}

// readThrough adds to the request what only a backup's batches tell: their latest
// timestamp, and whether a dataset that was removed has had other lines since.
func (r *restore) readThrough(ctx context.Context, m *Manifest) error {
	request, isRemoved := r.request.Restore, removedFrom(m, r.backups).takes()
	isInDoubt := removedElsewhere(m, r.backups).takes()
	kept, removed, inDoubt := map[line.Dataset]bool{}, map[line.Dataset]bool{}, map[line.Dataset]bool{}
	r.resent.nextBackup()
	err := m.readThrough(ctx, func(b *line.Batch) {
		if isRemoved(b) {
			removed[b.Dataset] = true
		} else {
			kept[b.Dataset], request.Latest = true, max(request.Latest, b.MaxTime)
			inDoubt[b.Dataset] = inDoubt[b.Dataset] || isInDoubt(b)
			if b.Dataset == line.Receipts { // A retry waits for nothing else that a restore brings.
				request.Dates = JoinDates(request.Dates, DatesOf(b))
			}
			r.resent.note(b)
		}
	})
	for _, name := range m.Datasets {
		if inDoubt[line.DatasetNamed(name)] {
			return fmt.Errorf("%s has lines of the dataset %s, and the cluster of a later backup removed one of that name. "+
				"If that cluster had taken over these lines, restore its backups alone. Otherwise restore each cluster's apart, with --into", m.dir, name)
		}
		if kept[line.DatasetNamed(name)] {
			request.Datasets = sortedSet(append(request.Datasets, name))
		}
		if removed[line.DatasetNamed(name)] {
			r.caller.notices.Printf("the dataset %s was removed after %s began, so the lines that it had then stay deleted", name, m.dir)
		}
	}
	return err
}

// newestFirst is the order of writing, so that a batch with a copy that has not expired keeps that arrival.
func newestFirst(backups []*Manifest) []*Manifest {
	return slices.SortedStableFunc(slices.Values(backups), func(a, b *Manifest) int { return b.Started.Compare(a.Started) })
}

func (r *restore) write(ctx context.Context) (counts []Restored, err error) {
	if err := r.commit(ctx, r.newDeletes()); err != nil {
		return nil, err
	}
	if err := r.lendRecords(ctx); err != nil {
		return nil, err
	}
	counts = make([]Restored, len(r.backups))
	for _, m := range newestFirst(r.backups) {
		counts[slices.Index(r.backups, m)], err = r.writeBackup(ctx, m)
		if err != nil {
			return nil, err
		}
	}
	r.request.Restore.Settings, r.request.Restore.Retries = nil, nil
	return counts, r.askControl(ctx, "restore/finish")
}

func (r *restore) writeBackup(ctx context.Context, m *Manifest) (Restored, error) {
	t, id := &restoreCounts{counted: map[line.BatchID]bool{}}, m.id()
	isRemoved := removedFrom(m, r.backups).takes()
	isLeftOut := func(b *line.Batch) bool { return isRemoved(b) || r.resent.replaces(b) }
	own, err := m.ownSettings()
	if err != nil {
		return Restored{}, err
	}
	isFolded := func(b *line.Batch) bool { return own.PreludeOf(b.Dataset).Has(b.Arrival) }
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for _, f := range m.Files {
		group.Go(func() error {
			shard := newShardCaller(r.caller.client, f.Shard, r.caller.notices)
			return m.eachPage(f, func(p *page, data []byte) error {
				if slices.ContainsFunc(p.batches, isLeftOut) || slices.ContainsFunc(p.batches, isFolded) {
					t.addRemoved(p, isRemoved)
					p = &page{shard: p.shard, batches: slices.DeleteFunc(p.batches, isLeftOut)}
					for _, b := range p.batches {
						b.Arrival = own.PreludeOf(b.Dataset).Unfold(b.Arrival)
					}
					data = p.encode()
				}
				var reply written
				request := pageWrite{Page: data, Backup: id, Into: r.Into, Deletes: r.deletesOf(p), Held: r.heldDeletes()}
				err := shard.retry(writing, func() error { return shard.call(writing, "write", request, &reply) })
				t.add(p, reply)
				return err
			})
		})
	}
	err = group.Wait()
	return t.Restored, err
}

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
}

func requestFor(backups []*Manifest, into string) api.AdminRequest {
	r := &api.Restore{Into: into}
	var revoked, source []string
	for _, m := range backups {
		r.Backups, r.Datasets = append(r.Backups, m.id()), append(r.Datasets, m.Datasets...)
		revoked, source = append(revoked, m.Revoked...), append(source, m.Cluster)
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
	return r.caller.retry(ctx, func() error {
		return r.caller.client.Call(ctx, http.MethodPost, "/api/v1/admin/"+operation, r.request, nil)
	})
}

// begin makes the quick checks first. It then reads the backups through, since damage that
// was found half way would leave a target that is neither empty nor whole.
func (r *restore) begin(ctx context.Context) (err error) {
	var info clusterInfo
	if err := r.caller.retry(ctx, func() error { return r.caller.call(ctx, "info", struct{}{}, &info) }); err != nil {
		return err
	}
	if info.Restores != restoreVersion {
		return ErrOtherRelease
	}
	r.deletes, err = carriedDeletes(ctx, r.caller, r.backups, r.ForgetQuery)
	if err == nil && r.Confirm {
		err = r.commit(ctx, r.ownDeletes())
	}
	if err != nil {
		return err
	}
	if err := r.askControl(ctx, "restore"); err != nil {
		return err
	}
	if mayUndoADelete(r.backups, r.deletes, info) {
		r.caller.notices.Print("a delete that was made after a backup has not kept its query, so it covers only the lines that it found. " +
			"Any that were lost or had expired by then are restored: repeat the delete afterwards")
	}
	if !r.Confirm {
		return errors.New("the cluster can take these backups. Searches that could find their lines are partial until the restore has finished. To go ahead, add --yes")
	}
	for _, m := range r.backups {
		latest, err := m.latestTime(ctx)
		if err != nil {
			return err
		}
		r.request.Restore.Latest = max(r.request.Restore.Latest, latest)
	}
	r.request.Confirm = true
	return r.askControl(ctx, "restore")
}

func (r *restore) write(ctx context.Context) (counts []Restored, err error) {
	if err := r.commit(ctx, r.newDeletes()); err != nil {
		return nil, err
	}
	for _, m := range r.backups {
		restored, err := r.writeBackup(ctx, m)
		if err != nil {
			return nil, err
		}
		counts = append(counts, restored)
	}
	return counts, r.askControl(ctx, "restore/finish")
}

func (r *restore) writeBackup(ctx context.Context, m *Manifest) (Restored, error) {
	t, id := &restoreCounts{counted: map[line.BatchID]bool{}}, m.id()
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for _, f := range m.Files {
		group.Go(func() error {
			shard := newShardCaller(r.caller.client, f.Shard, r.caller.notices)
			return m.eachPage(f, func(p *page, data []byte) error {
				var reply written
				request := pageWrite{Page: data, Backup: id, Into: r.Into, Deletes: r.deletesOf(p)}
				err := shard.retry(writing, func() error { return shard.call(writing, "write", request, &reply) })
				t.add(p, reply)
				return err
			})
		})
	}
	err := group.Wait()
	return t.Restored, err
}

package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const restoreOperation = "restore"

const restoreElsewhere = "Restore into a new cluster, or add a dataset with `shardlight admin apply`, and give its name to --into"

// beginRestore runs before a restore writes anything. The target must be empty, unless it has been given backups of the same source.
func (c *controller) beginRestore(t ticket, request api.AdminRequest) (reply api.AdminReply, err error) {
	r := request.Restore
	if r == nil || r.Source == "" || len(r.Backups) == 0 {
		return reply, badRequest{backup.ErrOtherRelease}
	}
	m := c.committed()
	if m == nil {
		return reply, errUncreated
	}
	if err := mayRestore(m, r); err != nil {
		return reply, err
	}
	if !continuesRestore(m, r) {
		// Another part of the same restore may have begun meanwhile, and written the lines that the check finds.
		if err := c.checkEmpty(m, r); err != nil && !continuesRestore(c.committed(), r) {
			return reply, err
		}
	}
	_, reply.LeftOut, err = c.restoredSettings(m, r, time.Now().UnixNano())
	if err != nil || !request.Confirm {
		reply.Message = "The cluster can take these backups. Nothing was changed."
		return reply, err
	}
	run := func(c *controller, d *draft, request api.AdminRequest) (string, error) {
		if !continuesRestore(d.read(), r) && d.read().Settings.LastRestore() != m.Settings.LastRestore() {
			return "", unavailable{errors.New("another restore has just begun or ended")}
		}
		return "", c.recordRestore(d, request)
	}
	reply.Message = "The restore may begin."
	return reply, c.perform(&adminCall{name: restoreOperation, run: run, request: request, ticket: &t})
}

func (c *controller) restoredSettings(m *shardmap.Map, r *api.Restore, now int64) (_ settings.Set, leftOut []string, _ error) {
	return backup.RestoreSettings(m.Settings, r, c.member.env.Credentials.DeleteKeys(), now)
}

func continuesRestore(m *shardmap.Map, r *api.Restore) bool {
	last, _ := settings.Restores.Get(m.Settings, settings.RestoreTarget(r.Into))
	return last.Source == r.Source
}

func restoredDatasets(r *api.Restore) []string {
	if r.Into != "" {
		return []string{r.Into}
	}
	return append([]string{settings.DefaultDataset}, r.Datasets...)
}

func nameDatasets(names []string) string {
	if len(names) == 1 {
		return "the dataset " + names[0]
	}
	return "the datasets " + strings.Join(names, ", ")
}

// mayRestore has the checks that need only the map.
func mayRestore(m *shardmap.Map, r *api.Restore) error {
	datasets := restoredDatasets(r)
	lacking := slices.DeleteFunc(slices.Clone(datasets), func(name string) bool {
		_, exists := settings.Datasets.Get(m.Settings, name)
		return exists
	})
	isInTheWay := func(other settings.Restore) bool { return r.Into == "" || slices.Contains(other.Datasets, r.Into) }
	switch {
	case m.ClusterVersion < shardmap.VersionReceipts: // The backups' requests were stored under other settings, and a node might not know their receipts.
		return fmt.Errorf("`restore` %w", shardmap.ErrAwaitsUpgrade)
	case r.Into == settings.DefaultDataset || slices.Contains(r.Datasets, r.Into):
		// The lines get new IDs, so a retry or a lost disk would repeat them.
		return fmt.Errorf("--into needs a dataset of their own, and the backups' cluster had one named %s. Add another with `shardlight admin apply`", r.Into)
	case len(lacking) > 0:
		return fmt.Errorf("the cluster lacks %s, which `shardlight admin apply` can add", nameDatasets(lacking))
	case continuesRestore(m, r):
	case slices.ContainsFunc(m.Settings.UnfinishedRestores(), isInTheWay):
		return errors.New("a restore of other backups is unfinished there. Run that one again, or give it up with `shardlight admin acknowledge`")
	case r.Into == "" && m.HasAcceptedLoss():
		return errors.New("this cluster has lost lines, which a disk may yet bring back. " + restoreElsewhere)
	}
	return nil
}

// checkEmpty asks the nodes, which takes too long for a tick. A line that is saved afterwards does no harm: it lies
// where its ID says, and arrives too late for the rule of any delete that the backups carry.
func (c *controller) checkEmpty(m *shardmap.Map, r *api.Restore) error {
	const patience = 8 * time.Second
	ctx, cancel := context.WithTimeout(c.member.ctx, patience)
	defer cancel()
	target, datasets := "this cluster", settings.Datasets.Names(m.Settings)
	if r.Into != "" {
		target, datasets = "the dataset "+r.Into, []string{r.Into}
	}
	holds, err := backup.HoldsLines(ctx, c.member.env.Security, m, datasets)
	_, wasRestored := settings.Restores.Get(m.Settings, settings.RestoreTarget(r.Into))
	switch {
	case err != nil:
		return unavailable{err}
	case holds && wasRestored:
		return fmt.Errorf("%s holds lines, and its last restore was of backups with other deletes or removed datasets, or of another cluster. "+
			"To add older backups, name that restore's too. %s, if that is refused", target, restoreElsewhere)
	case holds:
		return fmt.Errorf("%s holds lines, and backups cannot be merged with those. %s", target, restoreElsewhere)
	}
	return nil
}

func (c *controller) recordRestore(d *draft, request api.AdminRequest) error {
	r, m := request.Restore, d.read()
	if err := mayRestore(m, r); err != nil {
		return err
	}
	change, err := revocations(request.Revoked...)
	if err != nil {
		return err
	}
	target := settings.RestoreTarget(r.Into)
	last, _ := settings.Restores.Get(m.Settings, target)
	next, _, err := c.restoredSettings(m, r, c.changeTime())
	if err != nil {
		return err
	}
	if r.Into == "" && !continuesRestore(m, r) {
		next = shardmap.WithUpgrade(next, shardmap.ClusterVersion(r.ClusterVersion), m.ClusterVersion, c.changeTime())
	}
	next, err = next.Change(c.changeTime(), append(change, settings.Restores.Put(target, settings.Restore{
		Source:     r.Source,
		Unfinished: slices.Compact(slices.Sorted(slices.Values(slices.Concat(last.Unfinished, r.Backups)))),
		Datasets:   line.ListDatasets(slices.Concat(last.Datasets, restoredDatasets(r))...).Names(),
		Latest:     max(last.Latest, r.Latest),
		Dates:      backup.JoinDates(last.Dates, r.Dates),
		LastDelete: cmp.Or(r.LastDelete, last.LastDelete),
		Changed:    c.newDoubt("").Until,
	}))...)
	if err != nil {
		return badRequest{err}
	}
	return c.putSettings(d, next, false)
}

// finishRestore runs once a restore has saved every batch.
func finishRestore(c *controller, d *draft, request api.AdminRequest) (string, error) {
	r := request.Restore
	if r == nil || r.Source == "" || !continuesRestore(d.read(), r) {
		return "", errors.New("the cluster has no record of that restore")
	}
	target := settings.RestoreTarget(r.Into)
	last, _ := settings.Restores.Get(d.read().Settings, target)
	return "The restore has finished.", c.changeSettings(d, false, settings.Restores.Put(target, last.Without(r.Backups, c.newDoubt("").Until)))
}

// giveUpRestores lets answers be complete without the rest of any unfinished restore.
func (c *controller) giveUpRestores(d *draft, confirm bool) (string, error) {
	var change []settings.Entry
	var datasets []string
	for _, target := range settings.Restores.Names(d.read().Settings) {
		if r, _ := settings.Restores.Get(d.read().Settings, target); len(r.Unfinished) > 0 {
			change = append(change, settings.Restores.Put(target, r.Without(r.Unfinished, c.newDoubt("").Until)))
			datasets = append(datasets, r.Datasets...)
		}
	}
	if len(change) == 0 {
		return "No loss or restore is waiting to be acknowledged. Nothing was changed.", nil
	}
	if !confirm {
		return "", unconfirmed("a restore into %s is unfinished. Acknowledging stops it, and makes answers complete with the lines that it has written", nameDatasets(datasets))
	}
	return fmt.Sprintf("Acknowledged. The restore into %s is given up, and answers are complete again.", nameDatasets(datasets)), c.changeSettings(d, false, change...)
}

package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const recoverOperation = "recover"

// takeOver makes a cluster that holds no lines take over an archive. Its replicas then find their lines there.
func (c *controller) takeOver(t ticket, request api.AdminRequest) (string, error) {
	const patience = 8 * time.Second
	ctx, cancel := context.WithTimeout(c.member.ctx, patience)
	defer cancel()

	c.mu.Lock()
	m := c.current
	c.mu.Unlock()
	if m == nil {
		return "", errUncreated
	} else if m.ClusterVersion < shardmap.VersionReceipts { // It brings other rules, datasets and roles.
		return "", fmt.Errorf("`recover` %w", shardmap.ErrAwaitsUpgrade)
	}
	inheritance, err := archive.Inspect(ctx, settings.Archive{URL: request.Archive})
	if err != nil {
		return "", badRequest{fmt.Errorf("cannot read the archive: %w", err)}
	}
	old := inheritance.Map
	if own, _ := m.Settings.Archive(); own.URL == request.Archive && inheritance.Owner() == m.Cluster {
		return c.awaitRecovery(ctx, "The archive is this cluster's already. Nothing was changed.")
	} else if own.URL == request.Archive && inheritance.WasInheritedBy(m) {
		return c.takeAgain(ctx, t, m, inheritance, request.Confirm)
	}
	if !c.member.env.Credentials.Succeeds(inheritance.Credentials()) {
		return "", errors.New("the archive's cluster had credentials, and this one needs the same. Start its members with those")
	}
	if err := inheritance.CheckCatalogs(ctx); err != nil {
		return "", badRequest{fmt.Errorf("cannot read the archive: %w", err)}
	}
	if err := c.mayTakeOver(ctx, m, inheritance); err != nil {
		return "", err
	}
	inherit := func(confirm bool) error {
		run := func(c *controller, d *draft, _ api.AdminRequest) (string, error) {
			return "", c.inherit(d, old, request.Archive, confirm)
		}
		return c.perform(&adminCall{name: recoverOperation, run: run, ticket: &t})
	}
	if err := inherit(false); err != nil {
		return "", err
	}
	what := fmt.Sprintf("the archive of cluster %s, with its %d shards, its settings and its %d deletes", old.Cluster, len(old.Shards), old.DeleteCount())
	const doubt = "Lines that were not uploaded are missing, so every answer is partial until you run `shardlight admin acknowledge`"
	if !request.Confirm {
		return "", unconfirmed("this takes over %s. That cluster can then no longer use it. %s", what, doubt)
	}
	for _, r := range inheritance.Records {
		if err := c.member.deletions.Store(r); err != nil {
			return "", unavailable{err}
		}
	}
	if err := inheritance.Take(ctx, m.Cluster); err != nil {
		return "", unavailable{fmt.Errorf("cannot take the archive, and it is safe to repeat the request: %w", err)}
	}
	if err := inherit(true); err != nil {
		return "", err
	}
	return c.awaitRecovery(ctx, fmt.Sprintf("Took over %s. %s.", what, doubt))
}

// takeAgain is for a store that has gone back to before the cluster took it over.
func (c *controller) takeAgain(ctx context.Context, t ticket, m *shardmap.Map, inheritance *archive.Inheritance, confirm bool) (string, error) {
	const next = "It lacks this cluster's commits, so run `shardlight admin accept-loss` next"
	if !confirm {
		return "", unconfirmed("the store has gone back to before this cluster took the archive over, and this takes it again. %s", next)
	}
	if err := inheritance.Take(ctx, m.Cluster); err != nil {
		return "", unavailable{fmt.Errorf("cannot take the archive, and it is safe to repeat the request: %w", err)}
	}
	restate := func(c *controller, d *draft, _ api.AdminRequest) (string, error) {
		return "", c.putSettings(d, d.read().Settings.RestateArchive(c.changeTime()), true)
	}
	err := c.perform(&adminCall{name: recoverOperation, run: restate, ticket: &t})
	for heard := false; err == nil && !heard && sleep.For(ctx, 10*confirmInterval); {
		c.mu.Lock()
		heard = len(diagnose.LostHistories(c.roster.heard(nil))) == len(m.Shards)
		c.mu.Unlock()
	}
	return "Took the archive over again. " + next + ".", err
}

func (c *controller) mayTakeOver(ctx context.Context, m *shardmap.Map, inheritance *archive.Inheritance) error {
	for _, r := range inheritance.Records {
		if _, err := r.Unlock(c.member.env.Credentials.DeleteKeys()); err != nil {
			return fmt.Errorf("this cluster needs the old one's credentials, to read its deletes: %w", err)
		}
	}
	holds, err := backup.HoldsLines(ctx, c.member.env.Security, m, settings.Datasets.Names(m.Settings))
	if err != nil && !m.Settings.HasArchive() { // With one, it is refused for that.
		return unavailable{err}
	} else if holds {
		return errors.New("this cluster holds lines; only one that holds none can take over an archive")
	}
	return nil
}

// inherit changes the draft only with confirm.
func (c *controller) inherit(d *draft, old *shardmap.Map, url string, confirm bool) (err error) {
	m, doubt := d.read(), shardmap.Doubt{Until: c.newDoubt("").Until, Kind: shardmap.DoubtRecovery}
	if err := m.MayInherit(old, doubt.Until); err != nil {
		return err
	}
	var added []shardmap.Shard
	if len(old.Shards) > len(m.Shards) {
		view := c.roster.view()
		view.Map = m
		added, err = placement.Added(view, len(old.Shards))
		if err != nil {
			return err
		}
	}
	if confirm {
		inherited := m.Settings.Inherit(old.Settings, url, c.changeTime())
		d.edit().Inherit(old, added, shardmap.WithUpgrade(inherited, old.ClusterVersion, m.ClusterVersion, c.changeTime()), doubt)
	}
	return nil
}

// awaitRecovery returns once every shard can be searched, or ctx has ended. It adds how that went to what has been done.
func (c *controller) awaitRecovery(ctx context.Context, done string) (string, error) {
	waits := true
	for waits && sleep.For(ctx, confirmInterval) {
		c.mu.Lock()
		waits = slices.ContainsFunc(c.current.Shards, func(s shardmap.Shard) bool {
			reports := c.roster.reports[s.ID]
			return !s.Serving() || slices.ContainsFunc(s.Members, func(n shardmap.NodeID) bool { return !s.Proven(n, reports) || reports[n].Recovering })
		})
		c.mu.Unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	heard := c.roster.heard(nil)
	if !waits {
		return strings.TrimSpace(done + " " + diagnose.RecoveryGap(c.current, heard)), nil
	}
	for _, beat := range heard {
		if beat.Archiving.Error != "" && slices.ContainsFunc(beat.Reports, func(r shardmap.Report) bool { return r.Recovering }) {
			return "", fmt.Errorf("the archive is this cluster's, but some shards cannot recover from it. They keep trying. %s says: %s", beat.Name, beat.Archiving.Error)
		}
	}
	return done + " Some shards are not ready yet: see `shardlight status`.", nil
}

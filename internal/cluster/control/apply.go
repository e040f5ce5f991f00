package control

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const applyOperation = "apply"

// applyFile says what a settings file would change, and changes that if the request confirms it.
func (c *controller) applyFile(t ticket, request api.AdminRequest) *msg.AdminReply {
	var file *settings.File
	var err error
	if bug := contain.Catch(func() { file, err = settings.ParseFile(request.Settings) }); bug != nil {
		bug.Log(c.member.env.Log)
		return jsonReply(http.StatusInternalServerError, api.Error{Error: bug.Error()})
	}
	if err != nil {
		return errorReply(badRequest{err})
	}
	if err := c.claimArchive(file, request.Confirm); err != nil {
		return errorReply(badRequest{err})
	}
	if request.Confirm {
		c.awaitRollCall(file)
	}
	var before, after settings.Set
	var expiring *expiry
	var warning string
	var notes []string
	run := func(c *controller, d *draft, _ api.AdminRequest) (_ string, err error) {
		before = d.read().Settings
		after, err = file.Apply(before, c.changeTime())
		if err != nil {
			return "", badRequest{err}
		}
		if err := file.CheckNewRules(before); err != nil {
			return "", badRequest{err}
		}
		// The file, and the checks above, went by the settings as a whole.
		if request.Confirm && len(settings.Diff(before, after)) > 0 {
			if err := t.overtaken(before, func(string) bool { return true }); err != nil {
				return "", err
			}
		}
		if err := shardmap.RefuseEarlyChanges(d.read().ClusterVersion, before, after); err != nil {
			return "", err
		}
		for _, stated := range after.Since(before.Latest()).EachDataset {
			if mayShortenUnseen(d.read(), stated.Retention) && !request.Confirm {
				warning = unseenRetention
			}
		}
		notes = c.roster.missingShardNotes(before, after)
		expiring, err = c.expiryBy(d, after)
		if err != nil || !request.Confirm {
			return "", err
		}
		return "", c.putSettings(d, after, true)
	}
	if err := c.perform(&adminCall{name: applyOperation, run: run, ticket: &t}); err != nil {
		return errorReply(err)
	}

	reply := api.ApplyReply{Changes: []api.SettingChange{}, Warning: warning, Applied: request.Confirm}
	reply.Hides = hiddenBy(before, after, request.Tokens)
	reply.Notes = append(file.TeamAlertNotes(before, after), notes...)
	for _, d := range settings.Diff(before, after) {
		reply.Changes = append(reply.Changes, api.SettingChange{Setting: d.Path, Before: d.Before, After: d.After})
	}
	if request.Confirm {
		c.member.env.Log.Info("operator request", "operation", applyOperation, "changes", settings.WithoutPasswords(fmt.Sprintf("%+v", reply.Changes)))
	}
	if expiring != nil {
		if !request.Confirm {
			expiring.measure(c.member)
		}
		reply.Deletes = append(reply.Deletes, expiring.lines()...)
	}
	return jsonReply(http.StatusOK, reply)
}

// claimArchive refuses a file that names a new archive which the cluster cannot have. One
// that it has already is left alone: it may be down, or look empty since it is unmounted.
func (c *controller) claimArchive(file *settings.File, confirm bool) error {
	const patience = 5 * time.Second
	c.mu.Lock()
	m := c.current
	c.mu.Unlock()
	if m == nil {
		return nil
	}
	after, err := file.Apply(m.Settings, 0)
	if err != nil {
		return err
	}
	old, _ := m.Settings.Archive()
	next, _ := after.Archive()
	ctx, cancel := context.WithTimeout(c.member.ctx, patience)
	defer cancel()
	if old.URL != "" && next.URL != old.URL {
		if err := c.mayLeaveArchive(ctx, m, next); err != nil {
			return fmt.Errorf("some lines may be only in the archive %s, and %w", old.URL, err)
		}
	}
	if next.URL == "" || next.URL == old.URL {
		return nil
	}
	if err := archive.Claim(ctx, next, m.Cluster, confirm); err != nil {
		return fmt.Errorf("cannot use the archive %s: %w", next.URL, err)
	}
	return nil
}

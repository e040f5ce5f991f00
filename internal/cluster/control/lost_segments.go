package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const beginsAnew = "The archive is empty, and will be begun anew. If it is only unmounted, mount it instead"

// giveUpSegments records a doubt about each shard whose cold lines the archive has lost, which lets its replicas go on without those.
// It returns "" if there is none, and the archive is not empty.
func (c *controller) giveUpSegments(d *draft, confirm bool) (string, error) {
	heard := c.roster.heard(nil)
	shards, lines := diagnose.LostColdLines(heard)
	what := fmt.Sprintf("the archive's missing and damaged segments, of which those that have been found so far had %d lines", lines)
	histories := diagnose.LostHistories(heard)
	if len(histories) > 0 {
		what = "the cold lines that the archive now lacks, which may be all"
	}
	var changes []shardmap.Shard
	var names, waiting []string
	now := c.newDoubt("").Until
	for _, s := range d.read().Shards {
		doubt := shardmap.Doubt{Until: max(now, s.LastDoubt().Until+1), Kind: shardmap.DoubtLostSegments}
		if era, lostHistory := histories[s.ID]; lostHistory || slices.Contains(shards, s.ID) {
			if lostHistory {
				doubt.Kind, doubt.Era = shardmap.DoubtLostHistory, era
			}
			changes, names = append(changes, s.Question(doubt)), append(names, fmt.Sprint(s.ID))
		} else if c.failsToRecover(s) {
			doubt.Kind = shardmap.DoubtLostArchive
			changes, waiting = append(changes, s.Question(doubt)), append(waiting, fmt.Sprint(s.ID))
		}
	}
	var effects []string
	if some, all := diagnose.ArchiveIsEmpty(heard); all {
		if i := slices.IndexFunc(d.base.Shards, c.lacksMostReplicas); i >= 0 { // The operator may mean that loss, and not know of the other.
			return "", fmt.Errorf("the archive looks empty, and shard %d lacks most of its replicas. Mount the archive if you can, and repeat this in about 10 s. "+
				"It is begun anew only once every shard has its replicas", d.base.Shards[i].ID)
		}
		effects = append(effects, beginsAnew)
	} else if some {
		return "", errors.New("only some replicas find the archive empty. Mount it on every node, or if it is lost, repeat this in a minute")
	}
	if waiting != nil {
		effects = append(effects, diagnose.Subject("shard", waiting)+" cannot recover from the archive, and may go on without any of its lines, flushed or not. "+
			"They are lost for good once it is begun anew, or `shardlight admin apply` names another or none. Only a copy is accepted while other shards have cold lines. "+
			"Run `shardlight admin acknowledge` only after that")
	}
	if names != nil {
		effects = append(effects, fmt.Sprintf("%s will go on without %s. "+
			"Any that the nodes lack are lost for good. Every answer stays partial until you run `shardlight admin acknowledge`", diagnose.Subject("shard", names), what))
	} else if effects == nil {
		return "", nil
	}
	effect := strings.Join(effects, ". ")
	if !confirm {
		return "", unconfirmed("%s", effect)
	}
	for _, s := range changes {
		d.edit().Shards[s.ID] = s
	}
	return effect + ".", nil
}

// lacksMostReplicas reports whether a shard is stranded, or may soon be.
func (c *controller) lacksMostReplicas(s shardmap.Shard) bool {
	sound := 0
	for _, id := range s.Members {
		if session := c.roster.nodes[c.current.Name(id)]; session != nil && session.up && c.roster.reports[s.ID][id].Proven {
			sound++
		}
	}
	return 2*sound <= len(s.Members)
}

// failsToRecover reports whether a shard waits for an archive that its nodes cannot use.
func (c *controller) failsToRecover(s shardmap.Shard) bool {
	return c.awaitsArchive(s) && slices.ContainsFunc(s.Members, func(id shardmap.NodeID) bool {
		session := c.roster.nodes[c.current.Name(id)]
		return session != nil && session.up && session.beat.Archiving.Error != "" && s.Proven(id, c.roster.reports[s.ID])
	})
}

// finishGivingUp does what accept-loss has announced, and a tick cannot wait for. It returns
// once the replicas have given up their lines, since an acknowledgement would stop that.
func (c *controller) finishGivingUp(announced string) error {
	ctx, cancel := context.WithTimeout(c.member.ctx, confirmPatience)
	defer cancel()
	if strings.HasPrefix(announced, beginsAnew) {
		c.mu.Lock()
		m := c.current
		c.mu.Unlock()
		present, _ := m.Settings.Archive()
		if err := archive.Claim(ctx, present, m.Cluster, true); err != nil {
			return fmt.Errorf("cannot begin the archive anew, and it is safe to repeat the request: %w", err)
		}
	}
	for {
		c.mu.Lock()
		heard := c.roster.heard(nil)
		shards, _ := diagnose.LostColdLines(heard)
		waits := slices.ContainsFunc(shards, func(id line.ShardID) bool {
			return int(id) < len(c.current.Shards) && c.current.Shards[id].GivesUpSegments()
		})
		for id, era := range diagnose.LostHistories(heard) {
			waits = waits || int(id) < len(c.current.Shards) && c.current.Shards[id].GivesUpHistory(era)
		}
		c.mu.Unlock()
		if !waits || !sleep.For(ctx, confirmInterval) {
			return nil
		}
	}
}

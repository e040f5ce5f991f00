package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// mayLeaveArchive returns why a cluster cannot change its archive for next, which may be none.
func (c *controller) mayLeaveArchive(ctx context.Context, m *shardmap.Map, next settings.Archive) error {
	const patience = 2 * time.Second // for the heartbeats that follow a change of settings
	if m.Settings.ShortestHot() > 0 {
		return errors.New("`hot` may add to them. Remove every `hot` first, in a change of its own")
	}
	needed, recovering, err := c.archiveNeeds(m)
	for began := time.Now(); err != nil && time.Since(began) < patience && sleep.For(ctx, 10*confirmInterval); {
		needed, recovering, err = c.archiveNeeds(m)
	}
	switch {
	case err != nil || len(needed) == 0 && (!recovering || next.URL == ""):
		return err
	case next.URL == "":
		return errors.New("it can be given up only once they have expired")
	}
	if err := archive.CheckCopy(ctx, next, m.Cluster, needed); err != nil {
		return fmt.Errorf("only a copy of it can take its place. %s cannot: %w", next.URL, err)
	}
	return nil
}

// archiveNeeds returns the boundary of each shard with cold lines. Any replica can raise one by itself,
// so it fails unless each has said, since `hot` was last stated, that it will not. That may be in the last heartbeat of a node that is down.
func (c *controller) archiveNeeds(m *shardmap.Map) (needed map[line.ShardID]*line.Boundary, recovering bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	needed = map[line.ShardID]*line.Boundary{}
	var silent []string
	stated := m.Settings.HotRevision()
	for _, s := range m.Shards {
		proven := false
		for _, id := range slices.Concat(s.Sources(), []shardmap.NodeID{s.Learner}) {
			if id == 0 {
				continue
			}
			session, i := c.roster.nodes[m.Name(id)], -1
			if session != nil && session.beat.Archiving.Settled.Compare(stated) >= 0 {
				i = slices.IndexFunc(session.beat.Archiving.Needs, func(need msg.ArchiveNeed) bool { return need.Shard == s.ID })
			}
			proven = proven || session != nil && session.up && c.roster.reports[s.ID][id].Proven
			if i < 0 {
				silent = append(silent, m.Name(id))
				continue
			}
			need := session.beat.Archiving.Needs[i]
			recovering = recovering || need.Recovering && !s.GivesUpArchive()
			if need.Boundary != nil {
				needed[s.ID] = needed[s.ID].Join(need.Boundary)
			}
		}
		if !proven {
			return nil, false, fmt.Errorf("no replica of shard %d is up to say", s.ID)
		}
		if c.awaitsArchive(s) && !s.GivesUpArchive() {
			return nil, false, fmt.Errorf("shard %d has yet to recover from it, so no copy can be checked. "+
				"Bring the store back, or if it is gone for good, give its lines up with `shardlight admin accept-loss`", s.ID)
		}
	}
	if silent != nil {
		slices.Sort(silent)
		return nil, false, fmt.Errorf("every replica must say which. %s: down, starting, or yet to be upgraded", diagnose.Subject("node", slices.Compact(silent)))
	}
	return needed, recovering, nil
}

// awaitsArchive reports whether no replica has finished a shard's recovery. None can then say which of its lines are only in the archive.
func (c *controller) awaitsArchive(s shardmap.Shard) bool {
	if s.RecoverBefore == 0 || int(s.ID) >= len(c.roster.reports) {
		return false
	}
	reports := c.roster.reports[s.ID]
	return !slices.ContainsFunc(s.Members, func(id shardmap.NodeID) bool {
		session := c.roster.nodes[c.current.Name(id)]
		waits := func(need msg.ArchiveNeed) bool { return need.Shard == s.ID && need.Recovering } // It may be older than the report beside it.
		return session != nil && s.Proven(id, reports) && !reports[id].Recovering && !slices.ContainsFunc(session.beat.Archiving.Needs, waits)
	})
}

package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// giveUpSegments records a doubt about each shard that has lost cold segments, which lets its replicas drop those. It returns "" if there is none.
func (c *controller) giveUpSegments(d *draft, confirm bool) (string, error) {
	shards, lines := diagnose.LostColdLines(c.roster.heard(nil))
	var changes []shardmap.Shard
	var names []string
	now := c.newDoubt("").Until
	for _, s := range d.read().Shards {
		if slices.Contains(shards, s.ID) {
			doubt := shardmap.Doubt{Until: max(now, s.LastDoubt().Until+1), Reason: shardmap.LostSegmentsReason}
			changes, names = append(changes, s.Question(doubt)), append(names, fmt.Sprint(s.ID))
		}
	}
	if changes == nil {
		return "", nil
	}
	effect := fmt.Sprintf("%s will go on without the archive's missing and damaged segments, of which those that have been found so far had %d lines. "+
		"Any that the nodes lack are lost for good. Every answer stays partial until you run `shardlight admin acknowledge`", diagnose.Subject("shard", names), lines)
	if !confirm {
		return "", unconfirmed("%s", effect)
	}
	for _, s := range changes {
		d.edit().Shards[s.ID] = s
	}
	return effect + ".", nil
}

// awaitGivenUpSegments returns once the replicas have dropped them, since an acknowledgement would stop that.
func (c *controller) awaitGivenUpSegments() {
	for deadline := time.Now().Add(confirmPatience); time.Now().Before(deadline); {
		c.mu.Lock()
		shards, _ := diagnose.LostColdLines(c.roster.heard(nil))
		waits := slices.ContainsFunc(shards, func(id line.ShardID) bool {
			return int(id) < len(c.current.Shards) && c.current.Shards[id].GivesUpSegments()
		})
		c.mu.Unlock()
		if !waits || !sleep.For(c.member.ctx, confirmInterval) {
			return
		}
	}
}

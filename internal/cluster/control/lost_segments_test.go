package control

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestAcceptLossBeginsNoArchiveAnewBesideAShardThatHasLostItsDisks(t *testing.T) {
	for emptied, begins := range []bool{true, true, false, false} {
		c := newSettingsWorld(t, formedMap(t, 3)).c
		for i, n := range c.current.Nodes {
			for _, s := range c.current.Shards {
				report := &c.roster.nodes[n.Name].beat.Archiving
				report.Shards = append(report.Shards, msg.Archived{Shard: s.ID, Empty: true})
				c.roster.reports[s.ID][n.ID] = shardmap.Report{Epoch: s.Epoch, Proven: i >= emptied}
			}
		}
		effect, err := c.giveUpSegments(&draft{base: c.current}, true)
		if strings.HasPrefix(effect, beginsAnew) != begins || (err == nil) != begins {
			t.Errorf("with %d emptied nodes: %q, %v", emptied, effect, err)
		}
	}
}

package control

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestLeavingAnArchiveTakesEveryReplicasWord(t *testing.T) {
	for name, test := range map[string]struct {
		spoil   func(*session)
		refused bool
		needed  int
	}{
		"down since it spoke": {spoil: func(s *session) { s.up = false }},
		"silent":              {spoil: func(s *session) { s.beat.Archiving = msg.Archiving{} }, refused: true},
		"opening":             {spoil: func(s *session) { s.beat.Archiving.Needs = nil }, refused: true},
		"earlier settings":    {spoil: func(s *session) { s.beat.Archiving.Settled.At-- }, refused: true},
		"cold":                {spoil: func(s *session) { s.beat.Archiving.Needs[0].Boundary = new(line.Boundary) }, needed: 1},
	} {
		c := newSettingsWorld(t, formedMap(t, 3)).c
		m := c.current.Clone()
		m.Settings = m.Settings.With(5, settings.Datasets.Put("default", settings.Dataset{}))
		for _, n := range m.Nodes {
			report := msg.Archiving{Settled: m.Settings.Latest()}
			for _, s := range m.Shards {
				report.Needs = append(report.Needs, msg.ArchiveNeed{Shard: s.ID})
				c.roster.reports[s.ID][n.ID] = shardmap.Report{Proven: true}
			}
			c.roster.nodes[n.Name].beat.Archiving = report
		}
		test.spoil(c.roster.nodes[m.Nodes[0].Name])
		if needed, _, err := c.archiveNeeds(m); (err != nil) != test.refused || len(needed) != test.needed {
			t.Errorf("%s: got %v, %v", name, needed, err)
		}
	}
}

package control

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Control's reports may be the last before a cut, or before a disk fails. A shard that
// stopped serving for a restore could then be neither mended nor safely re-formed.
func TestARestoreLeavesEveryShardServingOnItsMembers(t *testing.T) {
	m := formedMap(t, 6)
	c, d := &controller{roster: newRoster()}, &draft{base: m}
	c.roster.adopt(m)
	for i, s := range m.Shards {
		for _, n := range s.Members[i%2:] {
			c.roster.reports[i][n] = shardmap.Report{Shard: s.ID, Epoch: s.Epoch, Proven: true, Synced: true}
		}
	}
	if _, err := recordRestore(c, d, api.AdminRequest{Confirm: true}); err != nil {
		t.Fatal(err)
	}
	for i, s := range d.read().Shards {
		before := m.Shards[i]
		if !s.Serving() || !slices.Equal(s.Members, before.Members) || !s.InDoubt() || s.Doubted != s.Epoch || s.Epoch <= before.Epoch {
			t.Errorf("%+v became %+v", before, s)
		}
	}
}

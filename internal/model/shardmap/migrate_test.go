package shardmap

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// oldMap is a map as formats 1 and 2 have it.
type oldMap struct {
	version uint64
	oldSettings
}

func (o *oldMap) Walk(c *pb.Codec) {
	m := Map{Cluster: "c", Nodes: []Node{{ID: 1}}, Shards: []Shard{NewShard(0, []NodeID{1})}}
	pb.String(c, 1, &m.Cluster)
	pb.Uint(c, 2, &o.version)
	pb.Structs(c, 3, &m.Nodes)
	pb.Structs(c, 4, &m.Shards)
	o.oldSettings.Walk(c)
}

func (o oldMap) migrated(t *testing.T, format uint32) *Map {
	data := encode(&o, 0)
	binary.LittleEndian.PutUint32(data[4:], format)
	binary.LittleEndian.PutUint32(data[8:], checksum(data))
	m, err := Decode(data)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// Each member migrates its own map, and one may have been down for the last changes.
func TestAMemberThatMissedChangesBeforeTheUpgradeUndoesNone(t *testing.T) {
	const hour = settings.Retention(time.Hour)
	for _, c := range []struct {
		format       uint32
		missed, kept oldMap
		want         string
	}{
		{1, oldMap{5, oldSettings{retention: hour}}, oldMap{6, oldSettings{}}, "datasets:\n  default:\n    retention: off\nrates: {}\nroles: {}\n"},
		{
			2, // After a recovery, the higher version can be the one that missed them.
			oldMap{90, oldSettings{retention: hour, retentionSet: 1e18, rates: []oldRate{{"a", 1000}, {"b", 9000}}, ratesSet: 1e18}},
			oldMap{6, oldSettings{retention: 2 * hour, retentionSet: 1e18 + 1, rates: []oldRate{{"b", 2000}}, ratesSet: 1e18 + 1}},
			"datasets:\n  default:\n    retention: 2h\nrates:\n  b: 2kB/s\nroles: {}\n",
		},
	} {
		c.missed.revoked, c.kept.revoked = []string{"a1"}, []string{"a1", "b2"}
		missed, kept := c.missed.migrated(t, c.format), c.kept.migrated(t, c.format)
		got := Merge(missed, kept).Settings
		if settings.Print(got) != c.want || !got.Equal(kept.Settings) || len(settings.Revoked.Names(got)) != 2 {
			t.Errorf("format %d gives %v and\n%s", c.format, settings.Revoked.Names(got), settings.Print(got))
		}
	}
}

package shardmap_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A control that has lost its state counts on from an old map, and overtakes the newer one.
func TestASettingNeverGoesBack(t *testing.T) {
	later, overtaking := sampleMap(), sampleMap()
	later.Version++
	later.SetRetention(0, 5)
	later.Revoked = append(later.Revoked, "c3")
	later.Nodes[3].State = shardmap.Removed
	overtaking.Version += 10
	if !later.Extent().Exceeds(overtaking.Extent()) || overtaking.Extent().Exceeds(later.Extent()) {
		t.Errorf("the extents are %+v and %+v", later.Extent(), overtaking.Extent())
	}

	patched, err := (&shardmap.Delta{Base: later.Version, Changed: *overtaking}).Apply(later)
	if err != nil {
		t.Fatal(err)
	}
	merged := shardmap.Merge(overtaking, later)
	for _, m := range []*shardmap.Map{patched, merged, shardmap.Merge(later, overtaking)} {
		if m.Retention != 0 || !slices.Contains(m.Revoked, "c3") || m.Version != overtaking.Version {
			t.Errorf("got %+v", m)
		}
	}
	if merged.Nodes[3].State != shardmap.Removed {
		t.Error("a removed node came back")
	}

	merged.SetRetention(time.Hour, 1) // by a clock that has stepped back
	if got := shardmap.Merge(later, merged).Retention; got != time.Hour {
		t.Errorf("the latest setting lost to %v", got)
	}
}

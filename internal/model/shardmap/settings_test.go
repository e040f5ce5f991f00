package shardmap_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A control that has lost its state counts on from an old map, and overtakes the newer one.
func TestASettingNeverGoesBack(t *testing.T) {
	later, overtaking := sampleMap(), sampleMap()
	later.Version++
	later.SetRetention(0, 500)
	later.Settings = later.Settings.With(600, settings.Revoked.Put("c3", struct{}{}))
	later.Nodes[3].State = shardmap.Removed
	overtaking.Version += 10

	patched, err := (&shardmap.Delta{Base: later.Version, Changed: *overtaking}).Apply(later)
	if err != nil {
		t.Fatal(err)
	}
	merged := shardmap.Merge(overtaking, later)
	for _, m := range []*shardmap.Map{patched, merged, shardmap.Merge(later, overtaking)} {
		if m.Retention() != 0 || !slices.Contains(settings.Revoked.Names(m.Settings), "c3") || m.Version != overtaking.Version {
			t.Errorf("got %+v", m)
		}
	}
	if merged.Nodes[3].State != shardmap.Removed {
		t.Error("a removed node came back")
	}

	merged.SetRetention(time.Hour, 1) // by a clock that has stepped back
	if got := shardmap.Merge(later, merged).Retention(); got != time.Hour {
		t.Errorf("the latest setting lost to %v", got)
	}
}

// Control asks for a member's map only if its heartbeat has a sum that control does not know.
func TestEachCommonPartShowsInTheSum(t *testing.T) {
	for name, change := range map[string]func(*shardmap.Map){
		"a revocation":        func(m *shardmap.Map) { m.Settings = m.Settings.With(500, settings.Revoked.Put("c3", struct{}{})) },
		"the same retention":  func(m *shardmap.Map) { m.SetRetention(m.Retention(), 500) },
		"the cluster version": func(m *shardmap.Map) { m.ClusterVersion++ },
		"a delete":            func(m *shardmap.Map) { m.Deletions = append(m.Deletions, shardmap.Deletion{ID: [16]byte{1}}) },
	} {
		m := sampleMap()
		if change(m); m.CommonSum() == sampleMap().CommonSum() || m.Sum() == sampleMap().Sum() {
			t.Errorf("%s does not show", name)
		}
	}
}

func TestSettingsThatAreStoredApartMustBeTheMapsOwn(t *testing.T) {
	m, later := sampleMap(), sampleMap()
	later.SetRetention(0, 500)
	layout := m.EncodeWithoutSettings()
	if got, err := shardmap.DecodeWithSettings(layout, pb.Append(nil, &m.Settings)); err != nil || !cmp.Equal(got, m) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, other := range [][]byte{nil, pb.Append(nil, &later.Settings), {0xff}} {
		if _, err := shardmap.DecodeWithSettings(layout, other); !errors.Is(err, shardmap.ErrDamagedMap) {
			t.Errorf("the settings %q give %v", other, err)
		}
	}
}

func TestAMapOfALaterClusterVersionIsRefused(t *testing.T) {
	m := sampleMap()
	m.ClusterVersion = shardmap.SupportedClusterVersion + 1
	if _, err := shardmap.Decode(m.Encode()); !errors.Is(err, shardmap.ErrTooOld) {
		t.Errorf("got %v", err)
	}
}

package shardmap

import (
	"reflect"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestADeletePurgesOnlyTheImportsThatHadExpiredHere(t *testing.T) {
	m := &Map{Horizon: 120}
	m.AddDeletion(nil, 0)
	expect := func(when string, want ...int64) {
		t.Helper()
		var got []int64
		for _, arrival := range []int64{50, 110, 130, 170, 250} {
			if slices.ContainsFunc(m.LineageNow().Purged, func(s Arrivals) bool { return s.Has(0, arrival) }) {
				got = append(got, arrival)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s, the purged arrivals are %v, and should be %v", when, got, want)
		}
	}
	restore := func(now int64) {
		m.Inherit(Lineage{Imports: []Import{{Arrivals: Arrivals{Cluster: "a", From: 100, Until: 200}, Renewed: now}}}, now)
	}
	deleteAt := func(horizon int64) {
		m.Horizon = horizon
		m.AddDeletion(nil, 0)
	}
	restore(300)
	expect("after a delete that came first")
	deleteAt(150)
	expect("while the renewed lines last", 130)
	m.Horizon = 180
	restore(400)
	deleteAt(350)
	expect("after a second restore has renewed more", 130)
	deleteAt(401)
	expect("once all have expired", 110, 130, 170)
}

func TestAPartOfABackupStandsForNoOtherPart(t *testing.T) {
	m := new(Map)
	m.Inherit(Lineage{Imports: []Import{{Arrivals: Arrivals{Cluster: "a", From: 100, Until: 200, Shards: []line.ShardID{1}}}}}, 300)
	m.Horizon = 250
	m.AddDeletion(nil, 0)
	if purged := m.LineageNow().Purged; len(purged) != 1 || !purged[0].Has(1, 150) || purged[0].Has(0, 150) {
		t.Errorf("got %+v", purged)
	}
}

func TestTheLineageIsStoredAndOutlastsMembersThatDropIt(t *testing.T) {
	without := &Map{Cluster: "b", Version: 7, Horizon: 150, Shards: []Shard{{}}}
	m := without.Clone()
	m.Inherit(Lineage{
		Purged:  []Arrivals{{Cluster: "a", Until: 100}},
		Imports: []Import{{Arrivals: Arrivals{Cluster: "a", From: 100, Until: 200, Shards: []line.ShardID{0, 2}}, Renewed: 300}},
	}, 300)
	stored, err := Decode(m.Encode())
	if err != nil || !reflect.DeepEqual(Merge(without, stored).Lineage, m.Lineage) {
		t.Errorf("got %+v, %v", stored, err)
	}
	if m.Sum() != without.Sum() {
		t.Error("such a member's map would pass for a rival")
	}
}

func TestARenewedImportIsStoredWithItsContents(t *testing.T) {
	m := &Map{Cluster: "b", Version: 7, Horizon: 150, Shards: []Shard{{}}}
	span := Arrivals{Cluster: "a", From: 100, Until: 200}
	span.Contents.Add(line.BatchID{1}, 199)
	span.Contents.Add(line.BatchID{2}, 100)
	m.Inherit(Lineage{Imports: []Import{{Arrivals: span, Renewed: 300}}}, 300)
	if stored, err := Decode(m.Encode()); err != nil || !reflect.DeepEqual(stored.Lineage, m.Lineage) {
		t.Errorf("got %+v, %v", stored, err)
	}
}

func TestAnotherClustersBackupMayBringAnExpiredImportBack(t *testing.T) {
	for _, c := range []struct {
		name            string
		horizon         int64 // at the second restore
		later           Arrivals
		spared, expired int64 // horizons of deletes
	}{
		{"with the same arrivals", 250, Arrivals{Cluster: "b", From: 100, Until: 200}, 400, 401},
		{"with earlier ones", 250, Arrivals{Cluster: "b", From: 10, Until: 20}, 400, 401},
		{"with later ones, which stay", 250, Arrivals{Cluster: "b", From: 260, Until: 270}, 269, 271},
		{"before any has expired", 50, Arrivals{Cluster: "b", From: 10, Until: 20}, 100, 200},
	} {
		m := new(Map)
		m.Inherit(Lineage{Imports: []Import{{Arrivals: Arrivals{Cluster: "a", From: 100, Until: 200}, Renewed: 300}}}, 300)
		m.Horizon = c.horizon
		m.Inherit(Lineage{Imports: []Import{{Arrivals: c.later, Renewed: 400}}}, 400)
		for _, horizon := range []int64{c.spared, c.expired} {
			m.Horizon = horizon
			m.AddDeletion(nil, 0)
			purged := slices.ContainsFunc(m.LineageNow().Purged, func(s Arrivals) bool { return s.Cluster == "a" && s.Has(0, 150) })
			if purged != (horizon == c.expired) {
				t.Errorf("%s: purged is %v after a delete at %d", c.name, purged, horizon)
			}
		}
	}
}

package shardmap_test

import (
	"encoding/binary"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

var writeMapSample = flag.Bool("write-map-sample", false, "write the stored sample of the present format")

const mapSamplePath = "testdata/map-v3"

func sampleMap() *shardmap.Map {
	retention := settings.Datasets.Put(settings.DefaultDataset, settings.Dataset{Retention: settings.Retention(336 * time.Hour)})
	retention.Revision.At = 41
	return &shardmap.Map{
		ClusterVersion: 1,
		Settings:       settings.Of(retention, settings.Rates.Remove(""), settings.Revoked.Put("a1", struct{}{}), settings.Revoked.Put("b2", struct{}{})),
		Cluster:        "5f0c2b7e9a41d3c8", Version: 41, Horizon: 1_798_000_000e9, Created: 1_790_000_000e9,
		Present: 1_799_209_600e9, OneMachine: true,
		Nodes: []shardmap.Node{
			{ID: 1, Name: "n0", Address: "n0.example:7481", Zone: "a", Machine: "m0"},
			{ID: 2, Name: "n1", Address: "n1.example:7481", Zone: "b", Machine: "m1", State: shardmap.Draining},
			{ID: 3, Name: "n2", Address: "n2.example:7481", Zone: "c", Machine: "m2", Down: true},
			{ID: 4, Name: "n3", Address: "n3.example:7481", Zone: "c", Machine: "m3"},
		},
		Shards: []shardmap.Shard{
			{ID: 0, Epoch: 3, Members: []shardmap.NodeID{1, 2}, Leaving: 3, Learner: 4, Since: map[shardmap.NodeID]shardmap.Epoch{1: 1, 2: 1, 3: 1}},
			{
				ID: 1, Epoch: 7, Members: []shardmap.NodeID{1}, Forming: true, Retired: []shardmap.NodeID{2, 3},
				Since: map[shardmap.NodeID]shardmap.Epoch{1: 7}, Doubts: []shardmap.Doubt{{Until: 1_799_000_000e9, Reason: "accepted"}},
			},
		},
	}
}

func TestStoredMapSampleOpens(t *testing.T) {
	if *writeMapSample {
		if err := os.WriteFile(mapSamplePath, sampleMap().Encode(), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	checkMapSample(t, "testdata/map-v1")
	checkMapSample(t, "testdata/map-v2")
	checkMapSample(t, mapSamplePath)
}

// A program with no cluster version takes a map up to format 2, skips the fields that it does not know, and saves it without them.
func TestEarlierReleasesCannotReadTheMap(t *testing.T) {
	if version := binary.LittleEndian.Uint32(sampleMap().Encode()[4:]); version <= 2 {
		t.Errorf("the map has version %d", version)
	}
}

func checkMapSample(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	got, err := shardmap.Decode(data)
	if diff := cmp.Diff(sampleMap(), got); err != nil || diff != "" {
		t.Fatal(err, diff)
	}
	for i := range data {
		flipped := slices.Clone(data)
		flipped[i] ^= 1
		for _, damaged := range [][]byte{flipped, data[:i]} {
			if _, err := shardmap.Decode(damaged); !errors.Is(err, shardmap.ErrDamagedMap) {
				t.Fatalf("damage at byte %d: %v", i, err)
			}
		}
	}
}

func TestMergeKeepsEveryEpoch(t *testing.T) {
	older, newer := sampleMap(), sampleMap()
	older.Shards[0].Epoch, older.Horizon = 9, older.Horizon+1
	older.Settings = settings.Of(settings.Revoked.Put("a0", struct{}{}), settings.Revoked.Put("a1", struct{}{}))
	older.Nodes = append(older.Nodes, shardmap.Node{ID: 5})
	newer.Shards[1].Epoch, newer.Version = 8, 50
	got := shardmap.Merge(older, newer)
	if got.Version != 50 || got.Shards[0].Epoch != 9 || got.Shards[1].Epoch != 8 || len(got.Nodes) != 5 ||
		got.Horizon != older.Horizon || !slices.Equal(settings.Revoked.Names(got.Settings), []string{"a0", "a1", "b2"}) {
		t.Errorf("got %+v", got)
	}
}

// Any delta that applies must give a map that is safe to index, and to store.
func FuzzDelta(f *testing.F) {
	f.Add(pb.Append(nil, &shardmap.Delta{Changed: *sampleMap()}))
	f.Add(pb.Append(nil, &shardmap.Delta{Base: 41, Changed: shardmap.Map{Cluster: sampleMap().Cluster, Nodes: []shardmap.Node{{ID: 5}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var delta shardmap.Delta
		if pb.Decode(data, &delta) != nil {
			return
		}
		m, err := delta.Apply(sampleMap())
		if err != nil {
			return
		}
		for _, s := range m.Shards {
			if slices.ContainsFunc(s.Keepers(), func(n shardmap.NodeID) bool { return m.Node(n) == nil }) {
				t.Fatalf("%+v names a node that does not exist", s)
			}
		}
		if stored, err := shardmap.Decode(m.Encode()); err != nil || stored.Sum() != m.Sum() {
			t.Fatalf("the stored map differs: %v", err)
		}
	})
}

func TestMergeFillsReservedIDs(t *testing.T) {
	join := func(m *shardmap.Map, names ...string) {
		for _, name := range names {
			m.Nodes = append(m.Nodes, shardmap.Node{ID: shardmap.NodeID(len(m.Nodes) + 1), Name: name})
		}
	}
	for _, versionAhead := range []uint64{0, 2} {
		forgotten, recovered := sampleMap(), sampleMap()
		join(forgotten, "away", "replaced")
		forgotten.Version += versionAhead
		recovered.Version++
		recovered.ReserveIDs()
		join(recovered, "new", "replaced")
		m := shardmap.Merge(forgotten, recovered)
		for name, from := range map[string]*shardmap.Map{"away": forgotten, "new": recovered, "replaced": recovered} {
			if got := m.NodeNamed(name); got == nil || got.ID != from.NodeNamed(name).ID {
				t.Errorf("%s is %+v", name, got)
			}
		}
	}
}

package backup

import (
	"os"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// backupOf has a batch for each arrival, by shard. A nil shard has no file.
func backupOf(t *testing.T, cluster string, shards ...[]int64) (*Manifest, *tally) {
	t.Helper()
	m, restored := &Manifest{Cluster: cluster, Shards: len(shards), dir: t.TempDir()}, new(tally)
	for shard, arrivals := range shards {
		if arrivals == nil {
			continue
		}
		p := &page{shard: line.ShardID(shard)}
		for _, arrival := range arrivals {
			p.batches = append(p.batches, &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{byte(arrival)}}, Lines: 1, Arrival: arrival})
		}
		data := p.encode()
		if err := os.WriteFile(m.path(p.shard), data, 0o600); err != nil {
			t.Fatal(err)
		}
		m.Files = append(m.Files, ShardFile{Shard: p.shard, Lines: p.lines(), Bytes: int64(len(data))})
		restored.add(p, nil, written{})
	}
	return m, restored
}

// after returns the stored map of a cluster that has restored a backup.
func after(t *testing.T, m *Manifest, restored *tally) *shardmap.Map {
	t.Helper()
	imports, err := m.imports(restored, "here")
	if err != nil {
		t.Fatal(err)
	}
	here := &shardmap.Map{Cluster: "here", Version: 1, Shards: []shardmap.Shard{{}}}
	here.Inherit(shardmap.Lineage{Imports: imports}, 1)
	here, err = shardmap.Decode(here.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return here
}

// expectLeftOut deletes in a cluster whose horizon is 10,000, and then restores the backups there.
func expectLeftOut(t *testing.T, here *shardmap.Map, backups []*Manifest, want ...int64) {
	t.Helper()
	here.Horizon = 10_000
	here.AddDeletion(nil, 0)
	found, err := recognize(backups, here.LineageNow().Purged)
	if err != nil {
		t.Fatal(err)
	}
	copies, err := found.copies()
	var got []int64
	for _, m := range backups {
		for _, f := range m.Files {
			_ = m.eachBatch(func(shard line.ShardID) bool { return shard == f.Shard }, func(b *line.Batch) { // recognize has read it
				if copies[arrived{b.ID, b.Arrival}] || slices.ContainsFunc(found.spans[m], func(s shardmap.Arrivals) bool { return s.Has(f.Shard, b.Arrival) }) {
					got = append(got, b.Arrival)
				}
			})
		}
	}
	if slices.Sort(got); err != nil || !slices.Equal(got, want) {
		t.Errorf("left out %v, want %v; %v", got, want, err)
	}
}

func TestOnlyBatchesThatWereImportedAreLeftOut(t *testing.T) {
	monday, restored := backupOf(t, "a", []int64{1000, 3000}, []int64{2000, 5000})
	here := after(t, monday, restored)
	expectLeftOut(t, here, []*Manifest{monday}, 1000, 2000, 3000, 5000)

	tuesday, _ := backupOf(t, "a", []int64{3000, 4000, 1500, 6000}, []int64{2000, 5000, 5001})
	expectLeftOut(t, here, []*Manifest{tuesday}, 2000, 3000, 5000)
}

func TestAnImportIsRecognizedInParts(t *testing.T) {
	whole, restored := backupOf(t, "a", []int64{1000, 5000}, []int64{1001})
	one, restoredOne := backupOf(t, "a", []int64{1000, 5000}, nil)
	two, _ := backupOf(t, "a", nil, []int64{1001})
	expectLeftOut(t, after(t, whole, restored), []*Manifest{one, two}, 1000, 1001, 5000)
	expectLeftOut(t, after(t, one, restoredOne), []*Manifest{whole}, 1000, 5000)
}

func TestTheImportedBackupVouchesForTheBatchesOfAnother(t *testing.T) {
	monday, restored := backupOf(t, "a", []int64{1000, 1002, 5000})
	tuesday, _ := backupOf(t, "a", []int64{1002, 1003, 3000, 5000, 6000})
	expectLeftOut(t, after(t, monday, restored), []*Manifest{monday, tuesday}, 1000, 1002, 1002, 5000, 5000)

	// Neither is the one that was imported, so neither vouches for the batch that they share.
	wednesday, _ := backupOf(t, "a", []int64{1000, 1002, 1003})
	expectLeftOut(t, after(t, monday, restored), []*Manifest{tuesday, wednesday}, 5000)
}

func TestAClusterBetweenPassesOnNoBatchThatItLost(t *testing.T) {
	first, restored := backupOf(t, "a", []int64{1000, 3000}, []int64{2000, 5000})
	second, restoredSecond := backupOf(t, "b", []int64{1000, 3000, 5000, 7000})
	second.Lineage = after(t, first, restored).LineageNow()
	expectLeftOut(t, after(t, second, restoredSecond), []*Manifest{first}, 1000, 3000, 5000)
}

func TestAnImportedBatchBesideANewOneIsLeftOut(t *testing.T) {
	known.Bug(t, "bug-differing-backup-brings-back-a-secret.md", func(t *testing.T) {
		monday, restored := backupOf(t, "a", []int64{1000, 5000})
		tuesday, _ := backupOf(t, "a", []int64{1000, 1001, 5000})
		expectLeftOut(t, after(t, monday, restored), []*Manifest{tuesday}, 1000, 5000)
	})
}

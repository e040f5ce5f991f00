package backup

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestEveryEarlierCopyOfABatchIsSuperseded(t *testing.T) {
	batch := func(id byte, dated, arrival int64, diverted bool) *line.Batch {
		return &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{id}, MinTime: dated}, MaxTime: dated, Lines: 1, Arrival: arrival, Diverted: diverted}
	}
	var earlier *page
	backup := func(started int64, batches ...*line.Batch) *Manifest {
		m := &Manifest{Shards: 1, Started: time.Unix(0, started), dir: t.TempDir()}
		earlier = &page{batches: batches}
		data := earlier.encode()
		if err := os.WriteFile(m.path(0), data, 0o600); err != nil {
			t.Fatal(err)
		}
		m.Files = []ShardFile{{Lines: earlier.lines(), Bytes: int64(len(data))}}
		return m
	}
	later := backup(200, batch(1, 10, 150, false), batch(2, 120, 150, false), batch(4, 90, 90, false), batch(5, 160, 160, false))
	full := backup(100,
		batch(1, 10, 10, false),
		batch(2, 120, 10, false), // dated ahead
		batch(3, 10, 80, false), batch(3, 10, 10, true),
		batch(4, 90, 90, false), // where the two overlap
	)
	found, err := findResent([]*Manifest{later, full})
	if got := found.superseded(earlier); err != nil || !slices.Equal(got, []int{0, 1, 3}) || len(found) != 3 {
		t.Errorf("got %v of %v, %v", got, found, err)
	}
}

func TestTheEarlierOfTwoCopiesInOneBackupIsSuperseded(t *testing.T) {
	m := &Manifest{Shards: 2, Started: time.Unix(0, 100), dir: t.TempDir()} // with no Repeated, as from release 0.1.0
	pages := []*page{
		{shard: 0, batches: []*line.Batch{{Lines: 1, Arrival: 10}}},
		{shard: 1, batches: []*line.Batch{{Lines: 1, Arrival: 80, Diverted: true}}},
	}
	for _, p := range pages {
		data := p.encode()
		if err := os.WriteFile(m.path(p.shard), data, 0o600); err != nil {
			t.Fatal(err)
		}
		m.Files = append(m.Files, ShardFile{Shard: p.shard, Lines: 1, Bytes: int64(len(data))})
	}
	for _, shards := range []int{1, 2, 24} {
		found, err := resentIn([]*Manifest{m}, shards)
		if err != nil || len(found[m].superseded(pages[0])) != 1 || len(found[m].superseded(pages[1])) != 0 {
			t.Errorf("into %d shards: got %v, %v", shards, found[m], err)
		}
	}
}

// expectOnlyTheLastArrival restores one backup for each of the clusters, each with a later arrival of one batch.
func expectOnlyTheLastArrival(t *testing.T, shards int, clusters ...string) {
	t.Helper()
	var backups []*Manifest
	var pages []*page
	for i, cluster := range clusters {
		m := &Manifest{Cluster: cluster, Shards: 1, Started: time.Unix(0, int64(100*i+100)), dir: t.TempDir()}
		p := &page{batches: []*line.Batch{{Lines: 1, Arrival: int64(100*i + 50)}}}
		data := p.encode()
		if err := os.WriteFile(m.path(0), data, 0o600); err != nil {
			t.Fatal(err)
		}
		m.Files = []ShardFile{{Lines: 1, Bytes: int64(len(data))}}
		backups, pages = append(backups, m), append(pages, p)
	}
	found, err := resentIn(backups, shards)
	for i, m := range backups {
		if written := len(found[m].superseded(pages[i])) == 0; err != nil || written != (i == len(backups)-1) {
			t.Errorf("for backup %d, written is %v, with %v", i, written, err)
		}
	}
}

func TestTheLastOfMoreArrivalsThanShardsIsKept(t *testing.T) {
	expectOnlyTheLastArrival(t, 2, "a", "a", "a")
	expectOnlyTheLastArrival(t, 3, "a", "a", "a", "a")
}

func TestTheLaterOfTwoClustersArrivalsIsKeptOnOneShard(t *testing.T) {
	known.Bug(t, "bug-second-restore-keeps-first-arrival.md", func(t *testing.T) {
		expectOnlyTheLastArrival(t, 1, "a", "b")
	})
}

package backup

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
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
	m := &Manifest{Shards: 2, Started: time.Unix(0, 100), Repeated: 1, dir: t.TempDir()}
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

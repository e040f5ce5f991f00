package backup

import (
	"crypto/sha256"
	"math"
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestATotalCountsADivertedBatchOnce(t *testing.T) {
	batch := func(id byte, lines uint32, diverted bool) *line.Batch {
		return &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{id}}, Lines: lines, Diverted: diverted}
	}
	p := &progress{Manifest: Manifest{Version: formatVersion, Shards: 3, dir: t.TempDir()}}
	for shard, batches := range [][]*line.Batch{
		{batch(1, 1, false), batch(2, 10, false)},
		{batch(2, 10, true), batch(3, 100, true), batch(4, 1000, true)},
		{batch(2, 10, true), batch(3, 100, true), batch(5, 10000, false)},
	} {
		read := &page{shard: line.ShardID(shard), batches: batches}
		data := read.encode()
		if err := os.WriteFile(p.path(read.shard), data, 0o600); err != nil {
			t.Fatal(err)
		}
		p.noteDiverted(read)
		if err := p.record(ShardFile{read.shard, read.lines(), int64(len(data))}); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := p.finish(); err != nil {
		t.Fatal(err)
	}
	m, err := Open(p.dir)
	if err != nil {
		t.Fatal(err)
	}
	if lines, _ := m.Totals(); lines != 11111 || m.Verify() != nil {
		t.Errorf("the backup has %d lines: %v", lines, m.Verify())
	}
}

// The cluster had one shard, and has three. Each batch lies at its old home, and every second one at its new home too.
func TestATotalCountsAStrayOnce(t *testing.T) {
	const batches = 40
	p := &progress{Manifest: Manifest{Version: formatVersion, Shards: 3, dir: t.TempDir()}}
	p.strays = shardmap.Strays{Until: 100, Growths: []shardmap.Growth{{Before: 1, After: 3, Step: math.MaxUint32, From: 50}}}
	pages := []page{{shard: 0}, {shard: 1}, {shard: 2}}
	for i := range batches {
		hash := sha256.Sum256([]byte{byte(i)})
		ref := line.BatchRef{ID: line.BatchID(hash[:]), MinTime: 200}
		pages[0].batches = append(pages[0].batches, &line.Batch{BatchRef: ref, Lines: 1, Arrival: 10})
		if home := shardmap.Home(ref.ID, 3); home != 0 && i%2 == 0 {
			pages[home].batches = append(pages[home].batches, &line.Batch{BatchRef: ref, Lines: 1, Arrival: 150, Home: home})
		}
	}
	for _, read := range pages {
		data := read.encode()
		if err := os.WriteFile(p.path(read.shard), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := p.record(ShardFile{read.shard, read.lines(), int64(len(data))}); err != nil {
			t.Fatal(err)
		}
	}
	m, err := p.finish()
	if err != nil {
		t.Fatal(err)
	}
	if lines, _ := m.Totals(); lines != batches || m.Repeated == 0 {
		t.Errorf("the backup has %d lines, and %d repeats", lines, m.Repeated)
	}
}

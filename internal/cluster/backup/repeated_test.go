package backup

import (
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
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

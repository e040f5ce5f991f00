package explore

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// BenchmarkTailJob follows 20 s of one shard's logs, a batch in each round.
func BenchmarkTailJob(b *testing.B) {
	s, err := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true}).Open("/s", nil)
	if err != nil {
		b.Fatal(err)
	}
	var snapshots []*store.Snapshot
	start, lines := time.Unix(1_800_000_000, 0), 0
	for g := range gen.New(gen.Config{Seed: 1}).Batches(start, start.Add(20*time.Second)) {
		batch := &line.Batch{Lines: uint32(len(g.Records)), Payload: segment.EncodeBatch(g.Records)}
		batch.ID[0], batch.MinTime, batch.MaxTime = byte(len(snapshots)+1), g.Records[0].Time, g.Records[0].Time
		for _, r := range g.Records {
			batch.MinTime, batch.MaxTime = min(batch.MinTime, r.Time), max(batch.MaxTime, r.Time)
		}
		if _, _, err := s.Append(batch); err != nil {
			b.Fatal(err)
		}
		snapshot, _ := s.Snapshot()
		snapshots, lines = append(snapshots, snapshot), lines+len(g.Records)
	}
	for _, q := range []string{"88-4123", "level:error", "*"} {
		b.Run(q, func(b *testing.B) {
			for b.Loop() {
				for at, snapshot := range snapshots {
					request := &msg.Tail{Plan: syntax.MustEncode(q), Bytes: 1 << 30, Bookmarks: []msg.Cursor{{Incarnation: 1, Pos: line.Pos(at)}}}
					request.Budget = time.Second
					job := &tailJob{request: request, log: snapshot, logs: &fakeReplica{incarnation: 1}, pause: neverPause, parked: &parked, now: time.Now}
					if _, err := run(job); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*lines), "ns/line")
		})
	}
}

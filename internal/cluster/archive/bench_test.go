package archive

import (
	"encoding/binary"
	"math"
	"os"
	"testing"
	"time"

	"bytes"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/process"
)

// BenchmarkArchiving times the building of eight minutes of lines, and then the rewriting and the check of the first segment.
func BenchmarkArchiving(b *testing.B) {
	for _, shape := range gen.WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) {
			g, err := gen.Shard(shape)
			if err != nil {
				b.Skip(err)
			}
			benchmarkArchiving(b, g)
		})
	}
}

func benchmarkArchiving(b *testing.B, g *gen.Generator) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	s, err := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true}).Open("shard", func() {})
	must(err)
	start, lines := time.Now(), 0
	for generated := range g.Batches(start, start.Add(8*time.Minute)) {
		batch := &line.Batch{Lines: uint32(len(generated.Records)), Arrival: start.UnixNano(), Payload: segment.EncodeBatch(generated.Records)}
		batch.MinTime = math.MaxInt64
		for _, r := range generated.Records {
			batch.MinTime, batch.MaxTime = min(batch.MinTime, r.Time), max(batch.MaxTime, r.Time)
		}
		lines += len(generated.Records)
		binary.BigEndian.PutUint64(batch.ID[:], uint64(lines))
		_, _, err := s.Append(batch)
		must(err)
		_, err = s.Sync()
		for worked := true; worked && err == nil; {
			worked, err = s.Step()
		}
		must(err)
	}
	snap, err := s.Snapshot()
	must(err)
	defer snap.Release()
	var ours []segment.Entry
	for upTo := line.Pos(0); upTo < snap.End(); {
		var next []segment.Entry
		next, upTo, err = snap.Refs(upTo, 1024)
		must(err)
		ours = append(ours, next...)
	}
	stage := func(name string, work func()) {
		b.Run(name, func(b *testing.B) {
			before := process.CPU(os.Getpid())
			for b.Loop() {
				work()
			}
			b.ReportMetric(float64(process.CPU(os.Getpid())-before)/float64(b.N*lines), "CPU-ns/line")
		})
	}
	var segments []built
	stage("build", func() {
		segments, _, err = (&builder{pause: b.Context().Err}).build(snap.PartAt, ours, math.MaxInt)
		must(err)
	})
	source, err := segment.Open(bytes.NewReader(segments[0].data), int64(len(segments[0].data)))
	must(err)
	theirs, err := segments[0].Entries(source)
	must(err)
	ours, lines = ours[:len(theirs)], int(segments[0].Lines())
	stage("rewrite", func() {
		_, _, err := (&builder{pause: b.Context().Err}).build(onlyPart(source), theirs, math.MaxInt)
		must(err)
	})
	stage("check", func() {
		if equal, err := sameBatches(source, theirs, snap, ours, b.Context().Err); !equal {
			b.Fatal("the copies differ: ", err)
		}
	})

	// One line of each batch is erased, as after a delete of many customers.
	var keys []line.Key
	for _, e := range ours {
		keys = append(keys, line.Key{Time: e.MinTime, ID: line.ID{Batch: e.ID}})
	}
	scope := deletion.Scope{Before: math.MaxInt64, To: math.MaxInt64}
	record, err := deletion.New(deletion.Rule{Scope: scope, Filter: deletion.OfValues("trace_id", []string{"absent"})}, keys, nil)
	must(err)
	s.Delete(deletion.Set{record})
	for s.Erased() == 0 {
		_, err := s.Step()
		must(err)
	}
	erased, err := s.Snapshot()
	must(err)
	defer erased.Release()
	stage("build-after-a-delete", func() {
		_, _, err = (&builder{deleted: erased.Deleted(), applied: erased.Applied(), pause: b.Context().Err}).build(erased.PartAt, ours, math.MaxInt)
		must(err)
	})
}

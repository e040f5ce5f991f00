package explore_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/testing/short"
)

var (
	formLines = flag.Int("form-lines", 4000, "the lines of each shape that every form of query is tried on")
	formTries = flag.Int("form-tries", 1, "the queries of each form")
)

// The engine passes over much by what its indexes and its cache say. Here the queries that people write meet every
// way of storing the workload's lines. For a longer hunt, raise -form-lines and -form-tries, and change -shard-seed.
func TestEveryFormOfQueryCountsAsThePlainMatcherDoes(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, shape := range gen.WorkloadShapes {
		t.Run(string(shape), func(t *testing.T) {
			t.Parallel()
			config := gen.Workload(shape, 2000)
			config.Seed = *shardSeed
			if err := config.Check(); err != nil {
				t.Skip(err)
			}
			records, table := tableOfWorkload(t, gen.New(config))
			sources := everyWayToStore(t, table)
			for _, form := range queryForms {
				queries := newQuerySource(records, form.name)
				for range *formTries {
					text := queries.draw(form)
					if text != "" && queries.IntN(4) == 0 { // Then only some rows are wanted.
						text = "(" + text + ") " + pick(queries, []string{"level:error", "level:info", "-level:info"})
					}
					if text != "" {
						checkEverySource(t, sources, records, text)
					}
				}
			}
		})
	}
}

func tableOfWorkload(t *testing.T, lines *gen.Generator) (records []line.Record, _ segment.Source) {
	table, pos := segment.NewMemtable(1), line.Pos(0)
	byTime := func(a, b line.Record) int { return cmp.Compare(a.Time, b.Time) }
	for generated := range lines.Batches(shardEnd, shardEnd.Add(time.Hour)) {
		if len(records) >= *formLines {
			break
		}
		pos++
		batch := &line.Batch{Lines: uint32(len(generated.Records)), Payload: segment.EncodeBatch(generated.Records)}
		batch.MinTime, batch.MaxTime = slices.MinFunc(generated.Records, byTime).Time, slices.MaxFunc(generated.Records, byTime).Time
		binary.BigEndian.PutUint64(batch.ID[:], uint64(pos))
		if err := table.Add(pos, batch); err != nil {
			t.Fatal(err)
		}
		for _, r := range generated.Records {
			records = append(records, cloneRecord(r))
		}
	}
	return records, table.Snapshot()
}

func cloneRecord(r line.Record) line.Record {
	r.Message, r.Fields = strings.Clone(r.Message), slices.Clone(r.Fields)
	for i, f := range r.Fields {
		r.Fields[i] = line.Field{Name: strings.Clone(f.Name), Value: strings.Clone(f.Value)}
	}
	return r
}

func everyWayToStore(t *testing.T, table segment.Source) map[string]segment.Source {
	stored := func(cacheBytes int, write func(io.Writer) error) segment.Source {
		var file bytes.Buffer
		if err := write(&file); err != nil {
			t.Fatal(err)
		}
		s, err := segment.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
		if err != nil {
			t.Fatal(err)
		}
		segment.UseCache(s, segment.NewCache(cacheBytes))
		return s
	}
	const roomy, tight = 256 << 20, 2 << 20
	hasty := stored(roomy, func(w io.Writer) error { return segment.Newest.WriteHastily(w, nil, table) })
	withGrams := func(w io.Writer) error { return segment.Newest.WriteWithGrams(w, nil, hasty) }
	return map[string]segment.Source{
		"in memory":                  table,
		"sealed":                     stored(roomy, func(w io.Writer) error { return segment.Write(w, nil, table) }),
		"sealed hastily":             hasty,
		"merged":                     stored(roomy, withGrams),
		"merged, with a tight cache": stored(tight, withGrams),
		"version 3":                  stored(roomy, func(w io.Writer) error { return segment.Version3.Write(w, nil, table) }),
		"dense":                      stored(roomy, func(w io.Writer) error { return segment.WriteDense(w, nil, hasty.(segment.Segment)) }),
	}
}

// checkEverySource asks each source twice, since the cache keeps some things only once they have been missed.
func checkEverySource(t *testing.T, sources map[string]segment.Source, records []line.Record, text string) {
	const step = int64(time.Second)
	q, want := syntax.MustParse(text), map[segment.Bucket]uint64{}
	for i := range records {
		if q.Match(&records[i]) {
			want[segment.Bucket{Time: records[i].Time / step * step}]++
		}
	}
	for name, s := range sources {
		for range 2 {
			got := segment.Counts{Step: step}
			counter := s.Count(segment.NewPlan(q.Plan), 0, 1<<62, &got)
			for done := false; !done; {
				var err error
				if done, err = counter.Next(); err != nil {
					t.Fatalf("%s, %s: %v", name, text, err)
				}
			}
			counter.Close()
			if !maps.Equal(got.Buckets, want) {
				t.Errorf("%s, %s:\n got %.300v\nwant %.300v", name, text, got.Buckets, want)
			}
		}
	}
}

package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// Pages, charts and alert rules of one query share a plan, and with it all that it remembers. So does a search that narrows
// the query. They must answer as a new plan does, while lines are appended, sealed, merged, deleted and expired.
func TestAKeptPlanAnswersAsANewOne(t *testing.T) {
	t.Parallel()
	const batchLines, keptBatches = 250, 90
	s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true, SealLines: 1500, CacheBytes: 16 << 20}).Open(testDir, nil)
	must(t, err)
	r, kept := rand.New(rand.NewPCG(1, 2)), map[string]*segment.Plan{}
	var keys []line.Key
	var deletes deletion.Set
	for number := range race.Trials(130) {
		now := int64(number+1) * batchLines
		records := make([]line.Record, batchLines)
		for i := range records {
			records[i] = line.Record{Time: now - r.Int64N([]int64{batchLines, now}[r.IntN(40)/39]), Message: []string{"paid", "paid", "failed"}[r.IntN(3)], Fields: []line.Field{
				{Name: "host", Value: fmt.Sprint("h", r.IntN(9))}, {Name: "level", Value: []string{"info", "error"}[r.IntN(2)]}, {Name: "service", Value: fmt.Sprint("s", r.IntN(3))},
			}}
			keys = append(keys, line.Key{Time: records[i].Time, ID: line.ID{Batch: batchID(number), Index: uint32(i)}})
		}
		b := newBatch(number, records)
		_, _, err = s.Append(b)
		must(t, err)
		if number%12 == 11 {
			record, err := deletion.NewPart(b.Arrival, deletion.Note{}, []line.Key{keys[r.IntN(len(keys))], keys[len(keys)-1]})
			must(t, err)
			deletes = append(deletes, record)
			s.Delete(deletes)
		}
		s.Expire(b.Arrival - keptBatches)
		if number%3 == 0 {
			_, err = s.Sync()
			must(t, err)
			settle(t, s)
		}
		n, err := s.Snapshot()
		must(t, err)
		for range 6 {
			source := []string{"*", "paid", "paid level:error"}[r.IntN(3)]
			if kept[source] == nil || source == "paid level:error" && r.IntN(4) == 0 {
				kept[source] = segment.NewPlan(syntax.MustParse(source).Plan)
				kept[source].StartFromBroader(func(filter string) *segment.Plan {
					if broader := kept["paid"]; broader != nil && broader.FilterKey() == filter {
						return broader
					}
					return nil
				})
			}
			to := now - r.Int64N(100)
			way := repeatedCount{
				from: to - []int64{2000, 9000, 40_000}[r.IntN(3)], to: to, step: []int64{0, 700}[r.IntN(2)], by: []string{"", "level", "host"}[r.IntN(3)],
				fields: [][]string{{"service"}, {"service", "host"}}[r.IntN(2)],
			}
			got, want := way.ask(t, n, kept[source]), way.ask(t, n, segment.NewPlan(syntax.MustParse(source).Plan))
			if !maps.Equal(got, want) {
				t.Fatalf("after batch %d, %s, %+v:\n got %v\nwant %v", number, source, way, got, want)
			}
		}
		n.Release()
	}
}

// repeatedCount is a histogram, and the values of some fields.
type repeatedCount struct {
	from, to, step int64
	by             string
	fields         []string
}

func (q repeatedCount) ask(t *testing.T, n *Snapshot, p *segment.Plan) map[string]uint64 {
	counts, values := segment.Counts{Step: q.step, By: q.by}, segment.ValueCount{}
	for _, field := range q.fields {
		values.Tallies = append(values.Tallies, testNumberings.NewTally(p, field))
	}
	for _, c := range []segment.Counter{n.Count(p, q.from, q.to, &counts), n.CountValues(p, q.from, q.to, &values)} {
		for done := false; !done; {
			var err error
			done, err = c.Next()
			must(t, err)
		}
		c.Close()
	}
	answer := map[string]uint64{}
	for bucket, lines := range counts.Buckets {
		answer[fmt.Sprint(bucket)] = lines
	}
	for _, tally := range values.Tallies {
		if tally.Failed {
			t.Fatalf("the tally of %s failed", tally.Field)
		}
		for number, lines := range tally.Lines {
			if lines > 0 {
				answer[fmt.Sprint(tally.Field, number)] = lines
			}
		}
		tally.Release()
	}
	return answer
}

package search

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

// BenchmarkCountAfterAnOutage counts 400,000 lines on two of three shards, of whose batches some were diverted.
func BenchmarkCountAfterAnOutage(b *testing.B) {
	const batches, lines = 20_000, 20
	for _, diverted := range []int{0, 1000, batches} {
		b.Run(fmt.Sprint(diverted, " diverted"), func(b *testing.B) {
			r := newRig(b, rigConfig{shards: 3})
			for i := range batches {
				records := make([]line.Record, lines)
				for j := range records {
					records[j] = line.Record{Time: at(i*lines + j), Message: "m", Fields: []line.Field{{Name: "v", Value: fmt.Sprint(j % 3)}}}
				}
				shard, home := 1+i%2, 0
				if i >= diverted {
					home = shard
				}
				r.save(records, home, shard)
			}
			for began := time.Now(); time.Since(began) < 3*time.Second; {
				r.count("by", "v", "step", "30s")
			}
			for b.Loop() {
				stats := r.count("by", "v", "step", "30s").Summary.Stats
				b.ReportMetric(float64(stats.ShardRequests), "requests")
				b.ReportMetric(float64(stats.BytesFromShards), "bytes")
			}
		})
	}
}

// BenchmarkCountDuringAnOutage counts 20 times a second, while three of 60 shards go on diverting 20 batches a second.
// They have done so for some time, and one batch in a hundred is at its home too. The counts cover the last 15 minutes, then all, and then 15 minutes again.
func BenchmarkCountDuringAnOutage(b *testing.B) {
	const shards, homes, interval, lines = 60, 3, 50 * time.Millisecond, 5
	for _, lasted := range []time.Duration{0, 15 * time.Minute, 3 * time.Hour} {
		b.Run(lasted.String(), func(b *testing.B) {
			r := newRig(b, rigConfig{shards: shards, perMachine: shards / homes, sealLines: 20_000})
			batches := 0
			add := func(diverts bool) {
				records := make([]line.Record, lines)
				for j := range records {
					records[j] = line.Record{Time: at(batches*int(interval.Milliseconds()) + j), Message: "m", Fields: []line.Field{{Name: "v", Value: fmt.Sprint(j % 3)}}}
				}
				home, standIn := batches%homes, homes+batches/homes%(shards-homes)
				switch batches++; {
				case !diverts:
					r.save(records, batches%shards, batches%shards)
				case batches%100 == 0:
					r.save(records, home, home, standIn)
				default:
					r.save(records, home, standIn)
				}
			}
			for range max(lasted, 15*time.Minute) / interval {
				add(lasted > 0)
			}
			for _, covers := range []time.Duration{15 * time.Minute, 24 * time.Hour, 15 * time.Minute} {
				b.Run(covers.String(), func(b *testing.B) {
					count := func() time.Duration {
						add(lasted > 0)
						first, began := max(0, batches-int(covers/interval)), time.Now()
						c := r.count("by", "v", "step", covers/30, "from", rfc(at(first*int(interval.Milliseconds()))))
						if want := int64(lines * (batches - first)); c.Summary.Status != api.Complete || c.Total != want {
							b.Fatalf("counted %d of %d lines: %+v", c.Total, want, c.Summary)
						}
						return time.Since(began)
					}
					first := count()
					for range 5 {
						count()
					}
					var took []time.Duration
					for b.Loop() {
						took = append(took, count())
						time.Sleep(interval - took[len(took)-1])
					}
					slices.Sort(took)
					for name, d := range map[string]time.Duration{"first-ms": first, "p50-ms": took[len(took)/2], "p99-ms": took[len(took)*99/100], "max-ms": took[len(took)-1]} {
						b.ReportMetric(d.Seconds()*1000, name)
					}
				})
			}
		})
	}
}

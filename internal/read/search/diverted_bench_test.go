package search

import (
	"fmt"
	"testing"
	"time"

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

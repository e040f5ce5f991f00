package explore_test

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

var shardLive = flag.Int("shard-live", 0, "draw so many different jobs, and let lines arrive and be sealed and merged between them; that work is not timed")

// storeDir returns the directory of the store to open. Lines arrive only in a copy of a store that an earlier run has built.
func (s *benchShard) storeDir(b *testing.B) string {
	if *shardLive == 0 {
		return filepath.Join(s.dir, "store")
	}
	return s.copyOfStore(b)
}

func (s *benchShard) copyOfStore(b *testing.B) string {
	copied := filepath.Join(b.TempDir(), "store")
	must(b, os.CopyFS(copied, os.DirFS(filepath.Join(s.dir, "store"))))
	return copied
}

// timedJobs returns the jobs to measure.
func (s *benchShard) timedJobs() []shardJob {
	if *shardLive == 0 {
		return s.drawJobs(*shardSeed, maxJobs)
	}
	jobs, length := s.drawJobs(*shardSeed, *shardLive), time.Duration(*shardLive)**shardApart
	batches := slices.Collect(s.batches(shardEnd, shardEnd.Add(length)))
	for i := range jobs {
		jobs[i].from += int64(length)
		jobs[i].to += int64(length)
		jobs[i].arrivals = batches[i*len(batches)/len(jobs) : (i+1)*len(batches)/len(jobs)]
	}
	return jobs
}

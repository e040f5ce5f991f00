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

// copyOfStore links the segments, which never change, where it can.
func (s *benchShard) copyOfStore(b *testing.B) string {
	paths, err := filepath.Glob(filepath.Join(s.dir, "store", "*"))
	must(b, err)
	dir := b.TempDir()
	for _, path := range paths {
		copied := filepath.Join(dir, filepath.Base(path))
		if filepath.Ext(path) != ".seg" || os.Link(path, copied) != nil {
			data, err := os.ReadFile(path)
			must(b, err)
			must(b, os.WriteFile(copied, data, 0o600))
		}
	}
	return dir
}

// timedJobs returns the jobs to measure.
func (s *benchShard) timedJobs() []shardJob {
	if *shardLive == 0 {
		return s.drawJobs(*shardSeed, maxJobs)
	}
	length := time.Duration(*shardLive) * *shardApart
	jobs := s.drawJobsApart(*shardSeed, *shardLive, *shardApart, shardEnd.Add(length))
	batches := slices.Collect(s.batches(shardEnd, shardEnd.Add(length)))
	for i := range jobs {
		jobs[i].arrivals = batches[i*len(batches)/len(jobs) : (i+1)*len(batches)/len(jobs)]
	}
	return jobs
}

package explore_test

import (
	"flag"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/store"
)

var shardBeside = flag.Int("shard-beside", 0, "another replica shares the cache, and answers so many jobs before each timed one; with 100, the timed replica gets only hedges")

// openBeside opens the node's busy replica, if there is to be one. It has the same lines, and gets no more.
func (s *benchShard) openBeside(b *testing.B, shared *store.Shared) {
	if *shardBeside == 0 {
		return
	}
	var err error
	s.beside, err = shared.Open(s.copyOfStore(b), nil)
	must(b, err)
	b.Cleanup(func() { must(b, s.beside.Close()) })
}

// warmBeside has the busy replica fill the cache. Each call of next has it answer its jobs before the next timed one.
func (s *benchShard) warmBeside(b *testing.B, timed int) (next func() (cpu time.Duration)) {
	if s.beside == nil {
		return func() time.Duration { return 0 }
	}
	jobs := s.drawJobsApart(*shardSeed+1, maxJobs+timed**shardBeside, *shardApart/time.Duration(*shardBeside), shardEnd)
	run := func(n int) {
		s.store, s.beside = s.beside, s.store
		for ; n > 0 && len(jobs) > 0; n, jobs = n-1, jobs[1:] {
			s.run(b, jobs[0])
		}
		s.store, s.beside = s.beside, s.store
	}
	run(maxJobs)
	return func() time.Duration {
		before := cpuTime()
		run(*shardBeside)
		return cpuTime() - before
	}
}

package search

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// meetRewrites makes the next so many reads of shard 0 find that the archive has just changed. It returns how many have yet to.
func (r *rig) meetRewrites(reads int) (left func() int) {
	// A store with a boundary and no reader of the archive gives the same error as one whose segment has been replaced.
	var outOfDate *store.Store
	var err error
	r.onStores(func() {
		host := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true})
		r.t.Cleanup(host.Close)
		outOfDate, err = host.Open("/shard", nil)
	})
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { outOfDate.Close() })
	outOfDate.RaiseBoundary(&line.Boundary{Before: line.Horizons{{Arrival: at(1e9)}}})

	var mu sync.Mutex
	sound := r.stores[0]
	r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
		mu.Lock()
		defer mu.Unlock()
		if shard == 0 && reads > 0 {
			reads--
			r.stores[0] = outOfDate
		}
		pass(replica.Verdict{})
		r.stores[0] = sound
	})
	return func() int {
		mu.Lock()
		defer mu.Unlock()
		return reads
	}
}

// A rewrite reaches all three replicas, and a delete rewrites one segment after another, so each replica may meet two.
func TestASearchThatMeetsARewriteOfTheArchiveIsRetried(t *testing.T) {
	t.Parallel()
	for reads := 1; reads <= 6; reads++ {
		t.Run(fmt.Sprint(reads), func(t *testing.T) {
			onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
				r.fill(100, "a line")
				left := r.meetRewrites(reads)
				if lines, summary := r.search("timeout", "2s"); summary.Status != api.Complete || !slices.Equal(gotIDs(lines), r.allIDs()) || left() > 0 {
					t.Errorf("%d lines, after %d reads met a rewrite: %+v", len(lines), reads-left(), summary)
				}
				left = r.meetRewrites(reads)
				if count := r.count("timeout", "2s"); count.Summary.Status != api.Complete || count.Total != 200 || left() > 0 {
					t.Errorf("after %d reads met a rewrite: %+v", reads-left(), count)
				}
			})
		})
	}
}

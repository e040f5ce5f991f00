package node

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/cluster/archive"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// archiveHost implements archive.Host.
type archiveHost struct {
	*host.Set[*driver]
	*store.Shared
}

func (n *Node) newArchive() *archive.Node {
	a := &archive.Node{Host: archiveHost{&n.replicas, n.stores}, Dir: n.env.Dir, Log: n.env.Log, Barrier: n.savedEnd, Replicas: func() (all []*host.Replica) {
		for _, d := range n.replicas.All() {
			all = append(all, d.Hosted())
		}
		return all
	}}
	a.Credentials = n.env.Credentials.Fingerprint()
	// Cold lines have their own cache in memory, so that they displace no hot ones. It takes nothing until they are searched.
	a.Cache = cold.NewCache(n.env.Dir, archiveCacheBytes(n.env.Dir), segment.NewDenseCache(store.CacheBytes()/2))
	counter := func(name, help string, value *atomic.Int64) {
		promauto.With(n.env.Metrics).NewCounterFunc(prometheus.CounterOpts{Name: "shardlight_archive_" + name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	counter("reads_total", "Requests for the archive's segments and indexes, made for searches.", &a.Cache.Requests)
	counter("read_bytes_total", "Bytes that those requests returned.", &a.Cache.Downloaded)
	gauge := func(name, help string, read func() float64) {
		promauto.With(n.env.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "shardlight_archive_" + name, Help: help}, read)
	}
	gauge("lag_seconds", "How long the node has had a line that is not known to be in the archive.", func() (lag float64) {
		for _, s := range a.Report().Shards {
			lag = max(lag, float64(s.LagSeconds))
		}
		return lag
	})
	gauge("cache_bytes", "The size of the node's cache of the archive.", func() float64 { return float64(a.Cache.Bytes()) })
	gauge("failing", "1 if the node's last work on the archive failed.", func() float64 { return float64(min(1, len(a.Report().Error))) })
	return a
}

// archiveCacheBytes is a twentieth of the disk, and at most a quarter of what is free at the start.
func archiveCacheBytes(dir string) int64 {
	const least = 256 << 20
	space, _ := vfs.OS.Space(dir) // Without it, the cache is small.
	return max(min(space.TotalBytes/20, space.FreeBytes/4), least)
}

// savedEnd passes a shard's barrier, and returns where its log then ends.
func (n *Node) savedEnd(shard line.ShardID) (end line.Pos, err error) {
	const budget = 5 * time.Second
	done := make(chan struct{})
	n.Read(shard, nil, budget, func(*store.Store) {}, func(s *store.Store, v replica.Verdict) {
		defer close(done)
		if v.Refusal != 0 {
			err = errors.New(v.Refusal.String())
		} else {
			end = s.End()
		}
	})
	<-done
	return end, err
}

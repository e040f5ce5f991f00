// Package host holds a node's replicas, and hands each the maps, writes, reads and
// peers' messages that concern it. It has no goroutine, socket or timer. A Driver
// supplies those: real ones in package node, and fake ones in the simulation.
package host

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// Driver runs one replica.
type Driver interface {
	replica.Host
	// Event runs f, which has sole use of the replica's Core. It then starts the jobs that
	// f has queued, sets a timer for the Core's Deadline, and calls PublishReport.
	Event(f func())
}

// Replica is one shard's state machine with its store. A Driver embeds it.
type Replica struct {
	Shard line.ShardID
	Store *store.Store
	// Memory may be nil.
	Memory replica.Memory
	// Core is nil until Start. Only an event may use it.
	Core *replica.Replica

	driver Driver
	// released is what JustReleased last saw.
	released bool
	report   atomic.Pointer[shardmap.Report]
}

// Hosted lets a Set reach the Replica that a Driver embeds.
func (r *Replica) Hosted() *Replica { return r }

// Start makes the Core, once the caller has set Shard and Memory, and opened Store. The Core uses that through stored.
func (r *Replica) Start(driver Driver, stored replica.Log, a *Assignment, shard shardmap.Shard, random *rand.Rand, log *slog.Logger) (err error) {
	r.driver = driver
	r.Store.Delete(a.Deleted)
	r.Store.SetFoldedRetentions(a.FoldedRetentions())
	r.Store.Expire(a.Horizon, a.Horizons...)
	r.Core, err = replica.New(replica.Config{
		Self: a.Self, Shard: shard, Log: stored, Host: driver, Memory: r.Memory, Rand: random, Logger: log.With("shard", r.Shard),
	})
	if err == nil {
		r.Core.SetRules(a.Settings.RulesRevision())
	}
	return err
}

// Follow tells the replica of a new map. The replica may have heard of a later epoch than
// the map's. So the peers are those of both, and the node holds the shard until both have released it.
func (r *Replica) Follow(a *Assignment) (held bool, peers []shardmap.NodeID) {
	mapped := a.Entry(r.Shard)
	r.driver.Event(func() {
		r.Store.Delete(a.Deleted) // This comes before the epoch that demands the deletes lets a waiting search go on.
		r.Core.Configure(mapped)
		r.Core.SetRules(a.Settings.RulesRevision())
		r.Store.SetFoldedRetentions(a.FoldedRetentions())
		r.Core.Expire(a.Horizon, a.Horizons...)
		latest := r.Core.Shard()
		held = mapped.Holds(a.Self) || !r.Core.Released()
		peers = slices.Concat(Peers(mapped), Peers(latest))
	})
	return held, peers
}

// JustReleased reports, at the end of an event, that the replica should Follow its map again, to be deleted.
func (r *Replica) JustReleased() bool {
	was := r.released
	r.released = r.Core.Released()
	return r.released && !was
}

// Peers returns the nodes that a shard's replica may need to reach, perhaps with its own.
func Peers(shard shardmap.Shard) []shardmap.NodeID {
	peers := slices.Concat(shard.Sources(), shard.GivenUp)
	if shard.Arbitration.Exists() {
		peers = append(peers, shard.Arbitration.Arbiter)
	}
	return peers
}

// Write hands the replica a gateway's write, after the marks that came with it.
func (r *Replica) Write(w *msg.Write, reply func(msg.Message)) {
	r.driver.Event(func() {
		r.Core.ShowMarks(w.Marks)
		r.Core.Take(w, reply)
	})
}

// Recovery is the Core's.
func (r *Replica) Recovery() (due replica.Recovery) {
	if r.Report().Recovering {
		r.driver.Event(func() { due = r.Core.Recovery() })
	}
	return due
}

// Recovered is the Core's.
func (r *Replica) Recovered(done replica.Recovery) {
	r.driver.Event(func() { r.Core.Recovered(done) })
}

// Report returns what the replica last published for control. It needs no event.
func (r *Replica) Report() shardmap.Report {
	if report := r.report.Load(); report != nil {
		return *report
	}
	return shardmap.Report{Shard: r.Shard}
}

// PublishReport brings Report up to date at the end of an event, and says whether control should hear of it.
func (r *Replica) PublishReport() (changed bool) {
	report := r.Core.Report()
	if report == r.Report() {
		return false
	}
	r.report.Store(new(report))
	return true
}

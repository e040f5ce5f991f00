package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// followEvery is how often a node looks for a change of its map or its replicas.
const followEvery = 200 * time.Millisecond

// Node runs an archiver for each of a node's replicas, while the cluster has an archive.
type Node struct {
	Host     Host
	Dir      string
	Log      *slog.Logger
	Cache    *cold.Cache
	Replicas func() []*host.Replica
	// Credentials is the fingerprint of the node's.
	Credentials string
	// Barrier returns where a replica's log ends, once that has every saved batch.
	Barrier func(line.ShardID) (line.Pos, error)

	// evicting counts the archivers that may be dropping batches by an earlier map than the Host's.
	evicting atomic.Int32

	mu       sync.Mutex
	revision settings.Revision
	objects  objstore.Store // nil if there is no archive, or it cannot be opened
	// err is from opening the store, or from the last try to bring the charter up to date.
	err       error
	archivers map[line.ShardID]running
	// followed is the map that the archivers have been matched to.
	followed *host.Assignment
}

type running struct {
	*archiver
	stop context.CancelFunc
}

// Run returns once ctx has ended.
func (n *Node) Run(ctx context.Context) {
	go n.keepCharter(ctx) // Nothing waits for these goroutines, since a shared directory can hang.
	for sleep.For(ctx, followEvery) {
		if m := n.Host.Assignment(); m != nil {
			n.follow(ctx, m)
		}
	}
}

func (n *Node) follow(ctx context.Context, m *host.Assignment) {
	n.mu.Lock()
	defer n.mu.Unlock()
	archive, revision := m.Settings.Archive()
	replicas := n.Replicas()
	for shard, r := range n.archivers {
		if revision != n.revision || !slices.ContainsFunc(replicas, func(held *host.Replica) bool { return held.Store == r.store }) {
			r.stop()
			delete(n.archivers, shard)
		} else if !m.Deleted.Equal(n.followed.Deleted) || !m.Settings.Equal(n.followed.Settings) || m.Entry(shard).Doubted != n.followed.Entry(shard).Doubted {
			r.rouse()
		}
	}
	if revision != n.revision {
		n.revision, n.objects, n.err, n.archivers = revision, nil, nil, map[line.ShardID]running{}
		if archive.URL != "" {
			n.objects, n.err = open(archive)
		}
	}
	n.followed = m
	for _, replica := range replicas {
		r, started := n.archivers[replica.Shard]
		if report := replica.Report(); started && report.Proven && report.Recovering && r.current().Err == nil {
			r.rouse()
		}
		if started || n.objects == nil {
			continue
		}
		a := newArchiver(n.Host, n.objects, replica.Shard, replica.Store, filepath.Join(n.Dir, "archived", fmt.Sprint(replica.Shard)))
		a.logger, a.proven = n.Log, func() bool { return replica.Report().Proven }
		ctx, stop := context.WithCancel(ctx)
		a.replica, a.barrier, a.credentials = replica, n.Barrier, n.Credentials
		a.url, a.revision, a.evicting = archive.URL, revision, &n.evicting
		a.openReader(ctx, n.Cache)
		n.archivers[replica.Shard] = running{a, stop}
		go a.run(ctx)
	}
}

// keepCharter has the members of the first shard record each change of the settings, the shards and the deletes, and the passing of time.
func (n *Node) keepCharter(ctx context.Context) {
	recorded := new(shardmap.Map)
	for sleep.For(ctx, retryPass) {
		n.mu.Lock()
		objects, m := n.objects, n.followed
		n.mu.Unlock()
		if objects == nil {
			continue
		}
		var err error
		if len(m.Shards) > 0 && m.Shards[0].IsMember(m.Self) && (addsTo(m.Map, recorded) || clockIsDue(m.Map, recorded.Present)) {
			err = record(ctx, objects, m.Map, m.Deleted, n.Credentials)
			if err == nil && clockIsDue(m.Map, 0) {
				err = recordClock(ctx, objects, m.Map)
			}
			if err == nil {
				recorded = m.Map
			}
		}
		n.mu.Lock()
		if n.objects == objects {
			n.err = err
		}
		n.mu.Unlock()
	}
}

// Report is for the node's heartbeat and metrics.
func (n *Node) Report() (report msg.Archiving) {
	n.mu.Lock()
	defer n.mu.Unlock()
	err := n.err
	report.Settled, report.Needs = n.needs()
	for _, shard := range slices.Sorted(maps.Keys(n.archivers)) {
		if !n.followed.Entry(shard).IsMember(n.followed.Self) {
			continue
		}
		status := n.archivers[shard].current()
		archived := msg.Archived{Shard: shard, Lines: uint64(status.Lines), Bytes: uint64(status.Bytes), Disputed: status.Disputed}
		archived.Cold, archived.ColdLines, archived.LostLines = n.archivers[shard].store.HasCold(), status.ColdLines, uint64(status.LostLines)
		archived.GapFrom, archived.GapUntil = status.Gap.From, status.Gap.Until
		archived.Empty, archived.LostHistory = errors.Is(status.Err, errUnclaimed), errors.Is(status.Err, errLost)
		if archived.Cold {
			boundary := n.archivers[shard].store.Boundary()
			archived.Era, archived.Uncounted = boundary.Era, !status.CountedCold
		}
		if !status.WaitingSince.IsZero() {
			archived.LagSeconds = uint64(time.Since(status.WaitingSince) / time.Second)
		}
		report.Shards = append(report.Shards, archived)
		if err == nil {
			err = status.Err
		}
	}
	if err != nil {
		report.Error = fmt.Sprintf("%.300s", err)
	}
	return report
}

// needs goes by the replicas' own stores, so it is true whether or not the archive can be opened. The order of its steps matters.
func (n *Node) needs() (settled settings.Revision, needs []msg.ArchiveNeed) {
	m := n.Host.Assignment()
	if m == nil || !m.Settings.HasArchive() || m.Settings.ShortestHot() > 0 || n.evicting.Load() > 0 {
		return settled, nil
	}
	for _, replica := range n.Replicas() {
		need := msg.ArchiveNeed{Shard: replica.Shard, Recovering: replica.Report().Recovering}
		if replica.Store.HasCold() {
			need.Boundary = replica.Store.Boundary()
		}
		needs = append(needs, need)
	}
	slices.SortFunc(needs, func(a, b msg.ArchiveNeed) int { return cmp.Compare(a.Shard, b.Shard) })
	return m.Settings.Latest(), needs
}

// Erased reports whether the lines of all of a map's deletes have left the archive of this node's shards.
func (n *Node) Erased(m *host.Assignment) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !m.Settings.HasArchive() {
		return true
	}
	return !slices.ContainsFunc(m.Shards, func(s shardmap.Shard) bool {
		r, started := n.archivers[s.ID]
		return s.IsMember(m.Self) && (!started || len(unerased(m.Deleted, r.current().Erased)) > 0)
	})
}

// flush answers a gateway's request.
func (n *Node) flush(ctx context.Context, request *msg.Flush) error {
	n.mu.Lock()
	objects, m, r, err := n.objects, n.followed, n.archivers[request.Shard], n.err
	n.mu.Unlock()
	switch {
	case m == nil || m.Settings.Latest().Compare(request.Settings) < 0 || m.Deleted.Count() < request.Deletes:
		return errors.New("it has yet to get the latest map")
	case objects == nil && err != nil:
		return err
	case objects == nil:
		return ErrNone
	case request.Charter:
		return record(ctx, objects, m.Map, m.Deleted, n.Credentials)
	case r.archiver == nil:
		return errors.New("it has no replica of the shard")
	}
	end, err := n.Barrier(request.Shard)
	if err != nil {
		return err
	}
	return r.flush(ctx, end)
}

package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/residue"
)

// world is one shard's three replicas and their archive. It needs a synctest bubble.
type world struct {
	t       *testing.T
	objects objtest.Store
	layout  atomic.Pointer[shardmap.Map]
	// listed has the records of the layout's deletes, and url is the archive's for the replicas that start.
	listed atomic.Pointer[deletion.Set]
	url    string
	// recoverBefore is as in the shard's epoch.
	recoverBefore atomic.Int64
	replicas      []*testReplica
	deleted       deletion.Set
	batches       uint64
	tags          atomic.Uint32
	// outside runs work outside the bubble, since pooled compressors have channels.
	outside chan<- func()
}

// testReplica implements Host.
type testReplica struct {
	w       *world
	id      shardmap.NodeID
	store   *store.Store
	dir     string
	trouble atomic.Pointer[func(verb, name string) objtest.Outcome]
	running
	cache           *cold.Cache
	recoveredBefore atomic.Int64
}

func newWorld(t *testing.T, outside chan<- func(), change ...settings.Entry) *world {
	w := &world{t: t, outside: outside, objects: objtest.Store{Objects: new(objtest.Objects)}}
	layout := &shardmap.Map{Cluster: "ours", ClusterVersion: shardmap.SupportedClusterVersion, Shards: []shardmap.Shard{shardmap.NewShard(0, []shardmap.NodeID{1, 2, 3})}}
	layout.Settings = layout.Settings.With(1, change...)
	w.layout.Store(layout)
	w.listed.Store(new(deletion.Set))
	w.must(claim(t.Context(), w.objects, "ours", true))
	for _, id := range layout.Shards[0].Members {
		layout.Nodes = append(layout.Nodes, shardmap.Node{ID: id, Name: fmt.Sprint("n", id)})
		w.replicas = append(w.replicas, &testReplica{w: w, id: id, dir: t.TempDir(), store: w.newStore()})
	}
	for _, r := range w.replicas {
		r.start()
	}
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) newStore() *store.Store {
	return w.openStore(vfs.NewMem())
}

func (w *world) openStore(disk vfs.FS) (s *store.Store) {
	var err error
	w.outside <- func() {
		s, err = store.NewShared(store.SharedConfig{FS: disk, Manual: true, SealLines: 40}).Open("shard", func() {})
	}
	w.outside <- func() {}
	w.must(err)
	s.Delete(w.deleted)
	return s
}

func (r *testReplica) Assignment() *host.Assignment {
	return &host.Assignment{Map: r.w.layout.Load(), Self: r.id, Deleted: *r.w.listed.Load()}
}

func (r *testReplica) InBackground(_ context.Context, work func(query.Pause) error) (err error) {
	r.w.outside <- func() { err = work(func() error { return nil }) }
	r.w.outside <- func() {} // It is taken once the work has ended.
	return err
}

// start kills any earlier run. Its request that is under way may still arrive.
func (r *testReplica) start() {
	if r.stop != nil {
		r.stop()
	}
	objects := objtest.Store{Objects: r.w.objects.Objects, Before: func(verb, name string) objtest.Outcome {
		if trouble := r.trouble.Load(); trouble != nil {
			return (*trouble)(verb, name)
		}
		return objtest.Works
	}}
	ctx, stop := context.WithCancel(r.w.t.Context())
	r.running = running{newArchiver(r, objects, 0, r.store, filepath.Join(r.dir, "progress")), stop}
	r.logger, r.proven = slog.New(slog.DiscardHandler), func() bool { return true }
	r.replica, r.cache = r, cold.NewCache(r.dir, 40<<10, segment.NewDenseCache(16<<20))
	r.url = r.w.url
	_, r.revision = r.w.layout.Load().Settings.Archive()
	own := r.store
	r.barrier = func(line.ShardID) (line.Pos, error) { return own.End(), nil } // That is right only if every batch is saved to every replica.
	r.openReader(ctx, r.cache)
	go r.run(ctx)
}

func (r *testReplica) Recovery() (due replica.Recovery) {
	if before := r.w.recoverBefore.Load(); r.recoveredBefore.Load() < before {
		due.Before = before
	}
	return due
}

func (r *testReplica) Recovered(done replica.Recovery) { r.recoveredBefore.Store(done.Before) }

func (r *testReplica) Write(w *msg.Write, reply func(msg.Message)) {
	r.w.save(&w.Batch, r)
	reply(new(msg.Confirm))
}

func (w *world) newBatch(message string, dataset line.Dataset) *line.Batch {
	w.batches++
	at := time.Now().UnixNano() - int64(w.batches%7)*int64(time.Hour)
	b := &line.Batch{BatchRef: line.BatchRef{MinTime: at}, MaxTime: at, Lines: 2, Arrival: time.Now().UnixNano(), Dataset: dataset}
	binary.BigEndian.PutUint64(b.ID[:], w.batches)
	return withMessage(b, message)
}

func withMessage(b *line.Batch, message string) *line.Batch {
	b = new(*b)
	b.Payload = segment.EncodeBatch([]line.Record{{Time: b.MinTime, Message: message}, {Time: b.MinTime, Message: "ordinary", Fields: []line.Field{{Name: "k", Value: "v"}}}})
	return b
}

// save tags each copy, as a replica does. That is how an archiver tells its log from an earlier one.
func (w *world) save(b *line.Batch, to ...*testReplica) {
	for _, r := range to {
		own := *b
		own.Tag = w.tags.Add(1)
		_, _, err := r.store.Append(&own)
		w.must(err)
		w.settle(r)
	}
}

// settle does a store's background work.
func (w *world) settle(r *testReplica) {
	_, err := r.store.Sync()
	for worked := true; worked && err == nil; {
		worked, err = r.store.Step()
	}
	w.must(err)
}

// newDelete returns the deletes, with one more that takes a word.
func (w *world) newDelete(word string) deletion.Set {
	scope := deletion.Scope{Before: time.Now().UnixNano() + 1, From: line.MinKey.Time, To: line.MaxKey.Time}
	record, err := deletion.New(deletion.Rule{Scope: scope, Filter: deletion.Filter{Query: syntax.MustParse(word)}}, nil, nil)
	w.must(err)
	record, err = record.Unlock(nil)
	w.must(err)
	w.deleted = append(w.deleted[:len(w.deleted):len(w.deleted)], record)
	return w.deleted
}

func (w *world) catalog() *catalog.Log {
	log := catalog.NewLog(w.objects, 0, 1)
	w.must(log.Follow(w.t.Context()))
	return log
}

// archived returns the batches that a new cluster would find, and fails the test if one is there twice. No replica may be running meanwhile.
func (w *world) archived() map[line.BatchRef]*line.Batch {
	w.t.Helper()
	log, found := w.catalog(), map[line.BatchRef]*line.Batch{}
	for _, s := range log.Segments {
		source, err := log.Load(w.t.Context(), s)
		w.must(err)
		entries, err := s.Entries(source)
		w.must(err)
		for _, e := range entries {
			batches, err := source.Batches([]line.Pos{e.Pos})
			w.must(err)
			if found[e.BatchRef] != nil {
				w.t.Fatalf("batch %x is archived twice", e.ID)
			}
			found[e.BatchRef] = batches[0]
		}
	}
	return found
}

// segmentsWith counts the objects that hold a text, whether or not the catalog lists them.
func (w *world) segmentsWith(text string) (count int) {
	for name, data := range w.objects.All() {
		if strings.Contains(name, "/segments/") && len(data) > 0 {
			batches, err := residue.Batches("000001.seg", data)
			w.must(err)
			if residue.Holds(batches, text) {
				count++
			}
		}
	}
	return count
}

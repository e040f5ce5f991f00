package explore_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"iter"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

var shardDir = flag.String("shard-dir", "", "keep the shard's stores and plain counts here, and reuse them; by default they are temporary")

var shardCache = flag.Int("shard-cache", 256, "the MiB of cache. A node of 4 GB has 256, and a shard gets about half of that while a zone is down")

var shardRepeats = flag.Int64("shard-repeats", 96, "the MiB for what repeated queries have found, as on a node of 4 GB")

var shardReceipts = flag.Bool("shard-receipts", false, "store a receipt before each batch, as for requests with keys")

// The shard holds shardHistory of the workload, up to shardEnd.
const shardHistory = 35 * time.Minute

var shardEnd = time.Date(2027, 1, 6, 12, 0, 7, 0, time.UTC)

// benchShard is a node with one replica on the real disk, and a gateway's connection to it.
type benchShard struct {
	dir     string
	lines   *gen.Generator
	store   *store.Store
	server  *serve.Server
	conn    wire.FakeConn
	replies chan msg.Reply
	// beside is the node's other replica, or nil.
	beside *store.Store
	// encoded has the last reply as it would be sent, and sentBytes is the size of them all.
	encoded   []byte
	sentBytes int
	lastID    uint64
	// digest sums up the counts that have been answered.
	digest  uint64
	standIn standIn
	// knownNames has the digests of the lists of names that the gateway has.
	knownNames []uint64
	// dictionaries has, by field, those that the node has been taught.
	dictionaries map[string]msg.Dictionary
}

func openShard(b *testing.B, shape gen.Shape) *benchShard {
	lines, name := spreadLines(b, shape)
	if *shardReceipts {
		name += "-receipts"
	}
	s := &benchShard{dir: filepath.Join(cmp.Or(*shardDir, b.TempDir()), name), lines: lines, replies: make(chan msg.Reply, 1)}
	shared := store.NewShared(store.SharedConfig{Manual: true, CacheBytes: *shardCache << 20})
	var err error
	s.store, err = shared.Open(s.storeDir(b), nil)
	must(b, err)
	if s.store.End() == 0 {
		s.fill(b)
	}
	server := serve.New(serve.Config{Replicas: s, Jobs: explore.Job, RepeatBytes: *shardRepeats << 20})
	s.server, s.conn = server, wire.AcceptFake(server, s.receive)
	b.Cleanup(func() {
		server.Close()
		must(b, s.store.Close())
		shared.Close()
	})
	s.openBeside(b, shared)
	return s
}

// fill appends the history.
func (s *benchShard) fill(b *testing.B) {
	for batch := range s.batches(shardEnd.Add(-shardHistory), shardEnd) {
		s.append(b, batch)
	}
	_, err := s.store.Sync()
	must(b, err)
}

// batches yields the workload's batches of some time, without IDs.
func (s *benchShard) batches(from, to time.Time) iter.Seq[line.Batch] {
	byTime := func(a, b line.Record) int { return cmp.Compare(a.Time, b.Time) }
	return func(yield func(line.Batch) bool) {
		for generated := range s.generated(from, to) {
			records := generated.Records
			batch := line.Batch{Lines: uint32(len(records)), Arrival: shardEnd.UnixNano(), Payload: segment.EncodeBatch(records)}
			batch.MinTime, batch.MaxTime = slices.MinFunc(records, byTime).Time, slices.MaxFunc(records, byTime).Time
			if *shardReceipts && !yield(receiptOf(&batch)) || !yield(batch) {
				return
			}
		}
	}
}

// receiptOf returns a batch of the shape and size of a receipt.
func receiptOf(b *line.Batch) line.Batch {
	digest := sha256.Sum256(b.Payload)
	plan := "\x0a\x0c\x08\x01\x10\x80\xa0\xe7\xf1\xc9\x93\xd1\xf7\x31\x10\xac\x02\x1a\x20" + string(digest[:])
	record := line.Record{Time: b.MinTime, Fields: []line.Field{{Name: deletion.TombstoneField, Value: plan}}}
	receipt := line.Batch{Dataset: line.Receipts, Lines: 1, Arrival: b.Arrival, Payload: segment.EncodeBatch([]line.Record{record})}
	receipt.MinTime, receipt.MaxTime = b.MinTime, b.MinTime
	return receipt
}

// append appends a batch, and seals and merges if a node then would.
func (s *benchShard) append(b *testing.B, batch line.Batch) {
	binary.BigEndian.PutUint64(batch.ID[:], uint64(s.store.End()+1)*0x9e3779b97f4a7c15)
	s.standIn.divert(&batch, s.store.End())
	_, _, err := s.store.Append(&batch)
	for worked := true; worked && err == nil; {
		worked, err = s.store.Step()
	}
	must(b, err)
}

func (s *benchShard) Read(_ line.ShardID, _ []*msg.Ask, _ time.Duration, _ func(*store.Store), done func(*store.Store, replica.Verdict)) {
	verdict := replica.Verdict{}
	verdict.Fence.Shards = *fleetShards
	done(s.store, verdict)
}

// receive copies a reply, whose memory is the node's, as the wire does.
func (s *benchShard) receive(_ uint64, m msg.Message) {
	switch m := m.(type) {
	case *msg.SeveralReplies:
		s.encoded = pb.Append(s.encoded[:0], m)
		s.sentBytes += len(s.encoded)
		s.replies <- nil
	case *msg.ReadRefused:
		s.replies <- m
	}
}

// round asks the parts of one search together. The replies are valid until the next round.
func (s *benchShard) round(b *testing.B, id uint64, parts ...msg.Request) []msg.Reply {
	s.conn.Deliver(id, &msg.Several{Ask: msg.Ask{Budget: time.Minute, Datasets: line.DefaultDataset}, Parts: parts})
	if refusal := <-s.replies; refusal != nil {
		b.Fatal(refusal)
	}
	var replies msg.SeveralReplies
	must(b, pb.Decode(s.encoded, &replies))
	return replies.Parts
}

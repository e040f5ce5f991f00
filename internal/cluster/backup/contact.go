package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// A batch can be saved long after it arrived. Its first attempt reaches one replica, which is cut off, and a retry
// succeeds when the cut ends. No backup that was taken in between has it, so the next must, though its --since is later:
//
//	arrives on A alone     --since     a backup from B     saved     this backup
//	        |----------- B and C do not hear A ------------|
//
// So each replica keeps the times for which it was apart from a fellow, and a backup whose --since falls into
// such a time reads from the start of it. Any two replicas can tell: had both had the batch, so would every backup.
//
// A batch can also reach all its replicas late, from a gateway that was frozen or a network that held it. A replica
// adds the time since its arrival to the same list, on disk, before it takes such a batch.

const (
	contactsFile = "contacts"
	// A fellow counts as apart after minApart. That leaves most of the overlap that backups must have for a batch to reach it.
	minApart = 30 * time.Second
	// A batch is late if it reaches a replica over lateAfter since its arrival. writeLag is more than any other takes.
	lateAfter = time.Minute
	writeLag  = 2 * lateAfter
	maxApart  = 32
)

// Contacts is what a node knows of when its replicas were in touch with their fellows. All times are by its own clock.
type Contacts struct {
	path   string
	saving sync.Mutex // keeps an earlier state from replacing a later one
	mu     sync.Mutex
	shards map[line.ShardID]*contact
}

type contact struct {
	// Heard is when the replica was last caught up with each node that has been a fellow.
	Heard map[shardmap.NodeID]int64 `json:"heard"`
	// Apart are the past times from which batches may have come late.
	Apart []shardmap.Span `json:"apart"`
	// fellows are the other members, as last observed.
	fellows []shardmap.NodeID
}

// LoadContacts reads a node's file. One that is old, damaged or missing only makes a backup read more.
func LoadContacts(dir string) *Contacts {
	c := &Contacts{path: filepath.Join(dir, contactsFile)}
	data, _ := vfs.ReadFile(vfs.OS, c.path)
	if len(data) < crc32.Size || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) || json.Unmarshal(data[crc32.Size:], &c.shards) != nil {
		c.shards = map[line.ShardID]*contact{}
	}
	return c
}

// Save writes the file, without the shards that the node no longer has.
func (c *Contacts) Save(has func(line.ShardID) bool) error {
	c.saving.Lock()
	defer c.saving.Unlock()
	c.mu.Lock()
	maps.DeleteFunc(c.shards, func(shard line.ShardID, _ *contact) bool { return !has(shard) })
	body, err := json.Marshal(c.shards)
	c.mu.Unlock()
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS, c.path, append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
}

func (c *Contacts) of(shard line.ShardID) *contact {
	if c.shards[shard] == nil {
		c.shards[shard] = &contact{Heard: map[shardmap.NodeID]int64{}}
	}
	return c.shards[shard]
}

// Observe takes the report of the node's replica of s. Call it about once a second.
func (c *Contacts) Observe(m *shardmap.Map, s shardmap.Shard, self shardmap.NodeID, report shardmap.Report, now int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	state := c.of(s.ID)
	state.fellows = slices.DeleteFunc(slices.Clone(s.Members), func(n shardmap.NodeID) bool { return n == self })
	for _, fellow := range state.fellows {
		if state.Heard[fellow] == 0 && time.Duration(now-m.Created).Abs() < minApart {
			state.Heard[fellow] = now // a new cluster has no past
		}
	}
	if !s.IsMember(self) || report.Epoch != s.Epoch || !report.Proven || !report.Synced {
		return
	}
	for slot, fellow := range s.Members {
		if fellow != self && report.Unanswered>>slot&1 == 0 {
			state.Apart = state.withSilenceOf(fellow, now)
			state.Heard[fellow] = now
		}
	}
}

// Receive must be called before a replica takes a batch. It reports whether Save must be too, which is rare.
func (c *Contacts) Receive(shard line.ShardID, arrival, now int64) (changed bool) {
	if now-arrival <= int64(lateAfter) {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	state := c.of(shard)
	// The slack at both ends lets one entry serve for a run of late batches.
	if slices.ContainsFunc(state.Apart, func(s shardmap.Span) bool { return s.Has(arrival) && s.Has(now-int64(minApart)) }) {
		return false
	}
	state.Apart = shardmap.AddSpan(slices.Clone(state.Apart), shardmap.Span{First: max(0, arrival-int64(lateAfter)), Last: now}, maxApart)
	return true
}

// withSilenceOf returns Apart, with the time since the fellow was last heard if that is long.
func (c *contact) withSilenceOf(fellow shardmap.NodeID, now int64) []shardmap.Span {
	last := c.Heard[fellow]
	if now-last < int64(minApart) {
		return c.Apart
	}
	return shardmap.AddSpan(slices.Clone(c.Apart), shardmap.Span{First: max(0, last-int64(writeLag)), Last: now}, maxApart)
}

// further returns how much further back a backup must read, if its --since is so long ago.
func (c *Contacts) further(shard line.ShardID, ago time.Duration, now int64) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	state, since := *c.of(shard), now-int64(ago)
	for _, fellow := range state.fellows {
		state.Apart = state.withSilenceOf(fellow, now)
	}
	at := slices.IndexFunc(state.Apart, func(s shardmap.Span) bool { return s.Has(since) })
	switch {
	case len(state.fellows) == 0 || at >= 0 && state.Apart[at].First == 0:
		return math.MaxInt64
	case at < 0:
		return 0
	}
	return time.Duration(since - state.Apart[at].First)
}

// reachBack returns the arrival from which a shard must be read, so that no batch falls between this backup and the one before.
func (g Gateway) reachBack(ctx context.Context, pool *wire.Pool, m *shardmap.Map, shard line.ShardID, since int64) (int64, error) {
	now, err := g.now(ctx)
	if err != nil {
		return 0, err
	}
	request := &msg.Export{Shard: shard, SinceAgo: max(1, time.Duration(now-since))}
	replies, err := firstToAnswer(ctx, 2, m.Shards[shard].Members, func(ctx context.Context, member shardmap.NodeID) (*msg.Exported, error) {
		reply, _, err := askMembers(ctx, pool, m, []shardmap.NodeID{member}, request)
		return reply, err
	})
	if err != nil {
		return 0, err
	}
	furthest := slices.MaxFunc(replies, func(a, b *msg.Exported) int { return cmp.Compare(a.Further, b.Further) })
	return since - min(since, int64(furthest.Further)), nil
}

// firstToAnswer asks all of a shard's members at once, and returns so many replies. It never waits for one that is silent.
func firstToAnswer(ctx context.Context, wanted int, members []shardmap.NodeID, ask func(context.Context, shardmap.NodeID) (*msg.Exported, error)) (replies []*msg.Exported, err error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		reply *msg.Exported
		err   error
	}
	answers := make(chan answer, len(members))
	for _, member := range members {
		asking.Go(func() {
			reply, err := ask(ctx, member)
			answers <- answer{reply, err}
		})
	}
	failure := errors.New("its replicas are changing")
	for range members {
		a := <-answers
		if a.err != nil {
			failure = a.err
			continue
		}
		replies = append(replies, a.reply)
		if len(replies) == wanted {
			return replies, nil
		}
	}
	return nil, failure
}

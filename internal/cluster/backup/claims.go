package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Two backups may send one batch to different shards. If they were restored at once, neither would find the other's
// copy, and counts would have both. So a gateway claims a page's batches from the controller before it looks for them,
// and until it has saved them. A backup never waits for itself, so a restore that is run again goes on at once.
//
// A claim ends with its controller, or runs out while its gateway stands still. So the gateway has it confirmed as it goes,
// and begins the page again if it has gone. For the writes that are on their way by then, see intents.go.

// confirmEvery is how long a gateway goes on writing by the controller's last word.
const confirmEvery = 500 * time.Millisecond

const releaseTimeout = 2 * time.Second

// claim is the Request of msg.ClaimOperation.
type claim struct {
	backup string
	// batches are the IDs, one after another.
	batches []byte
	release bool
	// page is a random name for the claim.
	page uint64
	// confirm refuses the claim, unless this controller has had it all along.
	confirm bool
}

func (c *claim) Walk(codec *pb.Codec) {
	pb.String(codec, 1, &c.backup)
	pb.Bytes(codec, 2, &c.batches)
	pb.Bool(codec, 3, &c.release)
	pb.Uint(codec, 4, &c.page)
	pb.Bool(codec, 5, &c.confirm)
}

// Claims is the controller's side. The zero value is ready, and is safe for concurrent use.
type Claims struct {
	mu      sync.Mutex
	holders map[line.BatchID]holder
	// pages has the end of each claim.
	pages map[uint64]time.Time
}

type holder struct {
	backup string
	until  time.Time
}

// Answer serves msg.ClaimOperation. A claim that is not released lasts as long as its gateway may be writing.
// The body of a grant is its time.
func (c *Claims) Answer(request []byte, now time.Time) *msg.AdminReply {
	const idBytes = len(line.BatchID{})
	var asked claim
	if pb.Decode(request, &asked) != nil || len(asked.batches)%idBytes != 0 {
		return &msg.AdminReply{Status: http.StatusBadRequest}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.holders, func(_ line.BatchID, h holder) bool { return now.After(h.until) })
	maps.DeleteFunc(c.pages, func(page uint64, until time.Time) bool {
		return now.After(until) || asked.release && page == asked.page
	})
	if _, known := c.pages[asked.page]; asked.confirm && !known && !asked.release {
		return &msg.AdminReply{Status: http.StatusTooManyRequests}
	}
	wanted := map[line.BatchID]holder{}
	for chunk := range slices.Chunk(asked.batches, idBytes) {
		id := line.BatchID(chunk)
		switch h, held := c.holders[id]; {
		case held && h.backup != asked.backup && !asked.release:
			return &msg.AdminReply{Status: http.StatusTooManyRequests}
		case !asked.release:
			wanted[id] = holder{asked.backup, now.Add(requestTimeout)}
		case h.backup == asked.backup:
			delete(c.holders, id)
		}
	}
	if c.holders == nil {
		c.holders, c.pages = map[line.BatchID]holder{}, map[uint64]time.Time{}
	}
	if !asked.release {
		c.pages[asked.page] = now.Add(requestTimeout)
	}
	maps.Copy(c.holders, wanted)
	return &msg.AdminReply{Status: http.StatusOK, Body: strconv.AppendInt(nil, now.UnixNano(), 10)}
}

// lease is a gateway's side of one claim. A nil lease always holds. It is safe for concurrent use.
type lease struct {
	control deletes.Control
	// granted is by the controller's clock, or by the gateway's if an earlier release does not say.
	granted int64
	intents map[line.ShardID]*msg.Export

	mu        sync.Mutex
	request   claim
	confirmed time.Time
	lost      error
}

// claimant names the restores that choose the same shards for a backup's batches.
func (o Origin) claimant(m *shardmap.Map) string {
	name := fmt.Sprint(o.Cluster, " ", o.Started.UnixNano())
	if o.Cluster == m.Cluster && o.Shards < m.Written() {
		name += " in place" // An earlier release moves unkeyed batches to the new shards.
	}
	return name
}

// claim returns errBusy if another backup is writing one of the batches. Otherwise the caller must release the lease.
func (g Gateway) claim(ctx context.Context, m *shardmap.Map, from Origin, writes []*msg.Write) (*lease, error) {
	l := &lease{control: g.Deletes.Control, request: claim{backup: from.claimant(m), page: rand.Uint64() | 1}}
	for _, write := range writes {
		l.request.batches = append(l.request.batches, write.Batch.ID[:]...)
	}
	l.granted = time.Now().UnixNano()
	if err := l.ask(ctx); err != nil {
		return nil, err
	}
	l.request.confirm = true
	return l, nil
}

// ask returns nil from the controller of an earlier release, which refuses the operation. So the write goes ahead.
func (l *lease) ask(ctx context.Context) error {
	reply, err := l.control.AskController(ctx, &msg.Admin{Operation: msg.ClaimOperation, Request: pb.Append(nil, &l.request)})
	switch {
	case err != nil || reply.Status == http.StatusServiceUnavailable:
		return errors.New("control does not answer")
	case reply.Status == http.StatusTooManyRequests:
		return errBusy
	}
	if at, err := strconv.ParseInt(string(reply.Body), 10, 64); err == nil && !l.request.confirm {
		l.granted = at
	}
	return nil
}

// confirm returns nil if the claim has lasted until now.
func (l *lease) confirm(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.confirmed = time.Now()
	return l.ask(ctx)
}

// holds reports whether a write may be sent now. Once it has said no, it always does.
func (l *lease) holds(ctx context.Context) bool {
	if l == nil {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lost != nil || time.Since(l.confirmed) < confirmEvery {
		return l.lost == nil
	}
	l.confirmed = time.Now()
	l.lost = l.ask(ctx)
	// The answer may have lain unread through a pause. If the next is late too, control is merely slow.
	if l.lost == nil && time.Since(l.confirmed) >= confirmEvery {
		l.lost = l.ask(ctx)
		l.confirmed = time.Now()
	}
	return l.lost == nil
}

// loss returns why holds has said no, or nil. It is errBusy if the claim has gone.
func (l *lease) loss() error {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost
}

func (l *lease) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.request.release = true
	_ = l.ask(ctx) // The claim runs out by itself.
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Two backups may send one batch to different shards. If they were restored at once, neither would find the other's
// copy, and counts would have both. So a gateway claims a page's batches from the controller before it looks for them,
// and until it has saved them. A backup never waits for itself, so a restore that is run again goes on at once.

// claim is the Request of msg.ClaimOperation.
type claim struct {
	backup string
	// batches are the IDs, one after another.
	batches []byte
	release bool
}

func (c *claim) Walk(codec *pb.Codec) {
	pb.String(codec, 1, &c.backup)
	pb.Bytes(codec, 2, &c.batches)
	pb.Bool(codec, 3, &c.release)
}

// Claims is the controller's side. The zero value is ready, and is safe for concurrent use.
type Claims struct {
	mu      sync.Mutex
	holders map[line.BatchID]holder
}

type holder struct {
	backup string
	until  time.Time
}

// Answer serves msg.ClaimOperation. A claim that is not released lasts as long as its gateway may be writing.
func (c *Claims) Answer(request []byte, now time.Time) *msg.AdminReply {
	const idBytes = len(line.BatchID{})
	var asked claim
	if pb.Decode(request, &asked) != nil || len(asked.batches)%idBytes != 0 {
		return &msg.AdminReply{Status: http.StatusBadRequest}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.holders, func(_ line.BatchID, h holder) bool { return now.After(h.until) })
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
		c.holders = map[line.BatchID]holder{}
	}
	maps.Copy(c.holders, wanted)
	return &msg.AdminReply{Status: http.StatusOK}
}

// claim returns errBusy if another backup is writing one of the batches. Otherwise the caller must call release.
// The controller of an earlier release refuses the operation, and the write goes ahead.
func (g Gateway) claim(ctx context.Context, from Origin, writes []*msg.Write) (release func(), err error) {
	const releaseTimeout = 2 * time.Second
	request := claim{backup: fmt.Sprint(from.Cluster, " ", from.Started.UnixNano())}
	for _, write := range writes {
		request.batches = append(request.batches, write.Batch.ID[:]...)
	}
	ask := func(ctx context.Context) (*msg.AdminReply, error) {
		return g.Deletes.Control.AskController(ctx, &msg.Admin{Operation: msg.ClaimOperation, Request: pb.Append(nil, &request)})
	}
	reply, err := ask(ctx)
	switch {
	case err != nil || reply.Status == http.StatusServiceUnavailable:
		return nil, errors.New("control does not answer")
	case reply.Status == http.StatusTooManyRequests:
		return nil, errBusy
	}
	return func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
		defer cancel()
		request.release = true
		_, _ = ask(ctx) // The claim runs out by itself.
	}, nil
}

package backup

import (
	"context"
	"errors"
	"log"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
)

const (
	// patience is how long one step may keep failing: longer than any repair
	// that needs no copying.
	patience = time.Minute
	// quietNotice is how long a call may go unanswered before the user is told.
	// A silent shard's first failure takes nodeTimeout for each replica.
	quietNotice = 3 * time.Second
	// failureNotice is how long calls may fail before the user is told. Every restore
	// begins with a moment in which its shards are forming.
	failureNotice = 2 * time.Second
)

// shardCaller makes the calls about one shard, and says when it waits for it.
type shardCaller struct {
	client    *client.Client
	shard     line.ShardID
	notices   *log.Logger
	toldQuiet sync.Once
}

func newShardCaller(c *client.Client, shard line.ShardID, notices *log.Logger) *shardCaller {
	return &shardCaller{client: c, shard: shard, notices: notices}
}

func (c *shardCaller) call(ctx context.Context, endpoint string, in, out any) error {
	quiet := time.AfterFunc(quietNotice, func() {
		c.toldQuiet.Do(func() { c.notices.Printf("waiting for shard %d, which has not answered for %v", c.shard, quietNotice) })
	})
	defer quiet.Stop()
	return c.client.Call(ctx, http.MethodPost, Prefix+endpoint, in, out)
}

// retry repeats do while it fails in a way that may pass.
func (c *shardCaller) retry(ctx context.Context, do func() error) error {
	var firstFailure time.Time
	told := false
	for {
		err := do()
		_, hopeless := errors.AsType[invalid](err)
		if refusal, ok := errors.AsType[*client.Error](err); err == nil || hopeless || ctx.Err() != nil || ok && !refusal.Temporary() {
			return err
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		failing := time.Since(firstFailure)
		if failing > patience {
			return err
		}
		if failing >= failureNotice && !told {
			told = true
			c.notices.Printf("waiting up to %v for shard %d: %s", patience, c.shard, strings.ReplaceAll(err.Error(), "\n", "; "))
		}
		if !sleep.For(ctx, 250*time.Millisecond) {
			return err
		}
	}
}

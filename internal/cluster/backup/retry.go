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
	// maxRenewals is how often a step may be given its patience anew, for having made headway between two failures.
	// It ends a step that always fails at the same place.
	maxRenewals = 10
	retryPause  = 250 * time.Millisecond
)

// shardCaller makes the calls about one shard, and says when it waits for it.
type shardCaller struct {
	client    *client.Client
	shard     line.ShardID
	notices   *log.Logger
	toldQuiet sync.Once
	answered  int // calls that have succeeded
}

func newShardCaller(c *client.Client, shard line.ShardID, notices *log.Logger) *shardCaller {
	return &shardCaller{client: c, shard: shard, notices: notices}
}

// call waits for as long as other backups keep the cluster busy.
func (c *shardCaller) call(ctx context.Context, endpoint string, in, out any) error {
	quiet := time.AfterFunc(quietNotice, func() {
		c.toldQuiet.Do(func() { c.notices.Printf("waiting for shard %d, which has not answered for %v", c.shard, quietNotice) })
	})
	defer quiet.Stop()
	for {
		err := c.client.Call(ctx, http.MethodPost, Prefix+endpoint, in, out)
		if err == nil {
			c.answered++
		}
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.StatusCode != http.StatusTooManyRequests || !sleep.For(ctx, retryPause) {
			return err
		}
	}
}

// retry repeats do while it fails in a way that may pass.
func (c *shardCaller) retry(ctx context.Context, do func() error) error {
	var firstFailure time.Time
	told, renewals := false, 0
	for {
		answered := c.answered
		err := do()
		_, hopeless := errors.AsType[invalid](err)
		if refusal, ok := errors.AsType[*client.Error](err); err == nil || hopeless || ctx.Err() != nil || ok && !refusal.Temporary() {
			return err
		}
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		} else if c.answered > answered && renewals < maxRenewals {
			firstFailure = time.Now()
			renewals++
		}
		failing := time.Since(firstFailure)
		if failing > patience {
			return err
		}
		if failing >= failureNotice && !told {
			told = true
			c.notices.Printf("waiting up to %v for shard %d: %s", patience, c.shard, strings.ReplaceAll(err.Error(), "\n", "; "))
		}
		if !sleep.For(ctx, retryPause) {
			return err
		}
	}
}

package ship

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/sleep"
)

const (
	// senders is how many requests may be on their way at once.
	senders = 4
	// attemptTimeout is well beyond the time for which a busy gateway holds a request.
	attemptTimeout = time.Minute
	maxBackoff     = 5 * time.Second
	// complainEvery repeats the reason for an outage that goes on.
	complainEvery = time.Minute
)

// link is the way to the cluster, with the patience to wait out any outage.
type link struct {
	client     *client.Client
	notice     func(format string, args ...any)
	complained atomic.Int64 // when an outage was last reported, or 0
	saved      atomic.Int64 // lines
}

// persist calls attempt until it succeeds, ctx ends, or a gateway refuses for good.
func (l *link) persist(ctx context.Context, attempt func(context.Context) error) error {
	for backoff := 100 * time.Millisecond; ; backoff = min(2*backoff, maxBackoff) {
		limited, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(limited)
		cancel()
		if err == nil {
			if l.complained.Swap(0) != 0 {
				l.notice("the cluster is answering again")
			}
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		delay := backoff
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			if !refusal.Temporary() {
				return fmt.Errorf("the gateway refused (%d %s): %w", refusal.StatusCode, http.StatusText(refusal.StatusCode), err)
			}
			delay = max(delay, min(refusal.RetryAfter, maxBackoff))
		}
		now, last := time.Now().UnixNano(), l.complained.Load()
		if time.Duration(now-last) > complainEvery && l.complained.CompareAndSwap(last, now) {
			l.notice("waiting for the cluster, and dropping nothing: %v", err)
		}
		// The jitter spreads out a fleet that lost the same gateway.
		if !sleep.For(ctx, delay+rand.N(delay/2)) {
			return context.Cause(ctx)
		}
	}
}

func (l *link) clusterID(ctx context.Context) (string, error) {
	var info api.IngestInfo
	err := l.persist(ctx, func(ctx context.Context) error {
		return l.client.Call(ctx, http.MethodGet, "/api/v1/ingest", nil, &info)
	})
	return info.Cluster, err
}

// send empties the outbox until ctx ends.
func (l *link) send(ctx context.Context, o *outbox, stream string) error {
	for {
		number, ok := o.take(ctx)
		if !ok {
			return nil
		}
		body, lines, err := o.read(number)
		if err != nil {
			return err
		}
		request := client.IngestRequest{
			Body: body, Encoding: "snappy", Stream: stream, Sequence: number,
			Key: stream + "-" + strconv.FormatUint(number, 10),
		}
		err = l.persist(ctx, func(ctx context.Context) error {
			_, err := l.client.Ingest(ctx, request)
			return err
		})
		if err != nil {
			return err
		}
		l.saved.Add(int64(lines))
		if err := o.remove(number, body); err != nil {
			return err
		}
	}
}

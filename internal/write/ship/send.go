package ship

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/base/sleep"
)

var retryDelays = backoff.Policy{Min: 100 * time.Millisecond, Max: 5 * time.Second}

var (
	errMisdirected = errors.New("this run cannot send them there")
	errSetAside    = errors.New("the request waits for a quota")
	errWithheld    = errors.New("lines for another dataset still wait, as reported above")
)

const (
	// senders is how many requests may be on their way at once.
	senders = 4
	// attemptTimeout is well beyond the time for which a busy gateway holds a request.
	attemptTimeout = time.Minute
	// complainEvery repeats the reason for an outage that goes on.
	complainEvery = time.Minute
)

// link is the way to the cluster, with the patience to wait out any outage.
type link struct {
	client atomic.Pointer[client.Client]
	// reconnect, if set, makes a client with the token that its file holds now.
	reconnect func() (*client.Client, error)
	follow    bool
	to        destination // the run's own
	redirect  string      // as in Config
	withheld  atomic.Bool // a request is left for a run that can reach its destination
	answered  atomic.Bool // a request has succeeded
	// refusedBytes is the size of the last request that was too large, or 0.
	refusedBytes atomic.Int64
	stuck        atomic.Bool // a request is left for a later run
	notice       func(format string, args ...any)
	complained   atomic.Int64 // when an outage was last reported, or 0
	told         sync.Map     // the notices that are given only once, and when each quota was last told of
	// saved counts the lines that have been acknowledged.
	saved atomic.Int64
}

// persist calls attempt until it succeeds, ctx ends, or a gateway refuses for good.
func (l *link) persist(ctx context.Context, attempt func(context.Context, *client.Client) error) error {
	reread := false
	for failures := 0; ; failures++ {
		limited, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(limited, l.client.Load())
		cancel()
		if err == nil {
			l.answered.Store(true)
			if l.complained.Swap(0) != 0 {
				l.notice("the cluster is answering again")
			}
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		// Once lines have been saved, the cluster may be in the midst of being replaced, so that is waited out.
		if errors.Is(err, errMisdirected) || errors.Is(err, errSetAside) || errors.Is(err, client.ErrSeveralClusters) && !l.answered.Load() {
			return err
		}
		delay := retryDelays.Doubled(failures)
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			denied := l.reconnect != nil && (refusal.StatusCode == http.StatusUnauthorized || refusal.StatusCode == http.StatusForbidden)
			if denied {
				l.rereadToken()
			}
			if denied && !reread {
				reread = true
				continue
			}
			// A service's token may be revoked a little before its file is replaced.
			awaitToken := denied && l.follow && l.answered.Load()
			if !refusal.Temporary() && !awaitToken {
				return fmt.Errorf("the gateway refused (%d %s): %w", refusal.StatusCode, http.StatusText(refusal.StatusCode), err)
			}
			delay = max(delay, min(refusal.RetryAfter, retryDelays.Max))
		}
		now, last := time.Now().UnixNano(), l.complained.Load()
		if overQuota(err) == nil && time.Duration(now-last) > complainEvery && l.complained.CompareAndSwap(last, now) {
			l.notice("waiting for the cluster, and dropping nothing: %v", err)
		}
		// The jitter spreads out a fleet that lost the same gateway.
		if !sleep.For(ctx, delay+rand.N(delay/2)) {
			return context.Cause(ctx)
		}
	}
}

func (l *link) noticeOnce(format string, args ...any) {
	if _, told := l.told.LoadOrStore(fmt.Sprintf(format, args...), true); !told {
		l.notice(format, args...)
	}
}

// noticeQuota tells of a dataset that is over its quota, again if that goes on.
func (l *link) noticeQuota(dataset string, refusal error) {
	l.answered.Store(true)
	type key struct{ dataset string }
	if last, told := l.told.Load(key{dataset}); !told || time.Since(last.(time.Time)) > complainEvery {
		l.told.Store(key{dataset}, time.Now())
		l.notice("some lines wait, and other datasets' go on. Nothing is dropped: %v", refusal)
	}
}

// rereadToken keeps the old token if the file cannot be read, as while it is being replaced.
func (l *link) rereadToken() {
	if fresh, err := l.reconnect(); err == nil {
		l.client.Swap(fresh).Close()
	}
}

func (l *link) clusterID(ctx context.Context) (string, error) {
	var info api.IngestInfo
	err := l.persist(ctx, func(ctx context.Context, c *client.Client) error {
		return c.Call(ctx, http.MethodGet, "/api/v1/ingest", nil, &info)
	})
	return info.Cluster, err
}

// route sends a request to its destination. It waits for the run's own, which an operator may be about to add, and for no other.
func (l *link) route(ctx context.Context, d *delivery, to destination, body []byte) error {
	if to != l.to && to.name() != l.redirect {
		err := fmt.Errorf("%w: another token chose their dataset", errMisdirected)
		if to.isKnownTo(l.to) {
			d.to = to
			err = d.send(ctx, body)
		}
		if !errors.Is(err, errMisdirected) || !to.hasInputsOf(l.to) {
			return err
		}
		l.noticeOnce("lines of the same input that were read for %q go with the rest, since %v", to.name(), err)
	}
	d.to = l.to
	return d.send(ctx, body)
}

// send delivers one request. Unless it is to await quotas, it fails with the refusal if one holds back any of its lines.
func (l *link) send(ctx context.Context, o *outbox, stream string, next waiting, awaitsQuotas bool) error {
	number := next.number
	r, err := o.read(number)
	if err != nil {
		return err
	}
	d := &delivery{link: l, outbox: o, stream: stream, number: number, key: fmt.Sprintf("%s-%d", stream, number), awaitsQuotas: awaitsQuotas}
	if len(r.nonce) > 0 {
		d.key += fmt.Sprintf("-%x", r.nonce)
	}
	switch err = l.route(ctx, d, next.to, r.body); {
	case errors.Is(err, errMisdirected):
		l.withheld.Store(true)
		l.noticeOnce("lines for %q wait in %s, since %v. Add that dataset or use their token, or send them to this command's dataset with --redirect %s",
			next.to.name(), o.dir, err, next.to.name())
	case errors.Is(err, errLineTooLarge):
		l.stuck.Store(true)
		l.notice("%v (413). It waits in %s: raise the limit, such as nginx's client_max_body_size, and start ship again", err, o.path(number))
	case err != nil:
		return err
	default:
		l.saved.Add(int64(r.lines))
		if err := o.remove(number, len(d.splits.Halved) > 0); err != nil {
			return err
		}
	}
	o.done(r)
	return nil
}

package wire

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/throttle"
)

const (
	// A pool dials again at most this often, in all, for links whose last attempt failed. So 600 nodes that
	// return together are reached over 1.5 s, and their handshakes do not fill a gateway's network at once.
	redialsPerSecond, redialBurst   = 400, 40
	warningsPerSecond, warningBurst = 1, 20
)

// PoolConfig describes the links of one lane.
type PoolConfig struct {
	Security Security
	Lane     Lane
	// Self, if set, tells the other end which node is dialling.
	Self func() Identity
	// Handler may be nil if the links are only used for Call.
	Handler Handler
	// Heartbeat paces the pings on a link that hears nothing. A healthy link's
	// Silence stays under two of these. The default is 1s.
	Heartbeat time.Duration
	// Timeout is the silence after which a link starts a new connection,
	// rather than wait out TCP's growing retry delays. The default is 5s.
	Timeout time.Duration
	// Idle, if set, reports whether nothing is awaited on a connection. Such a
	// link is not pinged until it has been silent for about IdleHeartbeat.
	Idle          func(*Conn) bool
	IdleHeartbeat time.Duration
	// Opaque leaves messages encoded: the Handler gets each as a *msg.Opaque.
	Opaque bool
	// Log, if set, hears when a link goes down, and why.
	Log *slog.Logger
}

// Pool keeps one Link to each Target.
type Pool struct {
	config PoolConfig
	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
	dial   func(ctx context.Context, network, address string) (net.Conn, error)
	// The links share these limits, since hundreds can fail and return together.
	redials, warnings *throttle.Limiter

	mu    sync.RWMutex
	links map[Target]*Link
}

// NewPool returns an empty pool, which the caller must Close.
func NewPool(config PoolConfig) *Pool {
	config.Heartbeat = cmp.Or(config.Heartbeat, time.Second)
	config.Timeout = cmp.Or(config.Timeout, 5*time.Second)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	p := &Pool{config: config, dial: (&net.Dialer{Timeout: dialTimeout}).DialContext, links: map[Target]*Link{}}
	p.redials, p.warnings = throttle.New(redialsPerSecond, redialBurst), throttle.New(warningsPerSecond, warningBurst)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Link returns the link to target. A new one starts to connect at once.
func (p *Pool) Link(target Target) *Link {
	p.mu.RLock()
	l := p.links[target]
	p.mu.RUnlock()
	if l != nil {
		return l
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l = p.links[target]
	if l == nil {
		l = newLink(p, target)
		p.links[target] = l
		if fake := p.config.Security.Fake; fake != nil {
			fake.Watch(l)
		} else if p.ctx.Err() == nil {
			p.wg.Go(l.maintain)
		}
	}
	return l
}

// Retain closes every link whose target keep rejects.
func (p *Pool) Retain(keep func(Target) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for target, l := range p.links {
		if !keep(target) {
			l.cancel()
			delete(p.links, target)
		}
	}
}

// Close ends every link, and waits for the handler's last call.
func (p *Pool) Close() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.wg.Wait()
}

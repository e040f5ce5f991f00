package wire

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"
)

// PoolConfig describes the links of one lane.
type PoolConfig struct {
	Security Security
	Lane     Lane
	// Handler may be nil if the links are only used for Call.
	Handler Handler
	// Heartbeat paces the pings on a link that hears nothing. A healthy link's
	// Silence stays under two of these. The default is 1s.
	Heartbeat time.Duration
	// Timeout is the silence after which a link starts a new connection,
	// rather than wait out TCP's growing retry delays. The default is 5s.
	Timeout time.Duration
	// Log, if set, hears when a link goes down, and why.
	Log *slog.Logger
}

// Pool keeps one Link to each address.
type Pool struct {
	config PoolConfig
	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup

	mu    sync.RWMutex
	links map[string]*Link
}

// NewPool returns an empty pool, which the caller must Close.
func NewPool(config PoolConfig) *Pool {
	config.Heartbeat = cmp.Or(config.Heartbeat, time.Second)
	config.Timeout = cmp.Or(config.Timeout, 5*time.Second)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	p := &Pool{config: config, links: map[string]*Link{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// Link returns the link to addr. A new one starts to connect at once.
func (p *Pool) Link(addr string) *Link {
	p.mu.RLock()
	l := p.links[addr]
	p.mu.RUnlock()
	if l != nil {
		return l
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if l = p.links[addr]; l == nil {
		l = newLink(p, addr)
		p.links[addr] = l
		if fake := p.config.Security.Fake; fake != nil {
			fake.Watch(l)
		} else if p.ctx.Err() == nil {
			p.wg.Go(l.maintain)
		}
	}
	return l
}

// Retain closes every link whose address keep rejects.
func (p *Pool) Retain(keep func(addr string) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, l := range p.links {
		if !keep(addr) {
			l.cancel()
			delete(p.links, addr)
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

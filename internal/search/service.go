// Package search is a gateway's side of /api/v1/search and /api/v1/count. It
// admits each request whole, against one pool of memory, and then drives a
// fan-out and a merge until the answer is done or its deadline comes.
package search

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/turn"
	"github.com/shardlight/shardlight/internal/wire"
)

// The defaults of Config.
const (
	DefaultMemoryBytes = 160 << 20
	DefaultSlowAfter   = time.Second
)

// Config describes a Service.
type Config struct {
	Maps     shardmap.Source
	Security wire.Security
	Metrics  prometheus.Registerer
	Log      *slog.Logger
	// MemoryBytes is the pool from which all searches draw their credit and buffers.
	MemoryBytes int
	// Caller names a request's client, for fair sharing.
	Caller func(context.Context) string
	// Turns paces the start of searches. It may be nil.
	Turns *turn.Queue
	// SlowAfter is the time from which a search is logged as slow.
	SlowAfter time.Duration
}

// Service answers searches and counts.
type Service struct {
	config       Config
	cluster      *fanout.Cluster
	admission    *admission
	yielding     yielding
	metrics      *metrics
	slowLog      *rate.Limiter // in an outage every search is slow
	largeTallies chan struct{} // holds one for each
}

// New connects to the nodes as the map names them. The caller must Close it.
func New(config Config) *Service {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	config.MemoryBytes = cmp.Or(config.MemoryBytes, DefaultMemoryBytes)
	config.SlowAfter = cmp.Or(config.SlowAfter, DefaultSlowAfter)
	if config.Caller == nil {
		config.Caller = func(context.Context) string { return "" }
	}
	s := &Service{
		config:       config,
		cluster:      fanout.NewCluster(config.Maps, config.Security, config.Log),
		admission:    newAdmission(config.MemoryBytes),
		slowLog:      rate.NewLimiter(2, 20),
		largeTallies: make(chan struct{}, maxLargeTallies),
	}
	s.metrics = newMetrics(config.Metrics, s)
	return s
}

// Routes adds the service's endpoints to mux.
func (s *Service) Routes(mux *http.ServeMux) {
	for _, method := range []string{"GET", "POST"} {
		mux.Handle(method+" /api/v1/search", s.Endpoint("search", search))
		mux.Handle(method+" /api/v1/count", s.Endpoint("count", count))
	}
}

// Close ends the connections to the nodes.
func (s *Service) Close() { s.cluster.Close() }

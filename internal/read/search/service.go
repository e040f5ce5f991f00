// Package search is a gateway's side of /api/v1/search, count, stats, patterns and probe. A Call reads one request's
// parameters, is admitted whole against one pool of memory, keeps the deadline, and writes the answer.
//
// Its questions reach the shards through a Group, which lets them share rounds. Package merge orders the lines
// that come back, and package sum adds up everything else. sums.go has all that package sum may ask of a Call.
package search

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/base/throttle"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/remote"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// The defaults of Config.
const (
	DefaultMemoryBytes = 320 << 20
	DefaultSlowAfter   = time.Second
)

// Config describes a Service.
type Config struct {
	Maps shardmap.Source
	// Informed, which may be nil, is as in fanout.Cluster.SetInformed.
	Informed func() bool
	// Vouch, which may be nil, returns nil once Maps and Access have every change that was confirmed before the call.
	Vouch func(context.Context) error
	// Guarded says that the settings decide who may read what. A call that is not vouched for is then busy, and otherwise partial.
	Guarded bool
	// HasStanding, which may be nil, is as in fanout.Cluster.SetStanding.
	HasStanding func() bool
	// Saved, which may be nil, is shared with the gateway's ingest.
	Saved    *replica.SavedMarks
	Security wire.Security
	Tree     fanout.Tree
	Metrics  prometheus.Registerer
	Log      *slog.Logger
	// MemoryBytes is the pool from which all searches draw their credit and buffers. If it is 0, the pool grows with the shards.
	MemoryBytes int
	// Caller names a request's client, for fair sharing.
	Caller func(context.Context) string
	// Payer, which may be nil, names the token or the engineer behind a request, or returns "" if there is none.
	Payer func(context.Context) string
	// Access returns the datasets that a request's client may read. Nil allows all.
	Access func(context.Context) settings.Access
	// Remotes, which may be nil, reaches the other clusters that the settings name.
	Remotes *remote.Set
	// Delays, which may be nil, tells how long a request lay unread, and the round trip to its client.
	Delays func(*http.Request) (unread, roundTrip time.Duration)
	// LeftToOthers, which may be nil, reports whether a read is to be refused, so that it goes to a quicker gateway.
	LeftToOthers func(*http.Request) bool
	// Pacer paces the start of searches. It may be nil.
	Pacer *gosched.Pacer
	// PlainName, for hints, returns the name under which ingest stores a sender's field, or "" if it has no role.
	PlainName func(string) string
	// NoRaces leaves the nodes' idle time unused.
	NoRaces bool
	// SlowAfter is the time from which a search is logged as slow.
	SlowAfter time.Duration
}

// Service answers searches and counts.
type Service struct {
	config    Config
	cluster   *fanout.Cluster
	admission *admission
	refusals  *rate.Limiter
	yielding  yielding
	metrics   *metrics
	// slowLog limits the log of slow searches, since in an outage every search is slow.
	slowLog *throttle.Limiter
	// parsers has a unit for each long query that is being parsed.
	parsers *semaphore.Weighted
	// keepingPages is a semaphore, with an element for each page that keeps lines during its second scan.
	keepingPages chan struct{}
	// probers is a semaphore, with an element for each answer that is probing the shards for hints.
	probers   chan struct{}
	sightings sightingsByList
	sums      *sum.Gateway
	flights   flights
}

// New connects to the nodes as the map names them. The caller must Close it.
func New(config Config) *Service {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	config.SlowAfter = cmp.Or(config.SlowAfter, DefaultSlowAfter)
	if config.Caller == nil {
		config.Caller = func(context.Context) string { return "" }
	}
	if config.Payer == nil {
		config.Payer = config.Caller
	}
	if config.Access == nil {
		config.Access = settings.FullAccess
	}
	if config.Vouch == nil {
		config.Vouch = func(context.Context) error { return nil }
	}
	if config.PlainName == nil {
		config.PlainName = func(string) string { return "" }
	}
	s := &Service{
		config:       config,
		cluster:      fanout.NewCluster(config.Maps, config.Security, config.Tree, config.Log),
		refusals:     newRefusalLimiter(),
		slowLog:      throttle.New(2, 20),
		parsers:      semaphore.NewWeighted(int64(maxParsers())),
		keepingPages: make(chan struct{}, maxKeepingPages),
		probers:      make(chan struct{}, maxProbers),
	}
	s.admission = newAdmission(config.MemoryBytes, s.cluster.Backlog, s.cluster.LightBacklog)
	s.config.MemoryBytes = cmp.Or(config.MemoryBytes, DefaultMemoryBytes)
	s.sums = s.newSums(0)
	s.cluster.SetInformed(config.Informed)
	s.cluster.SetStanding(config.HasStanding)
	s.cluster.ShowMarks(config.Saved)
	s.metrics = newMetrics(config.Metrics, s)
	return s
}

// ArrivalTime is fanout.Cluster.ArrivalTime, since the service holds the connections that read the nodes' clocks.
func (s *Service) ArrivalTime(ctx context.Context) (int64, error) { return s.cluster.ArrivalTime(ctx) }

// Close ends the connections to the nodes.
func (s *Service) Close() { s.cluster.Close() }

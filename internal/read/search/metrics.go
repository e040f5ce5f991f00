package search

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

type metrics struct {
	calls       *prometheus.CounterVec
	seconds     *prometheus.HistogramVec
	parts       [len(api.PathParts)]prometheus.Observer
	laterRounds *prometheus.HistogramVec

	requests, hedges, failovers, missing, bytes, lines prometheus.Counter
	// These are the refusals that admission does not count.
	leftToOthers, noProcessor prometheus.Counter
}

var reasonNames = [admit.Reasons]string{
	admit.LongBacklog: "backlog", admit.FullWindow: "window", admit.FullPool: "memory", admit.FullQueue: "queue", admit.FullNodes: "nodes_full",
}

func newMetrics(r prometheus.Registerer, s *Service) *metrics {
	with := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "shardlight_search_" + name, Help: help})
	}
	gauge := func(name, help string, read func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "shardlight_search_" + name, Help: help}, read)
	}
	a := s.admission
	gauge("memory_bytes", "Memory that running searches hold or have reserved as credit.", func() float64 { return float64(a.stats().MemoryBytes) })
	gauge("memory_limit_bytes", "Size of the searches' memory pool.", func() float64 { return float64(a.stats().MemoryLimit) })
	gauge("waiting", "Searches that wait for admission.", func() float64 { return float64(a.stats().Waiting) })
	gauge("broad", "Running searches that have no small limit.", func() float64 { return float64(a.stats().Bulk) })
	gauge("seats", "How many searches' shard requests may be open at once, at present.", func() float64 { return a.stats().WindowSearches })
	gauge("open_shard_requests", "Shard requests that await a reply, and count against that limit.", func() float64 { return float64(a.stats().OpenRequests) })
	gauge("backlog_seconds", "The waiting work on the shards that a cheap search is admitted by.", func() float64 { return s.cluster.Backlog(fanout.Now())[0].Seconds() })
	gauge("backlog_limit_seconds", "The backlog from which cheap searches wait.", admit.CheapBacklogLimit().Seconds)
	gauge("clock_skew_seconds", "How far this gateway's clock is ahead of the nodes'.", func() float64 { return s.cluster.Skew().Seconds() })
	refusals := func(reason string) prometheus.CounterOpts {
		return prometheus.CounterOpts{
			Name: "shardlight_search_refusals_total", Help: "Searches that were not admitted, by the limit that they met.", ConstLabels: prometheus.Labels{"reason": reason},
		}
	}
	for reason, name := range reasonNames {
		with.NewCounterFunc(refusals(name), func() float64 { return float64(a.stats().Refused[reason]) })
	}
	with.NewCounterFunc(prometheus.CounterOpts{
		Name: "shardlight_search_shared_total", Help: "Searches that were sent the answer of an equal one.",
	}, func() float64 { return float64(s.Shared()) })
	buckets := prometheus.ExponentialBuckets(0.00025, 2, 15)
	m := &metrics{
		laterRounds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "shardlight_search_later_round_seconds",
			Help:    "Time of each later round on a search's critical path, by why it was needed.",
			Buckets: buckets,
		}, []string{"reason"}),
		calls: with.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlight_searches_total",
			Help: "Searches by endpoint and status: complete, partial, busy, invalid, unavailable or abandoned.",
		}, []string{"endpoint", "status"}),
		seconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "shardlight_search_seconds",
			Help:    "Time from a search's arrival to its summary.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 16),
		}, []string{"endpoint"}),
		requests:     counter("shard_requests_total", "Requests sent to shards, hedges and failovers included."),
		hedges:       counter("hedges_total", "Requests that raced a slow one."),
		failovers:    counter("failovers_total", "Requests that replaced a failed one."),
		missing:      counter("missing_shards_total", "Shards listed as missing, over all partial answers."),
		bytes:        counter("shard_bytes_total", "Bytes of lines and counts received from shards."),
		noProcessor:  with.NewCounter(refusals("processors")),
		leftToOthers: with.NewCounter(refusals("slow_gateway")),
		lines:        counter("lines_total", "Lines delivered to clients."),
	}
	parts := with.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "shardlight_search_path_seconds",
		Help:    "Time that each search's critical path spent in each part. A search's parts add up to its time.",
		Buckets: buckets,
	}, []string{"part"})
	for i, name := range api.PathParts {
		m.parts[i] = parts.WithLabelValues(name)
	}
	for _, reason := range critpath.Reasons { // so that each is exported from the start
		m.laterRounds.WithLabelValues(string(reason))
	}
	return m
}

// observePath counts every part of a path, even one that took no time, so that the parts' quantiles are of the same searches.
func (m *metrics) observePath(r *critpath.Recorder) {
	if r == nil {
		return
	}
	for part, d := range r.Parts() {
		m.parts[part].Observe(d.Seconds())
	}
	for _, round := range r.Rounds() {
		if round.Reason != "" {
			m.laterRounds.WithLabelValues(string(round.Reason)).Observe(round.Parts.Total().Seconds())
		}
	}
}

func (m *metrics) count(endpoint, status string) { m.calls.WithLabelValues(endpoint, status).Inc() }

func (m *metrics) observe(endpoint string, s *api.Summary, took time.Duration) {
	m.count(endpoint, string(s.Status))
	m.seconds.WithLabelValues(endpoint).Observe(took.Seconds())
	m.requests.Add(float64(s.Stats.ShardRequests))
	m.hedges.Add(float64(s.Stats.Hedges))
	m.failovers.Add(float64(s.Stats.Failovers))
	m.missing.Add(float64(len(s.Missing)))
	m.bytes.Add(float64(s.Stats.BytesFromShards))
	m.lines.Add(float64(s.Lines))
}

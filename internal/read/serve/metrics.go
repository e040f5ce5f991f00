package serve

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// outcome is how a request ended.
type outcome int

const (
	answered outcome = iota
	cancelled
	expired
	refused
	failed
)

var outcomeNames = [...]string{"answered", "cancelled", "expired", "refused", "failed"}

type metrics struct {
	requests         [len(outcomeNames)]prometheus.Counter
	seconds          prometheus.Histogram
	restarts, worked prometheus.Counter
	queued           prometheus.Summary
	cpu              *prometheus.SummaryVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	m := &metrics{seconds: promauto.With(r).NewHistogram(prometheus.HistogramOpts{
		Name:    "shardlight_shard_request_seconds",
		Help:    "Time from a shard request's arrival to its answer, barrier included.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	})}
	m.restarts = promauto.With(r).NewCounter(prometheus.CounterOpts{
		Name: "shardlight_shard_request_restarts_total",
		Help: "Shard requests that started over, since their barrier brought lines or deletes.",
	})
	m.worked = promauto.With(r).NewCounter(prometheus.CounterOpts{
		Name: "shardlight_shard_work_seconds_total",
		Help: "Time for which searches have held this node's workers. It has one for each processor.",
	})
	m.queued = promauto.With(r).NewSummary(prometheus.SummaryOpts{
		Name: "shardlight_shard_request_queue_seconds",
		Help: "Time that answered shard requests waited for a worker.",
	})
	m.cpu = promauto.With(r).NewSummaryVec(prometheus.SummaryOpts{
		Name: "shardlight_shard_request_cpu_seconds",
		Help: "Processor time of answered shard requests.",
	}, []string{"shard"})
	requests := promauto.With(r).NewCounterVec(prometheus.CounterOpts{
		Name: "shardlight_shard_requests_total",
		Help: "Shard requests that this node has ended, by outcome.",
	}, []string{"outcome"})
	for i, name := range outcomeNames {
		m.requests[i] = requests.WithLabelValues(name)
	}
	return m
}

func (m *metrics) observe(how outcome, took time.Duration) {
	m.requests[how].Inc()
	if how == answered {
		m.seconds.Observe(took.Seconds())
	}
}

func (m *metrics) observeTimes(shard line.ShardID, times msg.NodeTimes) {
	m.queued.Observe(times.Queue.Seconds())
	m.cpu.WithLabelValues(strconv.Itoa(int(shard))).Observe(times.CPU.Seconds())
}

package serve

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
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
	requests [len(outcomeNames)]prometheus.Counter
	seconds  prometheus.Histogram
	restarts prometheus.Counter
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

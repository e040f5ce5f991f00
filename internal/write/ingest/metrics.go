package ingest

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/base/fair"
)

type metrics struct {
	requests *prometheus.CounterVec
	lines    prometheus.Counter
	diverted prometheus.Counter
	repeated prometheus.Counter
	seconds  prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, room *fair.Semaphore) *metrics {
	with := promauto.With(registerer)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlight_ingest_memory_bytes", Help: "Room held by requests that are being saved.",
	}, func() float64 { used, _ := room.Load(); return float64(used) })
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlight_ingest_waiting_requests", Help: "Requests that wait for room.",
	}, func() float64 { _, waiters := room.Load(); return float64(waiters) })
	return &metrics{
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "shardlight_ingest_requests_total", Help: "Ingest requests: saved, busy or unavailable.",
		}, []string{"outcome"}),
		lines: with.NewCounter(prometheus.CounterOpts{
			Name: "shardlight_ingest_lines_total", Help: "Lines acknowledged.",
		}),
		diverted: with.NewCounter(prometheus.CounterOpts{
			Name: "shardlight_ingest_diverted_batches_total", Help: "Batches sent to a stand-in because their shard was down.",
		}),
		repeated: with.NewCounter(prometheus.CounterOpts{
			Name: "shardlight_ingest_repeated_lines_total", Help: "Lines taken for a retry, since a replica had their batch already.",
		}),
		seconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "shardlight_ingest_save_seconds", Help: "Time from a parsed request to its second durable copy.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 15),
		}),
	}
}

func (m *metrics) observe(lines int, took time.Duration, err error) {
	switch {
	case err == nil:
		m.requests.WithLabelValues("saved").Inc()
		m.lines.Add(float64(lines))
		m.seconds.Observe(took.Seconds())
	case errors.Is(err, ErrBusy):
		m.requests.WithLabelValues("busy").Inc()
	default:
		m.requests.WithLabelValues("unavailable").Inc()
	}
}

package intake

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests, lines, bytes *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "shardlight_intake_" + name, Help: help}, labels)
	}
	return &metrics{
		requests: counter("requests_total", "Senders' requests, by outcome: saved, retry or invalid.", "protocol", "outcome"),
		lines:    counter("lines_total", "Lines saved.", "protocol"),
		bytes:    counter("bytes_total", "Size of the saved requests, decompressed.", "protocol"),
	}
}

func (m *metrics) saved(protocol string, lines, bytes int) {
	m.requests.WithLabelValues(protocol, "saved").Inc()
	m.lines.WithLabelValues(protocol).Add(float64(lines))
	m.bytes.WithLabelValues(protocol).Add(float64(bytes))
}

func (m *metrics) refused(protocol string, r *refusal) {
	outcome := "invalid"
	if r.status == http.StatusServiceUnavailable {
		outcome = "retry"
	}
	m.requests.WithLabelValues(protocol, outcome).Inc()
}

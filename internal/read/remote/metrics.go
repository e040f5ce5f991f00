package remote

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics name the remote in the label "remote", since Prometheus often adds a label "cluster" of its own.
type metrics struct {
	rounds, hedges, receivedBytes *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer, s *Set) *metrics {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, append([]string{"remote"}, labels...))
	}
	if registry != nil {
		registry.MustRegister(reachability{s})
	}
	return &metrics{
		rounds:        counter("shardlight_remote_rounds_total", "Rounds that were asked of another cluster, by whether it answered.", "outcome"),
		hedges:        counter("shardlight_remote_hedges_total", "Rounds that were also sent to another of a remote's gateways, because one was slow."),
		receivedBytes: counter("shardlight_remote_received_bytes_total", "The size of another cluster's replies."),
	}
}

// start exports a remote's counters from 0.
func (m *metrics) start(name string) {
	m.rounds.WithLabelValues(name, "answered")
	m.rounds.WithLabelValues(name, "failed")
	m.hedges.WithLabelValues(name)
	m.receivedBytes.WithLabelValues(name)
}

func (m *metrics) countRound(name string, err error) {
	outcome := "answered"
	if err != nil {
		outcome = "failed"
	}
	m.rounds.WithLabelValues(name, outcome).Inc()
}

var (
	reachable   = prometheus.NewDesc("shardlight_remote_reachable", "1 while this gateway can search another cluster.", []string{"remote"}, nil)
	unreachable = prometheus.NewDesc("shardlight_remotes_unreachable", "How many of the other clusters this gateway cannot search.", nil, nil)
)

type reachability struct{ set *Set }

func (reachability) Describe(to chan<- *prometheus.Desc) {
	to <- reachable
	to <- unreachable
}

func (r reachability) Collect(to chan<- prometheus.Metric) {
	var count float64
	for _, status := range r.set.Status() {
		value := 0.0
		if status.Reachable {
			value = 1
		}
		count += 1 - value
		to <- prometheus.MustNewConstMetric(reachable, prometheus.GaugeValue, value, status.Name)
	}
	to <- prometheus.MustNewConstMetric(unreachable, prometheus.GaugeValue, count)
}

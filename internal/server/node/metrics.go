package node

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

type metrics struct {
	barrierWait, confirmWait     prometheus.Histogram
	barrierRefused, writeRefused *prometheus.CounterVec
}

func newMetrics(n *Node) *metrics {
	n.env.Metrics.MustRegister(replicaCollector{n})
	factory := promauto.With(n.env.Metrics)
	histogram := func(name, help string) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(100e-6, 2, 16)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
	}
	refusals := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"reason"})
	}
	return &metrics{
		barrierWait:    histogram("shardlight_barrier_wait_seconds", "How long searches waited for a barrier that passed."),
		confirmWait:    histogram("shardlight_confirm_wait_seconds", "Time from a write's arrival to its confirmation."),
		barrierRefused: refusals("shardlight_barrier_refusals_total", "Searches for which a replica could not vouch."),
		writeRefused:   refusals("shardlight_write_refusals_total", "Writes that a replica did not confirm."),
	}
}

func (m *metrics) barrierEnded(refusal msg.Reason, wait time.Duration) {
	if refusal == 0 {
		m.barrierWait.Observe(wait.Seconds())
	} else {
		m.barrierRefused.WithLabelValues(refusal.String()).Inc()
	}
}

func (m *metrics) writeEnded(reply msg.Message, wait time.Duration) {
	if refuse, ok := reply.(*msg.Refuse); ok {
		m.writeRefused.WithLabelValues(refuse.Reason.String()).Inc()
	} else {
		m.confirmWait.Observe(wait.Seconds())
	}
}

// sample is one replica at the time of a scrape.
type sample struct {
	shardmap.Report
	replica.Stats
	disk store.Stats
}

type series struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value func(*sample) float64
}

func perShard(name string, kind prometheus.ValueType, help string, value func(*sample) float64) series {
	return series{prometheus.NewDesc("shardlight_replica_"+name, help, []string{"shard"}, nil), kind, value}
}

func flag(on bool) float64 {
	if on {
		return 1
	}
	return 0
}

const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue

var replicaSeries = []series{
	perShard("proven", gauge, "1 if the replica confirms writes and answers searches.", func(s *sample) float64 { return flag(s.Proven) }),
	perShard("lost", gauge, "1 if the replica has lost batches and not got them back yet.", func(s *sample) float64 { return flag(s.Lost) }),
	perShard("failing", gauge, "1 if the replica's disk refuses writes.", func(s *sample) float64 { return flag(s.Failing) }),
	perShard("epoch", gauge, "The newest epoch that the replica has stored.", func(s *sample) float64 { return float64(s.Epoch) }),
	perShard("lag_batches", gauge, "Batches that the replica knows itself to lack.", func(s *sample) float64 { return float64(s.Lag) }),
	perShard("write_queue_bytes", gauge, "Writes that await a confirmation.", func(s *sample) float64 { return float64(s.WriteBytes) }),
	perShard("lines", gauge, "Lines held.", func(s *sample) float64 { return float64(s.disk.Lines) }),
	perShard("disk_bytes", gauge, "Size of the replica's files.", func(s *sample) float64 { return float64(s.disk.DiskBytes) }),
	perShard("barriers_total", counter, "Barriers sent to peers.", func(s *sample) float64 { return float64(s.Barriers) }),
	perShard("barrier_hedges_total", counter, "Barriers sent because another peer was slow.", func(s *sample) float64 { return float64(s.BarrierHedges) }),
	perShard("appeals_total", counter, "Appeals sent to a pair's arbiter, because the other member was slow or away.", func(s *sample) float64 { return float64(s.Appeals) }),
	perShard("barrier_fetches_total", counter, "Fetches that a search had to wait for.", func(s *sample) float64 { return float64(s.BarrierFetches) }),
	perShard("repaired_batches_total", counter, "Batches copied from peers in the background.", func(s *sample) float64 { return float64(s.RepairedBatches) }),
	perShard("repaired_segments_total", counter, "Segment files copied whole from peers.", func(s *sample) float64 { return float64(s.RepairedSegments) }),
	perShard("repaired_bytes_total", counter, "Bytes copied from peers in the background.", func(s *sample) float64 { return float64(s.RepairedBytes) }),
}

// replicaCollector reads the replicas when scraped, so that they pay nothing
// for metrics otherwise.
type replicaCollector struct{ *Node }

func (replicaCollector) Describe(descs chan<- *prometheus.Desc) {
	for _, series := range replicaSeries {
		descs <- series.desc
	}
}

func (c replicaCollector) Collect(out chan<- prometheus.Metric) {
	for _, s := range c.replicas.All() {
		now := sample{disk: s.Store.Stats()}
		s.Event(func() { now.Report, now.Stats = s.Core.Report(), s.Core.Stats() })
		for _, series := range replicaSeries {
			out <- prometheus.MustNewConstMetric(series.desc, series.kind, series.value(&now), fmt.Sprint(s.Shard))
		}
	}
}

package control

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

type metrics struct {
	leading                             prometheus.Gauge
	shards, nodes                       *prometheus.GaugeVec
	copies, horizon                     prometheus.Gauge
	maps, mapBytes, heartbeats, rejoins prometheus.Counter
	planSeconds                         prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(registry)
	gauge := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: "shardlight_control_" + name, Help: help}
	}
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: "shardlight_control_" + name, Help: help})
	}
	return &metrics{
		leading:    with.NewGauge(gauge("leading", "1 on the member that is the controller.")),
		shards:     with.NewGaugeVec(gauge("shards", "Shards that are healthy, degraded, diverted, unavailable or stranded. Only the controller has this."), []string{"state"}),
		nodes:      with.NewGaugeVec(gauge("nodes", "Nodes that are up or down. Only the controller has this."), []string{"state"}),
		copies:     with.NewGauge(gauge("copies", "Replicas being copied, for repair or balance.")),
		horizon:    with.NewGauge(gauge("horizon_timestamp_seconds", "The retention horizon, or 0.")),
		maps:       counter("maps_total", "Shard maps committed."),
		mapBytes:   counter("map_sent_bytes_total", "Bytes of shard map sent to members."),
		heartbeats: counter("heartbeats_total", "Heartbeats heard."),
		rejoins:    counter("rejoins_total", "Control members taken back as learners."),
		planSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: "shardlight_control_plan_seconds", Help: "Time to plan one round.", Buckets: prometheus.ExponentialBuckets(0.0001, 4, 8),
		}),
	}
}

func (m *metrics) observe(v placement.View, heard []*msg.Heartbeat, planner *placement.Planner) {
	shards := map[string]float64{"healthy": 0, "degraded": 0, "diverted": 0, "unavailable": 0, "stranded": 0}
	copies, reports := 0.0, diagnose.Reports(v.Map, heard)
	for i, s := range v.Map.Shards {
		health := v.Map.Health(s, reports[i])
		switch {
		case health == shardmap.Healthy:
			shards["healthy"]++
		case health == shardmap.Diverted:
			shards["diverted"]++
		case planner.Stranded(i):
			shards["stranded"]++
		case health == shardmap.Degraded:
			shards["degraded"]++
		default:
			shards["unavailable"]++
		}
		if s.Learner != 0 {
			copies++
		}
	}
	for state, count := range shards {
		m.shards.WithLabelValues(state).Set(count)
	}
	var up, down float64
	for _, n := range v.Map.Nodes {
		if v.Nodes[n.ID].Up {
			up++
		} else if n.State != shardmap.Removed {
			down++
		}
	}
	m.nodes.WithLabelValues("up").Set(up)
	m.nodes.WithLabelValues("down").Set(down)
	m.copies.Set(copies)
	m.horizon.Set(float64(v.Map.Horizon) / 1e9)
}

// reset withdraws what only a controller knows.
func (m *metrics) reset() {
	m.leading.Set(0)
	m.copies.Set(0)
	m.shards.Reset()
	m.nodes.Reset()
}

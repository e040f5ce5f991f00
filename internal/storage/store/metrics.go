package store

import "github.com/prometheus/client_golang/prometheus"

const metricPrefix = "shardlight_store_"

type metrics struct {
	appendedLines, sealedBytes, mergedBytes, scrubbedBytes prometheus.Counter
	expiredSegments, diskErrors, damage                    prometheus.Counter
	syncSeconds                                            prometheus.Histogram
}

func newMetrics() metrics {
	counter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return metrics{
		appendedLines:   counter("appended_lines_total", "Lines added to this node's replicas."),
		sealedBytes:     counter("sealed_bytes_total", "Bytes of segments written from memory tables."),
		mergedBytes:     counter("merged_bytes_total", "Bytes of segments written by merges."),
		scrubbedBytes:   counter("scrubbed_bytes_total", "Bytes read and checked by the scrub."),
		expiredSegments: counter("expired_segments_total", "Segments removed by retention."),
		diskErrors:      counter("disk_errors_total", "Commits, seals and merges that failed."),
		damage:          counter("damage_total", "Files found damaged."),
		syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "sync_seconds", Help: "Time to write and sync one group of batches.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
}

func (h *Shared) registerMetrics(r prometheus.Registerer) {
	m := &h.metrics
	r.MustRegister(m.appendedLines, m.sealedBytes, m.mergedBytes, m.scrubbedBytes,
		m.expiredSegments, m.diskErrors, m.damage, m.syncSeconds)
	if h.cache != nil {
		opts := prometheus.GaugeOpts{Name: metricPrefix + "cache_bytes", Help: "Bytes in the cache of segments' pages."}
		r.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 { return float64(h.cache.Bytes()) }))
	}
	scrubbed := prometheus.GaugeOpts{Name: metricPrefix + "last_scrub_timestamp_seconds", Help: "When the last whole scrub began, or 0 until one has ended."}
	r.MustRegister(prometheus.NewGaugeFunc(scrubbed, func() float64 { return float64(max(0, h.ScrubbedAt().Unix())) }))
	// gauge folds one figure of each open store into a total.
	gauge := func(name, help string, fold func(total int64, s Stats) int64) {
		r.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 {
			var total int64
			for _, s := range h.openStores() {
				total = fold(total, s.Stats())
			}
			return float64(total)
		}))
	}
	gauge("lines", "Lines stored.", func(n int64, s Stats) int64 { return n + s.Lines })
	gauge("unconverted_lines", "Lines in segments of an earlier format.", func(n int64, s Stats) int64 { return n + s.OldLines })
	gauge("bytes", "Bytes of segments and logs.", func(n int64, s Stats) int64 { return n + s.DiskBytes })
	gauge("memory_table_bytes", "Bytes of memory tables.", func(n int64, s Stats) int64 { return n + s.MemoryBytes })
	gauge("segments", "Segment files.", func(n int64, s Stats) int64 { return n + int64(s.Segments) })
	gauge("disk_free_bytes", "Free space on the stores' disk.", func(_ int64, s Stats) int64 { return s.Disk.FreeBytes })
	gauge("disk_size_bytes", "Size of the stores' disk.", func(_ int64, s Stats) int64 { return s.Disk.TotalBytes })
}

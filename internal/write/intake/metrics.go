package intake

import (
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// logEvery is the least time between two logged refusals. A fleet with a wrong
// token is refused thousands of times a second.
const logEvery = 10 * time.Second

type metrics struct {
	log                                 *slog.Logger
	logged                              atomic.Int64   // when a refusal was last logged
	badReceipts                         rate.Sometimes // spaces their errors
	requests, lines, bytes, guesses     *prometheus.CounterVec
	dropped                             prometheus.Counter
	tokenLines, tokenBytes, tokenSlowed *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, log *slog.Logger) *metrics {
	counter := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{Name: "shardlight_intake_" + name, Help: help}, labels)
	}
	return &metrics{
		log:         log,
		badReceipts: rate.Sometimes{Interval: logEvery},
		requests:    counter("requests_total", "Senders' requests, by outcome: saved, retry, invalid, denied or anonymous.", "protocol", "outcome"),
		lines:       counter("lines_total", "Lines saved.", "protocol"),
		dropped:     counter("dropped_lines_total", "Lines that a rule dropped.").WithLabelValues(),
		bytes:       counter("bytes_total", "Size of the saved requests, decompressed.", "protocol"),
		guesses:     counter("guesses_total", "Times, levels and hosts of saved lines that had two readings, and nothing to decide between them.", "protocol"),

		tokenLines:  counter("token_lines_total", "Lines saved, by the name of the sender's token or certificate.", "token"),
		tokenBytes:  counter("token_bytes_total", "Size of the saved requests, decompressed, by that name.", "token"),
		tokenSlowed: counter("token_slowed_seconds_total", "Time that requests were held for being over their token's rate.", "token"),
	}
}

func (m *metrics) saved(protocol, token string, lines, bytes int) {
	m.tokenLines.WithLabelValues(token).Add(float64(lines))
	m.tokenBytes.WithLabelValues(token).Add(float64(bytes))
	m.tokenSlowed.WithLabelValues(token) // so that it starts from 0
	m.requests.WithLabelValues(protocol, "saved").Inc()
	m.lines.WithLabelValues(protocol).Add(float64(lines))
	m.bytes.WithLabelValues(protocol).Add(float64(bytes))
}

// refused counts a refusal, and logs one after which a sender may drop its lines.
func (m *metrics) refused(protocol, sender string, r *refusal) {
	outcome := "invalid"
	switch r.status {
	case http.StatusServiceUnavailable:
		m.requests.WithLabelValues(protocol, "retry").Inc()
		return
	case http.StatusUnauthorized, http.StatusForbidden:
		outcome = "denied"
	}
	m.requests.WithLabelValues(protocol, outcome).Inc()
	m.logRefusal(protocol, sender, r)
}

func (m *metrics) logRefusal(protocol, sender string, r *refusal) {
	now, last := time.Now().UnixNano(), m.logged.Load()
	if now-last >= int64(logEvery) && m.logged.CompareAndSwap(last, now) {
		m.log.Warn("refused a sender, which may drop its lines", "protocol", protocol, "sender", sender, "status", r.status, "reason", r.text)
	}
}

// Denied counts and logs an HTTP request that was not let through to the service.
func (s *Service) Denied(r *http.Request, status int, reason string) {
	protocol := "bulk"
	switch {
	case r.URL.Path == linesPath:
		protocol = "json"
	case r.URL.Path == lokiPath:
		protocol = "loki"
	case strings.HasSuffix(r.URL.Path, otlpPath):
		protocol = "otlp"
	}
	// Some senders show their token only after a first request without it.
	if status == http.StatusUnauthorized && r.Header.Get("Authorization") == "" {
		s.metrics.requests.WithLabelValues(protocol, "anonymous").Inc()
		s.metrics.logRefusal(protocol, r.RemoteAddr, &refusal{status, reason})
		return
	}
	s.metrics.refused(protocol, r.RemoteAddr, &refusal{status, reason})
}

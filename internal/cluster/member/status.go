package member

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const maxStatusConnections = 64

func (e *Env) newRegistry(role Role) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	with := promauto.With(registry)
	with.NewGauge(prometheus.GaugeOpts{
		Name:        "shardlight_member_info",
		Help:        "Always 1. The labels say what this member is.",
		ConstLabels: prometheus.Labels{"role": string(role), "member": e.Name, "version": Version()},
	}).Set(1)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "shardlight_expiring_tokens",
		Help: "Tokens that were used here in the last day, and expire within a week or have expired.",
	}, func() float64 { return float64(len(e.Guard.ExpiringTokens())) })
	if e.Credentials != nil {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "shardlight_certificate_expiry_timestamp_seconds",
			Help: "When the first of this member's certificates runs out.",
		}, func() float64 { return float64(e.Credentials.Expiry().Unix()) })
	}
	return registry
}

// ExpiringTokens is as in msg.Heartbeat.
func (e *Env) ExpiringTokens() (tokens []msg.ExpiringToken) {
	for _, grant := range e.Guard.ExpiringTokens() {
		tokens = append(tokens, msg.ExpiringToken{ID: grant.ID, Name: grant.Name, Expires: grant.Expires.Unix()})
	}
	return tokens[:min(len(tokens), msg.MaxExpiringTokens)]
}

// StatusRoutes adds /metrics, /healthz and /ready, already guarded.
func (e *Env) StatusRoutes(mux *http.ServeMux) {
	mux.Handle("GET /metrics", e.Guard.Wrap(creds.Metrics, promhttp.HandlerFor(e.Metrics, promhttp.HandlerOpts{})))
	mux.Handle("GET /healthz", e.Guard.Wrap(guard.Anyone, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.ClockHeader, strconv.FormatInt(time.Now().UnixNano(), 10))
		fmt.Fprintln(w, "ok")
	})))
	mux.Handle("GET /ready", e.Guard.Wrap(guard.Anyone, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		err := errors.New("starting")
		if check := e.ready.Load(); check != nil {
			err = (*check)()
		}
		if err != nil {
			http.Error(w, "not ready: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})))
}

func (e *Env) serveStatus(addr string) error {
	listener, err := e.Listen(addr)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	e.StatusRoutes(mux)
	server, stopped := e.ServeHTTP(listener, maxStatusConnections, mux)
	e.closers = append(e.closers, func() {
		server.Close()
		if err := <-stopped; !errors.Is(err, http.ErrServerClosed) {
			e.Log.Warn("the status port had failed", "error", err)
		}
	})
	return nil
}

package member

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"github.com/shardlight/shardlight/internal/guard"
)

// Limits on every HTTP port.
const (
	headerTimeout  = 10 * time.Second
	idleTimeout    = 5 * time.Minute
	maxHeaderBytes = 128 << 10
	// bodyTimeout holds for any body whose handler sets no deadline of its own.
	bodyTimeout = 10 * time.Second
)

// ServeHTTP serves handler on listener, over TLS if the member has credentials.
// Past maxConnections it answers 503 and hangs up. The caller closes the
// server. The channel gives the reason that it stopped.
func (e *Env) ServeHTTP(listener net.Listener, maxConnections int, handler http.Handler) (*http.Server, <-chan error) {
	var open atomic.Int64
	server := &http.Server{
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(e.Log.Handler(), slog.LevelDebug),
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				open.Add(1)
			case http.StateClosed, http.StateHijacked:
				open.Add(-1)
			}
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.ContentLength != 0 {
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // fails only once closed
			}
			if open.Load() > int64(maxConnections) {
				w.Header().Set("Connection", "close")
				guard.Refuse(w, r, &guard.Refusal{Status: http.StatusServiceUnavailable, Text: fmt.Sprintf("this port has its limit of %d connections", maxConnections)})
				return
			}
			handler.ServeHTTP(w, r)
		}),
	}
	// The margin is for connections that are only there to be refused.
	listener = netutil.LimitListener(listener, maxConnections+maxConnections/8)
	stopped := make(chan error, 1)
	go func() {
		if e.Credentials == nil {
			stopped <- server.Serve(listener)
			return
		}
		server.TLSConfig = e.Credentials.PublicTLS()
		stopped <- server.ServeTLS(listener, "", "")
	}()
	return server, stopped
}

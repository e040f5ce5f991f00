package connlimit

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http"

	"golang.org/x/sync/semaphore"
)

// An HTTP/2 server takes in a connection's whole window whether or not anything reads it, and cannot take a window
// back. So the windows narrow as a port fills. A narrowed connection has room for two streams, so that one request
// may be left unread and block no other.
const (
	// mediumConnections have 256 MiB of windows between them.
	mediumConnections = 512
	mediumWindowBytes = 256 << 10
	// narrowWindowBytes is what a client may send before it has the server's settings.
	narrowWindowBytes = 64 << 10
)

// ShareWindows lets only wide connections at a time have the windows of server.HTTP2. Further ones get narrower windows.
// It sets server.BaseContext.
func ShareWindows(server *http.Server, wide int) {
	tiers := []struct {
		places   *semaphore.Weighted
		settings *http.Server
	}{
		{semaphore.NewWeighted(int64(wide)), server},
		{semaphore.NewWeighted(mediumConnections), narrowed(server, mediumWindowBytes)},
		{semaphore.NewWeighted(math.MaxInt64), narrowed(server, narrowWindowBytes)},
	}
	// BaseContext is called once net/http has filled in TLSNextProto, and before the first connection.
	server.BaseContext = func(net.Listener) context.Context {
		for protocol, serve := range server.TLSNextProto {
			server.TLSNextProto[protocol] = func(_ *http.Server, conn *tls.Conn, handler http.Handler) {
				i := 0
				for !tiers[i].places.TryAcquire(1) {
					i++
				}
				defer tiers[i].places.Release(1)
				serve(tiers[i].settings, conn, handler)
			}
		}
		return context.Background()
	}
}

// narrowed returns what an HTTP/2 connection needs of server, with another window for each stream.
func narrowed(server *http.Server, windowBytes int) *http.Server {
	config := *server.HTTP2
	config.MaxReceiveBufferPerStream, config.MaxReceiveBufferPerConnection = windowBytes, 2*windowBytes
	return &http.Server{
		HTTP2:             &config,
		ReadHeaderTimeout: server.ReadHeaderTimeout,
		IdleTimeout:       server.IdleTimeout,
		MaxHeaderBytes:    server.MaxHeaderBytes,
		ErrorLog:          server.ErrorLog,
		ConnState:         server.ConnState,
	}
}

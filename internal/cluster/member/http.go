package member

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/base/connlimit"
	"github.com/shardlight/shardlight/internal/base/contain"
)

// Limits on every HTTP port.
const (
	headerTimeout  = 10 * time.Second
	idleTimeout    = 5 * time.Minute
	maxHeaderBytes = 128 << 10
	// bodyTimeout holds for any body whose handler sets no deadline of its own.
	bodyTimeout = 10 * time.Second
	// http2WindowBytes is a stream's window. A connection has two, so that one request may be left unread and block no other.
	http2WindowBytes = 1 << 20
	// maxHTTP2Connections keeps the sum of those windows to 256 MiB. Further clients get HTTP/1.1, which leaves unread bodies in the sockets,
	// or narrower windows if they speak only HTTP/2.
	maxHTTP2Connections = 128
)

// ServeHTTP serves handler on listener, over TLS if the member has credentials.
// Past maxConnections a newcomer displaces a connection of the address that has
// most, or else gets 503. Until LetIn or LetInWhole, a connection may be closed
// for the memory that its request takes. The caller closes the server. The
// channel gives the reason that it stopped.
func (e *Env) ServeHTTP(listener net.Listener, maxConnections int, handler http.Handler) (*http.Server, <-chan error) {
	running, stop := context.WithCancel(context.Background())
	handler = contain.Handler(e.Log, handler)
	server := &http.Server{
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxReceiveBufferPerStream:     http2WindowBytes,
			MaxReceiveBufferPerConnection: 2 * http2WindowBytes,
			// A frame's buffer is made as soon as its length is read, which is before its bytes are charged for.
			MaxReadFrameSize: 16 << 10,
		},
		ErrorLog:  slog.NewLogLogger(e.Log.Handler(), slog.LevelDebug),
		ConnState: connlimit.NoteState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if secure, ok := conn.(*tls.Conn); ok {
				conn = secure.NetConn()
			}
			return context.WithValue(ctx, connKey{}, conn)
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			connlimit.ChargeRequest(connOf(r), r)
			if r.ContentLength != 0 {
				_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // fails only once closed
			}
			if connOf(r).Surplus() {
				w.Header().Set("Connection", "close")
				guard.Refuse(w, r, &guard.Refusal{Status: http.StatusServiceUnavailable, Text: fmt.Sprintf("this port has its limit of %d connections", maxConnections)})
				return
			}
			if r.ProtoMajor == 2 {
				stream := &streamWriter{ResponseWriter: w, request: r}
				defer stream.stop()
				w = stream
			}
			if strings.EqualFold(r.Header.Get("Upgrade"), "websocket") { // The server never closes a WebSocket.
				ctx, cancel := context.WithCancel(r.Context())
				defer cancel()
				defer context.AfterFunc(running, cancel)()
				r = r.WithContext(ctx)
			}
			handler.ServeHTTP(w, r)
		}),
	}
	connlimit.ShareWindows(server, maxHTTP2Connections)
	server.RegisterOnShutdown(stop)
	listener = connlimit.ForRequests(e.PaceAccepts(listener), maxConnections)
	stopped := make(chan error, 1)
	go func() {
		if e.Credentials == nil {
			stopped <- server.Serve(listener)
			return
		}
		watched := connlimit.WatchForHTTP2(e.PaceHandshakes(e.Credentials.PublicTLS()), maxHeaderBytes)
		server.TLSConfig = connlimit.LimitHTTP2(watched, maxHTTP2Connections)
		stopped <- server.ServeTLS(listener, "", "")
	}()
	return server, stopped
}

type connKey struct{}

func connOf(r *http.Request) *connlimit.Conn { return r.Context().Value(connKey{}).(*connlimit.Conn) }

// Delays is connlimit.Conn.Delays for the connection of a request that ServeHTTP took.
func Delays(r *http.Request) (sinceReceived, roundTrip time.Duration) { return connOf(r).Delays() }

// LetIn is for authorised requests whose handler bounds its own memory. They no
// longer count against the port's memory for half-sent requests.
func LetIn(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer connOf(r).MarkAdmitted()()
		next.ServeHTTP(w, r)
	})
}

// LetInWhole is LetIn from the moment that next has read all of the body.
func LetInWhole(next http.Handler) http.Handler {
	bodiless := LetIn(next)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength == 0 {
			bodiless.ServeHTTP(w, r)
			return
		}
		body := &arrivingBody{ReadCloser: r.Body, conn: connOf(r)}
		defer func() {
			if body.done != nil {
				body.done()
			}
		}()
		watched := *r
		watched.Body = body
		next.ServeHTTP(w, &watched)
	})
}

// arrivingBody lets its request in when it ends.
type arrivingBody struct {
	io.ReadCloser
	conn *connlimit.Conn
	done func()
}

func (b *arrivingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) && b.done == nil {
		b.done = b.conn.MarkAdmitted()
	}
	return n, err
}

package intake

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/base/connlimit"
	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/model/otlpstatus"
	"github.com/shardlight/shardlight/internal/write/intake/otlp"
)

const (
	exportPath = "/opentelemetry.proto.collector.logs.v1.LogsService/Export"
	// A connection's window covers all its streams' windows, so that calls
	// waiting for memory cannot block one that has been admitted.
	grpcStreams     = 15
	grpcWindowBytes = 256 << 10
	grpcHeaderBytes = 64 << 10
	// grpcWideConnections keeps the sum of those windows to 120 MiB. Further connections get narrower ones.
	grpcWideConnections = 32
)

// ServeGRPC serves OTLP over gRPC until ctx ends.
//
// It is one unary method, served straight on HTTP/2. A gRPC library would read
// and decompress each message before its size could be admitted.
func (s *Service) ServeGRPC(ctx context.Context, port Port) error {
	server := &http.Server{
		Handler:           contain.Handler(s.config.Log, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serveCall(w, r, port) })),
		Protocols:         new(http.Protocols),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    grpcHeaderBytes,
		ErrorLog:          slog.NewLogLogger(s.config.Log.Handler(), slog.LevelDebug),
		ConnState:         connlimit.NoteState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if port.TLS == nil {
				connlimit.ExpectHTTP2(conn, grpcHeaderBytes)
			}
			return context.WithValue(ctx, connKey{}, conn)
		},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          grpcStreams,
			MaxReceiveBufferPerStream:     grpcWindowBytes,
			MaxReceiveBufferPerConnection: grpcStreams * grpcWindowBytes,
			MaxReadFrameSize:              16 << 10,
			WriteByteTimeout:              bodyGrace,
		},
	}
	connlimit.ShareWindows(server, grpcWideConnections)
	listener := port.Listener
	server.Protocols.SetUnencryptedHTTP2(port.TLS == nil)
	server.Protocols.SetHTTP2(port.TLS != nil)
	if port.TLS != nil {
		listener = tls.NewListener(listener, connlimit.WatchForHTTP2(withHTTP2(port.TLS), grpcHeaderBytes))
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if server.Shutdown(draining) != nil {
		server.Close()
	}
	if err := <-served; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

type connKey struct{}

// withHTTP2 makes config offer HTTP/2, also when it is chosen for each client.
func withHTTP2(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.NextProtos = []string{"h2"}
	if choose := config.GetConfigForClient; choose != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			chosen, err := choose(hello)
			if chosen == nil {
				return nil, err
			}
			return withHTTP2(chosen), err
		}
	}
	return config
}

func (s *Service) serveCall(w http.ResponseWriter, r *http.Request, port Port) {
	connlimit.ChargeRequest(r.Context().Value(connKey{}).(net.Conn), r)
	// No browser can set this type on a cross-site request without asking first.
	if r.Method != http.MethodPost || !strings.HasPrefix(mediaType(r), "application/grpc") {
		http.Error(w, "this port takes OTLP over gRPC only", http.StatusUnsupportedMediaType)
		return
	}
	header := w.Header()
	header.Set("Content-Type", "application/grpc")
	header.Set("Grpc-Accept-Encoding", "gzip,zstd,snappy")
	if refused := s.export(w, r, port); refused != nil {
		header.Set("Grpc-Status", strconv.Itoa(int(otlpstatus.Code(refused.status))))
		header.Set("Grpc-Message", url.PathEscape(refused.text))
		return
	}
	header.Set("Trailer", "Grpc-Status")
	_, _ = w.Write(make([]byte, 5)) // an empty export response, to a sender that may be gone
	header.Set("Grpc-Status", "0")
}

func (s *Service) export(w http.ResponseWriter, r *http.Request, port Port) *refusal {
	address, _ := netip.ParseAddrPort(r.RemoteAddr) // net/http wrote it
	peer := Peer{net.TCPAddrFromAddrPort(address), r.Header.Get("Authorization"), r.TLS}
	sender, refused := port.authorize(peer)
	if refused != nil {
		s.metrics.refused("otlp-grpc", address.Addr().String(), refused)
		return refused
	}
	if r.URL.Path != exportPath {
		return &refusal{http.StatusNotFound, "only logs are taken here"}
	}
	defer connlimit.MarkAdmitted(r.Context().Value(connKey{}).(net.Conn))()
	ctx, stop := port.watch(r.Context(), peer)
	defer stop()
	r = r.WithContext(ctx)
	body := newPacedReader(w, r)
	var prefix [5]byte // a compression flag, and a length
	if _, err := io.ReadFull(body, prefix[:]); err != nil {
		return retry(err)
	}
	length := int(binary.BigEndian.Uint32(prefix[1:]))
	u := upload{sender: sender, body: &exactReader{body, length}, length: length, limit: MaxRequestBytes}
	if prefix[0] != 0 {
		u.encoding = r.Header.Get("Grpc-Encoding")
	}
	_, refused = s.take(w, r, u, &job{protocol: "otlp-grpc", hold: grpcHold(r.Header.Get("Grpc-Timeout")), decode: otlp.DecodeProto})
	return refused
}

// exactReader reads left bytes, and fails if there are fewer or more.
type exactReader struct {
	from io.Reader
	left int
}

func (e *exactReader) Read(b []byte) (int, error) {
	if e.left == 0 {
		if _, err := io.ReadFull(e.from, make([]byte, 1)); err != nil {
			return 0, err
		}
		return 0, errors.New("a call may carry only one message")
	}
	n, err := e.from.Read(b[:min(len(b), e.left)])
	e.left -= n
	if e.left > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// grpcHold leaves a fifth of the caller's own timeout for the refusal to reach it.
func grpcHold(timeout string) time.Duration {
	if len(timeout) < 2 {
		return longHold
	}
	unit := map[byte]string{'H': "h", 'M': "m", 'S': "s", 'm': "ms", 'u': "us", 'n': "ns"}[timeout[len(timeout)-1]]
	d, err := time.ParseDuration(timeout[:len(timeout)-1] + unit)
	if err != nil {
		return longHold
	}
	return min(d/5*4, longHold)
}

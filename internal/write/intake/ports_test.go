package intake_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	logsv1 "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// listen serves a port until the test ends, and returns its address.
func (g *gateway) listen(serve func(context.Context, intake.Port) error, port intake.Port) string {
	var err error
	if port.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		g.t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := serve(g.t.Context(), port); err != nil {
			g.t.Error(err)
		}
	})
	g.t.Cleanup(serving.Wait)
	return port.Listener.Addr().String()
}

// testTLS borrows the certificate that httptest has for loopback.
func testTLS(t *testing.T) (server, client *tls.Config) {
	s := httptest.NewTLSServer(nil)
	defer s.Close()
	return &tls.Config{Certificates: s.TLS.Certificates}, s.Client().Transport.(*http.Transport).TLSClientConfig
}

func dialGRPC(t *testing.T, addr string, security credentials.TransportCredentials) logsv1.LogsServiceClient {
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(security))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return logsv1.NewLogsServiceClient(conn)
}

func TestGRPC(t *testing.T) {
	g := newGateway(t)
	client := dialGRPC(t, g.listen(g.service.ServeGRPC, intake.Port{}), insecure.NewCredentials())
	if _, err := client.Export(t.Context(), intaketest.OTLP(sample), grpc.UseCompressor(gzip.Name)); err != nil {
		t.Fatal(err)
	}
	g.expectSample("gRPC")

	large := intaketest.OTLP(slices.Repeat([]line.Record{{Time: 1, Message: strings.Repeat("x", 600<<10)}}, 10))
	if _, err := client.Export(t.Context(), large); err != nil || len(g.store.Records()) != 11 {
		t.Errorf("a message past gRPC's usual 4 MiB: %v", err)
	}
	g.store.SetFault(func() (bool, error) { return false, ingest.ErrBusy })
	if _, err := client.Export(t.Context(), intaketest.OTLP(sample)); status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "is busy") {
		t.Errorf("a busy cluster gave %v", err)
	}
}

func TestAPreciseGRPCCallIsItsOwnKey(t *testing.T) {
	g := newGateway(t)
	client := dialGRPC(t, g.listen(g.service.ServeGRPC, intake.Port{}), insecure.NewCredentials())
	for i, tenant := range []string{"a", "a", "b", "b"} {
		_, err := client.Export(metadata.AppendToOutgoingContext(t.Context(), "x-scope-orgid", tenant), intaketest.OTLP(preciseLines(1, 20)))
		if got, want := len(g.store.Records()), 40*(i/2+1); err != nil || got != want {
			t.Errorf("call %d: %d lines are stored, want %d: %v", i, got, want, err)
		}
	}
}

func TestGRPCChecksEachCallsToken(t *testing.T) {
	g := newGateway(t)
	serverTLS, clientTLS := testTLS(t)
	addr := g.listen(g.service.ServeGRPC, intake.Port{TLS: serverTLS, Authorize: func(p intake.Peer) (string, error) {
		if p.Authorization != "Bearer good" {
			return "", errors.New("no")
		}
		return "sender", nil
	}})
	client := dialGRPC(t, addr, credentials.NewTLS(clientTLS))
	for token, want := range map[string]codes.Code{"good": codes.OK, "bad": codes.Unauthenticated} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
		if _, err := client.Export(ctx, intaketest.OTLP(sample)); status.Code(err) != want {
			t.Errorf("%s: %v", token, err)
		}
	}
	g.expectSample("gRPC")
}

type halfCloser interface {
	io.ReadWriteCloser
	CloseWrite() error
}

func dial(t *testing.T, addr string, config *tls.Config) halfCloser {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	if config != nil {
		config.ServerName = "127.0.0.1"
		conn = tls.Client(conn, config)
	}
	t.Cleanup(func() { conn.Close() })
	return conn.(halfCloser)
}

// converse sends text, and returns what came back before the gateway hung up.
func converse(conn halfCloser, text string) string {
	go func() {
		_, _ = io.WriteString(conn, text)
		_ = conn.CloseWrite()
	}()
	reply, _ := io.ReadAll(conn)
	return string(reply)
}

func TestSyslogOverTLS(t *testing.T) {
	g := newGateway(t)
	serverTLS, clientTLS := testTLS(t)
	message := intaketest.Syslog(sample[0])
	converse(dial(t, g.listen(g.service.ServeSyslog, intake.Port{TLS: serverTLS}), clientTLS), fmt.Sprintf("%d %s", len(message), message))
	g.expectSample("syslog")
}

func TestSyslogKeepsOrderAndRepeatsNothingWhileWritesFail(t *testing.T) {
	g := newGateway(t)
	writes := 0
	g.store.SetFault(func() (bool, error) {
		if writes++; writes == 2 || writes == 5 {
			return writes == 2, ingest.ErrUnavailable
		}
		return true, nil
	})
	var want []string
	var stream strings.Builder
	for i := range 30_000 {
		text := fmt.Sprint("line ", i)
		if i == 7000 {
			text = strings.Repeat("long ", 100_000)
		}
		want = append(want, text)
		stream.WriteString("<14>Jan  5 10:00:00 h app: " + text + "\n")
	}
	converse(dial(t, g.listen(g.service.ServeSyslog, intake.Port{}), nil), strings.TrimSuffix(stream.String(), "\n"))
	if got := g.store.Messages(); !slices.Equal(got, want) {
		t.Errorf("%d lines were stored, or in another order", len(got))
	}
}

func TestSyslogRefusesBrowsers(t *testing.T) {
	g := newGateway(t)
	converse(dial(t, g.listen(g.service.ServeSyslog, intake.Port{}), nil), "POST / HTTP/1.1\r\nHost: x\r\n\r\n<14>forged\n")
	if got := g.store.Messages(); len(got) > 0 {
		t.Errorf("stored %q", got)
	}
}

func relp(transaction int, command string, data []byte) string {
	return fmt.Sprintf("%d %s %d %s\n", transaction, command, len(data), data)
}

func TestRELPAcknowledgesOnlyWhatIsSaved(t *testing.T) {
	g := newGateway(t)
	var attempts atomic.Int32
	g.store.SetFault(func() (bool, error) {
		if attempts.Add(1) < 3 {
			return false, ingest.ErrBusy
		}
		return true, nil
	})
	conn := dial(t, g.listen(g.service.ServeRELP, intake.Port{}), nil)
	replies := bufio.NewReader(conn)
	ask := func(frame, want string) {
		t.Helper()
		_, _ = io.WriteString(conn, frame)
		got := make([]byte, len(want))
		if _, err := io.ReadFull(replies, got); err != nil || string(got) != want {
			t.Fatalf("got %q, %v", got, err)
		}
	}
	ask(relp(1, "open", []byte("relp_version=0\ncommands=syslog")), relp(1, "rsp", []byte("200 OK\nrelp_version=0\nrelp_software=shardlight\ncommands=syslog")))
	ask(relp(2, "syslog", intaketest.Syslog(sample[0])), "2 rsp 6 200 OK\n")
	g.expectSample("RELP")
	ask("3 close 0\n", "3 rsp 6 200 OK\n")
	if _, err := replies.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("after close: %v", err)
	}
}

// namesWriter records under which names memory is asked for.
type namesWriter struct {
	*intaketest.Store
	names chan string
}

func (w namesWriter) Admit(ctx context.Context, sender fair.Flow, bytes int) (func(), error) {
	w.names <- sender.Caller
	return w.Store.Admit(ctx, sender, bytes)
}

func TestASenderHasOneNameOnEveryPort(t *testing.T) {
	const name = "team@10.0.0.7"
	g := newGateway(t)
	w := namesWriter{g.store, make(chan string, 100)}
	g.service = intake.New(intake.Config{Writer: w, Caller: func(context.Context) string { return name }})
	port := intake.Port{Authorize: func(intake.Peer) (string, error) { return name, nil }}
	g.post(ingestPath, timed)
	converse(dial(t, g.listen(g.service.ServeRELP, port), nil), relp(1, "syslog", []byte("<14>m"))+relp(2, "close", nil))
	if _, err := dialGRPC(t, g.listen(g.service.ServeGRPC, port), insecure.NewCredentials()).Export(t.Context(), intaketest.OTLP(sample)); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		if got := <-w.names; got != name {
			t.Errorf("a port calls the sender %q", got)
		}
	}
}

func TestARevokedSenderIsCutOff(t *testing.T) {
	g := newGateway(t)
	var revoked atomic.Bool
	conn := dial(t, g.listen(g.service.ServeRELP, intake.Port{Authorize: func(intake.Peer) (string, error) {
		if revoked.Load() {
			return "", errors.New("revoked")
		}
		return "sender", nil
	}}), nil)
	_, _ = io.WriteString(conn, relp(1, "syslog", intaketest.Syslog(sample[0])))
	if _, err := io.ReadFull(conn, make([]byte, len("1 rsp 6 200 OK\n"))); err != nil {
		t.Fatal(err)
	}
	revoked.Store(true)
	if reply := converse(conn, relp(2, "syslog", []byte("<14>late"))); reply != "" {
		t.Errorf("got %q", reply)
	}
	g.expectSample("RELP")
}

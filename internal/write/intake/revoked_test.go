package intake_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// revocable returns a port for one sender, whom revoke revokes.
func revocable() (port intake.Port, revoke func()) {
	watched := make(chan struct{})
	var cancel func()
	port.Watch = func(ctx context.Context, _ intake.Peer) (context.Context, func()) {
		ctx, cancel = context.WithCancel(ctx)
		close(watched)
		return ctx, cancel
	}
	return port, func() { <-watched; cancel() }
}

func TestRevokingEndsASessionThatIsAlwaysInsideAMessage(t *testing.T) {
	message := "<14>" + strings.Repeat("x", 20_000)
	for protocol, frame := range map[string]string{"syslog": fmt.Sprintf("%d %s", len(message), message), "relp": relp(1, "syslog", []byte(message))} {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			serve := g.service.ServeSyslog
			if protocol == "relp" {
				serve = g.service.ServeRELP
			}
			port, revoke := revocable()
			sender, stop := g.connect(serve, port, nil)
			go func() { _, _ = io.Copy(io.Discard, sender) }()
			_, _ = io.WriteString(sender, frame+frame[:10_000])
			time.Sleep(time.Second)
			revoke()
			time.Sleep(time.Second)
			_, err := io.WriteString(sender, frame[10_000:]+frame[:10_000])
			time.Sleep(time.Second)
			stop()
			if stored := len(g.store.Records()); err == nil || stored != 1 {
				t.Errorf("%s: %d lines are stored, and a write after the revocation gave %v", protocol, stored, err)
			}
		})
	}
}

// interrupted is a body during whose last read something happens.
type interrupted struct {
	*bytes.Reader
	happen func()
}

func (b interrupted) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if b.Len() == 0 {
		b.happen()
		return n, io.EOF
	}
	return n, err
}

func TestAnUploadThatIsRevokedOnItsWayIsNotSaved(t *testing.T) {
	for _, p := range intaketest.Protocols {
		g := newGateway(t)
		ctx, revoke := context.WithCancel(t.Context())
		r := httptest.NewRequestWithContext(ctx, http.MethodPost, p.Path, interrupted{bytes.NewReader(p.Encode(sample)), revoke})
		r.Header.Set("Content-Type", p.ContentType)
		w := httptest.NewRecorder()
		g.service.ServeHTTP(w, r)
		g.expect(w, http.StatusServiceUnavailable, "revoked", 0)
	}
}

// callGRPC makes an export call with a body of its own, and returns the call's status.
func callGRPC(t *testing.T, addr string, body io.Reader) string {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+addr+"/opentelemetry.proto.collector.logs.v1.LogsService/Export", body)
	r.Header.Set("Content-Type", "application/grpc")
	reply, err := transport.RoundTrip(r)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.Header.Get("Grpc-Status") + reply.Trailer.Get("Grpc-Status")
}

func grpcMessage() []byte {
	message, _ := proto.Marshal(intaketest.OTLP(sample))
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func TestAGRPCCallThatIsRevokedOnItsWayIsNotSaved(t *testing.T) {
	g := newGateway(t)
	port, revoke := revocable()
	status := callGRPC(t, g.listen(g.service.ServeGRPC, port), io.MultiReader(
		bytes.NewReader(grpcMessage()[:9]), interrupted{bytes.NewReader(grpcMessage()[9:]), revoke}))
	if stored := len(g.store.Records()); status != "14" || stored != 0 {
		t.Errorf("status %s, with %d lines stored", status, stored)
	}
}

package intake_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/internal/write/intake"
)

// A sender that closes with unread bytes resets its connection, and loses what it has yet to send.
func TestASyslogSenderIsSentNothingAfterItsHandshake(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	server.Close() // Only its certificate is needed.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g := newGateway(t)
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	serving.Go(func() {
		_ = g.service.ServeSyslog(ctx, intake.Port{Listener: listener, TLS: &tls.Config{Certificates: server.TLS.Certificates}})
	})

	sessions := tls.NewLRUClientSessionCache(1) // A client with none is sent no ticket by Go, unlike rsyslog.
	conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, ServerName: "logs", ClientSessionCache: sessions})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, "<14>1 - h app - - - hello\n"); err != nil || conn.CloseWrite() != nil {
		t.Fatal(err)
	}
	_, _ = io.Copy(io.Discard, conn)
	if _, sent := sessions.Get("logs"); sent || len(g.store.Records()) != 1 {
		t.Errorf("%d lines are stored, and a session ticket was sent: %v", len(g.store.Records()), sent)
	}
}

package member

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds/credstest"
)

// serveTLS returns the address of a server, and the configuration of a client that trusts it.
func serveTLS(t *testing.T, maxConnections int, handler http.Handler) (address string, client *tls.Config) {
	_, credentials := credstest.New(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	env := &Env{Log: slog.New(slog.DiscardHandler), Credentials: credentials}
	server, _ := env.ServeHTTP(listener, maxConnections, handler)
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String(), &tls.Config{RootCAs: credentials.SenderTLS().ClientCAs, ServerName: "localhost"}
}

func TestClientsBeyondTheLimitOfHTTP2AreServedOverHTTP1(t *testing.T) {
	t.Parallel()
	address, config := serveTLS(t, 100*maxHTTP2Connections, LetIn(http.NotFoundHandler()))
	connect := func() (version int, leave func()) {
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true}}
		t.Cleanup(client.CloseIdleConnections)
		reply, err := client.Head("https://" + address)
		if err != nil {
			t.Fatal(err)
		}
		reply.Body.Close()
		return reply.ProtoMajor, client.CloseIdleConnections
	}
	_, leave := connect()
	for open := 1; open < maxHTTP2Connections+3; open++ {
		if version, _ := connect(); (version == 2) != (open < maxHTTP2Connections) {
			t.Fatalf("beside %d connections, a client got HTTP/%d", open, version)
		}
	}

	leave()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if version, _ := connect(); version == 2 {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("a connection that has closed still counts")
		}
	}

	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		t.Fatalf("a client that has only HTTP/2: %v", err)
	}
	conn.Close()
}

// Intake reads the windows from the request, to know how much it may leave unread.
func TestFurtherClientsThatHaveOnlyHTTP2GetNarrowerWindows(t *testing.T) {
	t.Parallel()
	address, config := serveTLS(t, 100*maxHTTP2Connections, LetIn(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		received, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, received, r.Context().Value(http.ServerContextKey).(*http.Server).HTTP2.MaxReceiveBufferPerConnection)
	})))
	body := make([]byte, http2WindowBytes)
	for open := range maxHTTP2Connections + 2 {
		transport := &http.Transport{TLSClientConfig: config.Clone(), Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP2(true)
		t.Cleanup(transport.CloseIdleConnections)
		reply, err := (&http.Client{Transport: transport}).Post("https://"+address, "", bytes.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		var received, window int
		_, err = fmt.Fscan(reply.Body, &received, &window)
		reply.Body.Close()
		if err != nil || received != len(body) || (window == 2*http2WindowBytes) != (open < maxHTTP2Connections) {
			t.Fatalf("beside %d connections, %d bytes came through a window of %d: %v", open, received, window, err)
		}
	}
}

package member

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// freezingConn reads nothing once it is frozen, as in a process that is suspended.
type freezingConn struct {
	net.Conn
	frozen *atomic.Bool
	thaw   <-chan struct{}
}

func (c freezingConn) Read(p []byte) (int, error) {
	if c.frozen.Load() {
		<-c.thaw
	}
	return c.Conn.Read(p)
}

func TestAWriteDeadlineEndsAnHTTP2ReplyThatNobodyReads(t *testing.T) {
	t.Parallel()
	var frozen atomic.Bool
	ended := make(chan int, 1)
	address, config := serveTLS(t, 8, LetIn(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		frozen.Store(true)
		err := http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Second))
		for block := make([]byte, 1<<20); err == nil; {
			_, err = w.Write(block)
		}
		ended <- r.ProtoMajor
	})))

	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: config, ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 30},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return freezingConn{conn, &frozen, t.Context().Done()}, err
		},
	}}
	go func() {
		if reply, err := client.Get("https://" + address); err == nil {
			<-t.Context().Done()
			reply.Body.Close()
		}
	}()
	select {
	case version := <-ended:
		if version != 2 {
			t.Errorf("the client spoke HTTP/%d", version)
		}
	case <-time.After(3 * time.Minute):
		t.Error("the handler is still blocked")
	}
}

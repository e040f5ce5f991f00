package intake_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake"
)

type senderKey struct{}

// http2Gateway holds each token's requests, after its first, until lifted is set.
type http2Gateway struct {
	*gateway
	lifted atomic.Bool
}

func newHTTP2Gateway(t *testing.T) *http2Gateway {
	g := &http2Gateway{gateway: newGateway(t)}
	g.service = intake.New(intake.Config{
		Writer: g.store,
		Caller: func(ctx context.Context) string { return ctx.Value(senderKey{}).(string) },
		Token:  func(sender string) string { return sender },
		Rate: func(string) uint64 {
			if g.lifted.Load() {
				return 0
			}
			return 1
		},
	})
	return g
}

func (g *http2Gateway) send(ctx context.Context, token, conn string, body io.Reader) int {
	server := &http.Server{HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 20, MaxReceiveBufferPerConnection: 2 << 20}}
	ctx = context.WithValue(context.WithValue(ctx, http.ServerContextKey, server), senderKey{}, token)
	r, w := httptest.NewRequestWithContext(ctx, http.MethodPost, ingestPath, body), httptest.NewRecorder()
	r.ProtoMajor, r.RemoteAddr = 2, conn
	g.service.ServeHTTP(w, r)
	return w.Code
}

func TestHeldHTTP2RequestsLeaveTheirConnectionOpenInBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, text := newHTTP2Gateway(t), strings.Repeat("x", 8<<20)
		// held returns how many requests are not answered at once, and how many of those are left unread.
		held := func(ctx context.Context, token, conn string, count int) (open, unread int) {
			bodies, ended := make([]*strings.Reader, count), make([]atomic.Bool, count)
			for i := range count {
				bodies[i] = strings.NewReader(text)
				go func() {
					if status := g.send(ctx, token, conn, bodies[i]); status != http.StatusServiceUnavailable {
						t.Errorf("got %d", status)
					}
					ended[i].Store(true)
				}()
				time.Sleep(10 * time.Millisecond)
				synctest.Wait()
			}
			for i := range count {
				if !ended[i].Load() {
					open++
					unread += min(bodies[i].Len(), 1)
				}
			}
			return open, unread
		}
		g.send(t.Context(), "flood", "a", strings.NewReader(timed))
		g.send(t.Context(), "other", "a", strings.NewReader(timed))
		for range 2 { // The room comes back.
			ctx, cancel := context.WithCancel(t.Context())
			if open, unread := held(ctx, "flood", "a", 40); open < 16 || open > 19 || unread != 1 {
				t.Errorf("%d requests are held, and %d of them are unread", open, unread)
			}
			if open, _ := held(ctx, "flood", "b", 1); open != 1 {
				t.Error("the flood has another connection's only request refused")
			}
			if open, _ := held(ctx, "other", "a", 4); open != 4 {
				t.Error("the flood has another token's requests refused")
			}
			cancel()
			synctest.Wait()
		}
	})
}

func TestSmallHeldHTTP2RequestsAreBoundedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, mostHeld = 6000, 144 << 20 / (32 << 10)
		g := newHTTP2Gateway(t)
		g.send(t.Context(), "flood", "a", strings.NewReader(timed))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go g.send(ctx, "flood", "a", io.MultiReader(strings.NewReader(timed))) // Of unknown length, it takes the window.
		synctest.Wait()
		var refused atomic.Int64
		send := func() {
			g.send(ctx, "flood", "a", strings.NewReader(timed))
			refused.Add(1)
		}
		for range count {
			go send()
		}
		time.Sleep(time.Second)
		held := count - refused.Load()
		if held > mostHeld || held < mostHeld/2 {
			t.Errorf("%d requests are held", held)
		}
		go send()
		synctest.Wait()
		if count+1-refused.Load() != held {
			t.Error("a request for which there is no room waits all the same")
		}
	})
}

func TestHeldHTTP2RequestsOfManyConnectionsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, text := newHTTP2Gateway(t), strings.Repeat("x", 1<<20)
		g.send(t.Context(), "flood", "a", strings.NewReader(timed))
		var heldMiB atomic.Int64
		for conn := range 1500 {
			heldMiB.Add(1)
			go func() {
				g.send(t.Context(), "flood", fmt.Sprint(conn), strings.NewReader(text))
				heldMiB.Add(-1)
			}()
		}
		time.Sleep(time.Second)
		if heldMiB.Load() > 320 {
			t.Errorf("%d MiB wait in the connections' windows", heldMiB.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestABodyThatWasReadAheadIsSavedWholeOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newHTTP2Gateway(t)
		want := []string{"m"}
		g.send(t.Context(), "t", "a", strings.NewReader(timed))
		var senders sync.WaitGroup
		send := func(status int, body io.Reader) {
			senders.Go(func() {
				if got := g.send(t.Context(), "t", "a", body); got != status {
					t.Errorf("got %d, want %d", got, status)
				}
			})
			synctest.Wait()
		}
		slow, rest := io.Pipe()
		for i, size := range []int{1e6, 10, 32<<10 - 3, 32 << 10, 500_000} {
			message := fmt.Sprint(i, "-", strings.Repeat("x", size), "y")
			send(http.StatusOK, io.MultiReader(strings.NewReader(message))) // of unknown length
			send(http.StatusOK, strings.NewReader(message))
			send(http.StatusServiceUnavailable, io.MultiReader(strings.NewReader(message), iotest.ErrReader(io.ErrUnexpectedEOF)))
			want = append(want, message, message)
		}
		send(http.StatusOK, io.MultiReader(strings.NewReader(strings.Repeat("z", 100_000)), slow))
		want = append(want, strings.Repeat("z", 200_000))
		time.Sleep(time.Second)
		g.lifted.Store(true)
		time.Sleep(time.Second)
		_, _ = io.WriteString(rest, strings.Repeat("z", 100_000))
		rest.Close()
		senders.Wait()
		if got := g.store.Messages(); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			t.Errorf("the %d lines that are stored are not the %d that were sent", len(got), len(want))
		}
	})
}

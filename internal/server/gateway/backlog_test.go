package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// BenchmarkQuietSenders times the acknowledgements of 50 senders with 5 lines a second, while 4,000
// others replay a backlog as fast as they are let. Behind a proxy, all have one address.
func BenchmarkQuietSenders(b *testing.B) {
	b.Run("direct", func(b *testing.B) {
		quietBesideBacklog(b, func(sender int) net.IP { return net.IPv4(127, 1, byte(sender/250), byte(1+sender%250)) })
	})
	b.Run("proxy", func(b *testing.B) {
		quietBesideBacklog(b, func(int) net.IP { return net.IPv4(127, 0, 0, 1) })
	})
}

func quietBesideBacklog(b *testing.B, addressOf func(sender int) net.IP) {
	const (
		noisySenders, noisyLines = 4000, 500
		quietSenders, quietLines = 50, 5
		warmUp, measured         = 5 * time.Second, 20 * time.Second
	)
	c := clustertest.Start(b, clustertest.Options{})
	ctx, cancel := context.WithTimeout(b.Context(), warmUp+measured)
	defer cancel()
	start := time.Now().Add(warmUp)
	newSender := func(sender int) (send func(body []byte) bool) {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: addressOf(sender)}}
		transport := &http.Transport{DialContext: dialer.DialContext}
		b.Cleanup(transport.CloseIdleConnections)
		return func(body []byte) bool {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.URL()+"/api/v1/ingest", bytes.NewReader(body))
			request.Header.Set("Content-Type", "application/x-ndjson")
			reply, err := transport.RoundTrip(request)
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			_, _ = io.Copy(io.Discard, reply.Body) // only so that the connection is kept
			return reply.StatusCode == http.StatusOK
		}
	}

	var senders sync.WaitGroup
	var replayed atomic.Int64
	backlog := make([][]byte, 256)
	for i := range backlog {
		backlog[i] = paymentLines(noisyLines)
	}
	for sender := range noisySenders {
		send := newSender(sender)
		senders.Go(func() {
			for ctx.Err() == nil {
				if send(backlog[rand.IntN(len(backlog))]) && time.Now().After(start) {
					replayed.Add(noisyLines)
				}
			}
		})
	}
	waits := make([][]time.Duration, quietSenders)
	for i := range quietSenders {
		send := newSender(noisySenders + i)
		senders.Go(func() {
			for time.Sleep(rand.N(time.Second)); ctx.Err() == nil; time.Sleep(time.Second) {
				sent := time.Now()
				for saved := false; !saved && ctx.Err() == nil; {
					saved = send(paymentLines(quietLines))
				}
				if time.Now().After(start) { // One that the end cut short counts with what it had waited.
					waits[i] = append(waits[i], time.Since(sent))
				}
			}
		})
	}
	senders.Wait()

	all := slices.Sorted(slices.Values(slices.Concat(waits...)))
	b.ReportMetric(float64(all[len(all)/2].Milliseconds()), "quiet-p50-ms")
	b.ReportMetric(float64(all[len(all)*99/100].Milliseconds()), "quiet-p99-ms")
	b.ReportMetric(float64(replayed.Load())/measured.Seconds(), "backlog-lines/s")
	b.ReportMetric(c.Gateways[0].Metrics()["process_resident_memory_bytes"]/(1<<20), "gateway-MiB")
}

func paymentLines(n int) (body []byte) {
	for range n {
		body = fmt.Appendf(body, `{"level":"info","service":"checkout","host":"web-%d","trace":"%016x","message":`+
			`"request %d for order %d of customer %d was handled in %d ms by the payments backend, after %d retries of the inventory call"}`+"\n",
			rand.IntN(40), rand.Uint64(), rand.IntN(1e6), rand.IntN(1e6), rand.IntN(1e5), rand.IntN(900), rand.IntN(3))
	}
	return body
}

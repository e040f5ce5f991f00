package client_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// farFromItsNodes answers probes at once, and anything else after a second.
func farFromItsNodes(then script) script {
	return func(w io.Writer, r *http.Request) {
		if r.Method == http.MethodHead {
			fmt.Fprint(w, "HTTP/1.1 200 OK\r\nConnection: close\r\n"+api.DelayHeader+": 300ms\r\n\r\n")
			return
		}
		delayed(time.Second, answering(then))(w, r)
	}
}

// judgedSlow refuses reads, unless it is the last resort.
func judgedSlow(w io.Writer, r *http.Request) {
	if r.Header.Get(api.LastResortHeader) != "" {
		answering(whole)(w, r)
		return
	}
	fmt.Fprint(w, "HTTP/1.1 429 Busy\r\nConnection: close\r\nContent-Length: 0\r\n"+api.SlowHeader+": true\r\n\r\n")
}

func TestReadsLeaveASlowGateway(t *testing.T) {
	dead := func(w io.Writer, _ *http.Request) { w.(io.Closer).Close() }
	for name, gateways := range map[string][]script{
		"far from the client":    {delayed(300*time.Millisecond, answering(whole)), answering(whole)},
		"far from its nodes":     {farFromItsNodes(whole), answering(whole)},
		"frozen":                 {frozen, answering(whole)},
		"judged slow":            {judgedSlow, answering(whole)},
		"judged slow, and alone": {judgedSlow},
		"beside a dead one":      {judgedSlow, dead},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, start := scripted(t, gateways...), time.Now()
			for range 5 {
				lines, summary, err := c.SearchAll(t.Context(), client.SearchRequest{})
				if err != nil || len(lines) != 1 || summary.Status != api.Complete || time.Since(start) > 100*time.Millisecond {
					t.Fatalf("%s: after %v, got %v, %+v, %v", name, time.Since(start), lines, summary, err)
				}
			}
		})
	}
}

func TestAWriteFinishesAtASlowGatewayAndTheNextGoesElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accept := func(w io.Writer, _ *http.Request) { fmt.Fprint(w, `{"accepted":0}`) }
		var slow, quick atomic.Int32
		c := scripted(t, counting(&slow, farFromItsNodes(accept)), counting(&quick, answering(accept)))
		for i := range 5 {
			if _, err := c.Ingest(t.Context(), client.IngestRequest{Key: fmt.Sprint(i)}); err != nil {
				t.Fatal(err)
			}
		}
		if slow.Load() != 1 || quick.Load() != 4 {
			t.Errorf("%d writes went to the slow gateway, and %d to the quick one", slow.Load(), quick.Load())
		}
	})
}

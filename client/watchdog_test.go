package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/client"
)

// counting adds the reads that reach a gateway, and not its probes, to reads.
func counting(reads *atomic.Int32, then script) script {
	return func(w io.Writer, r *http.Request) {
		if r.Method != http.MethodHead {
			reads.Add(1)
		}
		then(w, r)
	}
}

func delayed(d time.Duration, then script) script {
	return func(w io.Writer, r *http.Request) { time.Sleep(d); then(w, r) }
}

func TestAReadMovesToALiveGatewayAtAQuarterOfItsTimeout(t *testing.T) {
	halfALine := deaf(func(w io.Writer, _ *http.Request) { fmt.Fprint(w, replyHead+lineJSON("b")[:20]) })
	for _, first := range []script{frozen, halfALine} {
		synctest.Test(t, func(t *testing.T) {
			var reads atomic.Int32
			c := scripted(t, first, counting(&reads, frozen), counting(&reads, frozen), answering(whole))
			for _, want := range []time.Duration{500 * time.Millisecond, 0} {
				start := time.Now()
				lines, _, err := c.SearchAll(t.Context(), client.SearchRequest{})
				if err != nil || len(lines) != 1 || lines[0].ID != "a" || time.Since(start) != want || reads.Load() != 0 {
					t.Errorf("after %v and %d reads of frozen spares, got %v, %v", time.Since(start), reads.Load(), lines, err)
				}
			}
		})
	}
}

func TestAnOverloadedClusterGetsEachReadOnce(t *testing.T) {
	for name, gateways := range map[string][2]script{
		"slow nodes":             {answering(delayed(1900*time.Millisecond, whole)), answering(whole)},
		"slow gateways":          {delayed(1500*time.Millisecond, answering(whole)), delayed(1500*time.Millisecond, answering(whole))},
		"a slightly quicker one": {delayed(1500*time.Millisecond, answering(whole)), delayed(800*time.Millisecond, answering(whole))},
	} {
		synctest.Test(t, func(t *testing.T) {
			var reads atomic.Int32
			_, _, err := scripted(t, counting(&reads, gateways[0]), counting(&reads, gateways[1])).SearchAll(t.Context(), client.SearchRequest{})
			if err != nil || reads.Load() != 1 {
				t.Errorf("%s: %d reads, and %v", name, reads.Load(), err)
			}
		})
	}
}

// The first gateway wakes at each moment around the move. The second has other lines, so a mixture would show.
func TestAnAnswerComesWholeFromOneGateway(t *testing.T) {
	sending := func(prefix string) script {
		return answering(func(w io.Writer, _ *http.Request) {
			for i := range 3 {
				fmt.Fprint(w, lineJSON(fmt.Sprint(prefix, i)))
				time.Sleep(600 * time.Millisecond)
			}
			fmt.Fprint(w, completeSummary)
		})
	}
	// Beside frozen spares the move comes from the watchdog, and otherwise from the first check of the gateway's speed.
	for moveAt, spares := range map[int][]script{100: {sending("b")}, 500: {frozen, frozen, sending("b")}} {
		seen := map[string]bool{}
		for i := range 100 {
			synctest.Test(t, func(t *testing.T) {
				pause := time.Duration(moveAt-1+i%3) * time.Millisecond
				c := scripted(t, append([]script{deaf(delayed(pause, sending("a")))}, spares...)...)
				lines, _, err := c.SearchAll(t.Context(), client.SearchRequest{})
				ids := ""
				for _, l := range lines {
					ids += l.ID
				}
				seen[ids] = true
				if err != nil || ids != "a0a1a2" && ids != "b0b1b2" {
					t.Errorf("after a pause of %v, got %q, %v", pause, ids, err)
				}
			})
		}
		if len(seen) != 2 {
			t.Errorf("around %d ms, got only %v", moveAt, seen)
		}
	}
}

func TestAReadReturnsToAPausedGatewayIfTheSpareRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unready := func(w io.Writer, _ *http.Request) {
			fmt.Fprint(w, "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
		}
		if lines, _, err := scripted(t, delayed(time.Second, answering(whole)), unready).SearchAll(t.Context(), client.SearchRequest{}); err != nil || len(lines) != 1 {
			t.Errorf("got %v, %v", lines, err)
		}
	})
}

func TestADistantSpareIsReachedWithAShortTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, frozen, delayed(900*time.Millisecond, answering(whole)))
		if _, _, err := c.SearchAll(t.Context(), client.SearchRequest{Timeout: 50 * time.Millisecond}); err != nil {
			t.Error(err)
		}
	})
}

func TestAnExportWaitsOnceForManyFrozenGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		_, _, err := scripted(t, frozen, frozen, frozen).SearchAll(t.Context(), client.SearchRequest{Timeout: time.Hour})
		if err == nil || errors.Is(err, client.ErrNoSummary) || time.Since(start) != 20*time.Second {
			t.Errorf("after %v, got %v", time.Since(start), err)
		}
	})
}

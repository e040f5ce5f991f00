package client_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

const replyHead = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"

// script answers one request on a connection that stays open.
type script func(w io.Writer, r *http.Request)

func frozen(io.Writer, *http.Request) {}

// answering replies to probes at once, and to a read as then does.
func answering(then script) script {
	return func(w io.Writer, r *http.Request) {
		fmt.Fprint(w, replyHead)
		if r.Method != http.MethodHead {
			then(w, r)
			w.(io.Closer).Close()
		}
	}
}

// deaf answers no probe, as behind a full link.
func deaf(then script) script {
	return func(w io.Writer, r *http.Request) {
		if r.Method != http.MethodHead {
			then(w, r)
		}
	}
}

func whole(w io.Writer, _ *http.Request) { fmt.Fprint(w, lineJSON("a")+completeSummary) }

// scripted returns a client of gateways that need no real network or clock.
func scripted(t *testing.T, gateways ...script) *client.Client {
	var urls []string
	for i := range gateways {
		urls = append(urls, fmt.Sprintf("http://g%d", i))
	}
	c := newClient(t, urls...)
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the scripts of abandoned probes to end
	c.Transport().Proxy = nil
	c.Transport().DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			if r, err := http.ReadRequest(bufio.NewReader(far)); err == nil && r.ParseForm() == nil {
				gateways[address[1]-'0'](far, r)
			}
			_, _ = io.Copy(io.Discard, far)
		}()
		return near, nil
	}
	return c
}

func TestAReadKeepsItsTimeoutBesideFrozenGateways(t *testing.T) {
	const timeout = 500 * time.Millisecond
	midway := deaf(func(w io.Writer, _ *http.Request) { fmt.Fprint(w, replyHead+lineJSON("a")) })
	for name, test := range map[string]struct {
		gateways []script
		within   time.Duration
	}{
		"one":          {[]script{frozen}, timeout + time.Second},
		"after a line": {[]script{midway}, timeout + time.Second},
		"many":         {[]script{frozen, frozen, frozen, frozen, frozen}, timeout + 2*time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			_, _, searchErr := scripted(t, test.gateways...).SearchAll(t.Context(), client.SearchRequest{Timeout: timeout})
			searched := time.Now()
			_, countErr := scripted(t, test.gateways...).Count(t.Context(), client.CountRequest{Timeout: timeout})
			if err := errors.Join(searchErr, countErr); searchErr == nil || countErr == nil || searched.Sub(start) > test.within || time.Since(searched) > test.within {
				t.Errorf("%s: after %v and %v, got %v", name, searched.Sub(start), time.Since(searched), err)
			}
		})
	}
}

func TestAReadPastItsTimeoutIsNotCutWhileItCanGoOn(t *testing.T) {
	late := answering(func(w io.Writer, r *http.Request) { time.Sleep(3 * time.Second); whole(w, r) })
	distant := func(w io.Writer, r *http.Request) { time.Sleep(1800 * time.Millisecond); answering(whole)(w, r) }
	trickling := deaf(func(w io.Writer, r *http.Request) {
		fmt.Fprint(w, replyHead)
		for range 5 {
			time.Sleep(700 * time.Millisecond)
			fmt.Fprint(w, lineJSON("a"))
		}
		whole(w, r)
		w.(io.Closer).Close()
	})
	for name, test := range map[string]struct {
		gateways []script
		pause    time.Duration
	}{
		"a spare gateway": {gateways: []script{frozen, answering(whole)}},
		"a late gateway":  {gateways: []script{late}},
		"a distant one":   {gateways: []script{distant, distant, distant}},
		"a slow link":     {gateways: []script{trickling}},
		"a slow caller":   {[]script{trickling}, 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			stream, err := scripted(t, test.gateways...).Search(t.Context(), client.SearchRequest{Timeout: 50 * time.Millisecond})
			if err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			time.Sleep(test.pause)
			if _, _, err := stream.All(); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestADeleteThatOnlyCountsLeavesAFrozenGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := scripted(t, frozen, func(w io.Writer, _ *http.Request) {
			fmt.Fprint(w, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n{}")
		})
		if err := c.Call(t.Context(), http.MethodPost, "/api/v1/admin/delete", api.DeleteRequest{Query: "a", AllTime: true}, new(api.DeleteReply)); err != nil {
			t.Error(err)
		}
	})
}

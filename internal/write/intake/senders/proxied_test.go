//go:build external

package senders

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAClientThatSniffsBehindATLSBalancer(t *testing.T) {
	t.Parallel()
	for name, rewrite := range map[string]func(*httputil.ProxyRequest){
		"that keeps the host":    func(r *httputil.ProxyRequest) { r.Out.Host = r.In.Host },
		"that forwards the host": (*httputil.ProxyRequest).SetXForwarded,
		"that hides the host":    func(r *httputil.ProxyRequest) { r.Out.Header.Set("X-Forwarded-For", "192.0.2.7") },
	} {
		t.Run(name, func(t *testing.T) {
			to := plainTarget(clustertest.Start(t, clustertest.Options{}))
			gateway, err := url.Parse(to.URL)
			must(t, err)
			balancer := httptest.NewTLSServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
				r.SetURL(gateway)
				rewrite(r)
			}})
			t.Cleanup(balancer.Close)
			to.URL, to.CA = balancer.URL, filepath.Join(t.TempDir(), "ca.pem")
			must(t, os.WriteFile(to.CA, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: balancer.Certificate().Raw}), 0o600))
			s := sender{"node", "sniffing", false}
			s.start(t, to)
			s.await(t, to)
		})
	}
}

// Every request is saved at one gateway, loses its reply, and is retried at another.
func TestACollectorWhoseRepliesAreLostRepeatsNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Gateways: 2})
	var tried sync.Map
	var unanswered atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, isRetry := tried.LoadOrStore(sha256.Sum256(body), true)
		gateway := c.Gateways[1]
		if !isRetry {
			gateway = c.Gateways[0]
			unanswered.Add(1)
		}
		out, _ := http.NewRequestWithContext(r.Context(), r.Method, gateway.URL+r.URL.Path, bytes.NewReader(body))
		out.Header = r.Header
		reply, err := http.DefaultClient.Do(out)
		if err != nil || reply.Body.Close() != nil || reply.StatusCode != http.StatusOK || !isRetry {
			panic(http.ErrAbortHandler)
		}
		unanswered.Add(-1)
	}))
	t.Cleanup(proxy.Close)
	s, to := sender{"otelcol", "http", true}, plainTarget(c)
	to.URL = proxy.URL
	s.start(t, to)
	s.await(t, to)
	clustertest.Eventually(t, "every retry", func() error {
		if n := unanswered.Load(); n > 0 {
			return fmt.Errorf("%d requests have had no reply", n)
		}
		return nil
	})
	if repeats := s.await(t, to); repeats > 0 {
		t.Errorf("%d lines were repeated", repeats)
	}
}

package gateway_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// switchable is a way to a gateway that drops connections while it is down.
func switchable(t *testing.T, gateway string, down *atomic.Bool) string {
	target, _ := url.Parse(gateway) // The test's cluster gave it.
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestGatewaysOfTwoClustersAreRefused(t *testing.T) {
	t.Parallel()
	eu, us := clustertest.Start(t, clustertest.Options{}), clustertest.Start(t, clustertest.Options{})
	log := filepath.Join(t.TempDir(), "app.log")
	if err := os.WriteFile(log, []byte("a line\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"search", "*"}, {"count", "*"}, {"tail", "*"}, {"status"}, {"admin", "delete", "*"}, {"admin", "rate"}} {
		clustertest.Eventually(t, args[0]+" to be refused", func() error { // On a busy machine a gateway may not answer in time to be checked.
			if r := clustertest.Run(t, nil, append(args, "--url", eu.URL()+","+us.URL())...); r.Code == 0 || !strings.Contains(r.Stderr, "different clusters") {
				return errors.New(r.Stdout + r.Stderr)
			}
			return nil
		})
	}
	clustertest.Eventually(t, "ship to be refused", func() error {
		if r := clustertest.Run(t, nil, "ship", log, "--url", eu.URL()+","+us.URL()); r.Code == 0 || !strings.Contains(r.Stderr, "different clusters") {
			return errors.New(r.Stdout + r.Stderr)
		}
		return nil
	})

	// A gateway that was down at first must not take the lines in a failover.
	var euDown, usDown atomic.Bool
	usDown.Store(true)
	c, err := client.New(client.Config{URLs: []string{switchable(t, eu.URL(), &euDown), switchable(t, us.URL(), &usDown)}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	request := client.IngestRequest{Body: []byte("stray\n"), Key: "key", Params: url.Values{"sent_at": {client.Time(time.Now())}}}
	clustertest.Eventually(t, "a line to be saved", func() error {
		_, err := c.Ingest(t.Context(), request)
		return err
	})
	euDown.Store(true)
	usDown.Store(false)
	if _, err := c.Ingest(t.Context(), request); !errors.Is(err, client.ErrSeveralClusters) {
		t.Errorf("a failover to another cluster gave %v", err)
	}
	if r := us.Run("count", "stray", "--timeout", "1m"); r.Stdout != "0\n" {
		t.Errorf("the other cluster has %+v", r)
	}
}

func TestAGatewayVouchesOnlyForItsClustersAddresses(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	own := strings.TrimPrefix(c.URL(), "http://")
	vouched := func(asked string) string {
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodHead, c.URL()+"/healthz", nil) // The test's cluster gave the URL.
		r.Header.Set(api.GatewaysHeader, asked)
		reply, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		reply.Body.Close()
		return strings.Join(api.GatewayAddresses(reply.Header), " ")
	}
	clustertest.Eventually(t, "the gateway to be listed", func() error {
		if got := vouched("elsewhere:7480, " + own); got != own {
			return errors.New(got)
		}
		return nil
	})
	if got := vouched("elsewhere:7480"); got != "" {
		t.Errorf("it told of %s", got)
	}
}

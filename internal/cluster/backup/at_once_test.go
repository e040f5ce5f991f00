package backup_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestTwoRestoresAtOnceStoreNoLineTwice(t *testing.T) {
	t.Parallel()
	backups := []string{t.TempDir(), t.TempDir()}
	c := clustertest.Start(t, clustertest.Options{Shards: 3, Gateways: 2})
	for range 30 {
		c.Ingest(client.IngestRequest{Body: []byte(`{"time":"2027-01-01T00:00:01Z","message":"unkeyed"}`)})
	}
	saved, _ := everything(t, c) // more than were sent, if a request was retried
	run(t, c, 0, "Backed up", "backup", backups[0])
	successor := rebuilt(t, backups[0])
	run(t, successor, 0, "Backed up", "backup", backups[1])
	successor.Stop()
	expireAll(t, c)

	var restoring sync.WaitGroup
	var ready atomic.Int32
	bothReady := make(chan struct{})
	for i := range backups {
		arrive := sync.OnceFunc(func() {
			if ready.Add(1) == 2 {
				close(bothReady)
			}
		})
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Gateways[i].Flag("--listen")})
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/write") {
				arrive()
				<-bothReady
			}
			proxy.ServeHTTP(w, r)
		}))
		defer front.Close()
		restoring.Go(func() {
			defer arrive()
			if r := c.Run("restore", "--yes", backups[i], backups[1-i], "--url", front.URL); r.Code != 0 {
				t.Errorf("%+v", r)
			}
		})
	}
	restoring.Wait()
	c.WaitHealthy()
	lines, _ := everything(t, c)
	if len(saved) < 30 || len(lines) != len(saved) {
		t.Errorf("%d of %d lines are back", len(lines), len(saved))
	}
	expectCount(t, c, "unkeyed", len(lines))
}

package backup_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// refusingReads returns the URL of a proxy for the gateway, which refuses the pages of a backup that isRefused picks.
func refusingReads(t *testing.T, c *clustertest.Cluster, isRefused func(shard int, isFirstPage bool) bool) string {
	gateway, _ := url.Parse(c.URL())
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var at struct{ Shard, Node int }
		if strings.HasSuffix(r.URL.Path, "/read") && json.Unmarshal(body, &at) == nil && isRefused(at.Shard, at.Node == 0) {
			http.Error(w, `{"error":"interrupted"}`, http.StatusBadRequest)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return front.URL
}

// moveEveryReplica puts three new nodes in the place of a cluster's three, which then stop.
func moveEveryReplica(t *testing.T, c *clustertest.Cluster) {
	old, names := slices.Clone(c.Nodes), []string(nil)
	for i, node := range old {
		names = append(names, node.Name)
		c.NewNode(fmt.Sprint("new", i), "--zone", node.Flag("--zone")).Start()
	}
	c.WaitFor("the new nodes", func(s *api.Cluster) bool { return len(s.Nodes) == 2*len(old) })
	clustertest.Eventually(t, "the drain", func() error {
		if result := c.Run(slices.Concat([]string{"admin", "drain"}, names)...); result.Code != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	c.WaitFor("the replicas to move", func(s *api.Cluster) bool {
		for _, shard := range s.Shards {
			if slices.ContainsFunc(shard.Replicas, func(name string) bool { return slices.Contains(names, name) }) {
				return false
			}
		}
		return s.Healthy
	})
	clustertest.KillAll(old)
}

// The backup has all of shard 1, and the start of shard 0 in the order of a replica that has gone.
func TestABackupResumesAfterEveryReplicaHasMoved(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 2})
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 200_000)
	for i := range 32 { // Each shard gets more than a page.
		_, _ = random.Read(noise) // It never fails.
		body := fmt.Appendf(nil, `{"time":%q,"message":"%x"}`, client.Time(epoch.Add(time.Duration(i))), noise)
		c.Ingest(client.IngestRequest{Body: body, Key: fmt.Sprint(i)})
	}
	want, _ := everything(t, c)
	var resumed atomic.Bool
	front := refusingReads(t, c, func(shard int, isFirstPage bool) bool {
		if resumed.Load() {
			return shard == 1 // Only the file that is already there can supply it.
		}
		return shard == 0 && !isFirstPage
	})
	run(t, c, 1, "shards left: 1", "backup", dir, "--url", front)

	moveEveryReplica(t, c)
	resumed.Store(true)
	run(t, c, 0, fmt.Sprintf("Backed up %d lines", len(want)), "backup", dir, "--url", front)
	c.Stop()

	c = clustertest.Start(t, clustertest.Options{Shards: 2})
	run(t, c, 0, "Restored", "restore", "--yes", dir)
	if got, _ := everything(t, c); len(want) == 0 || !cmp.Equal(want, got) {
		t.Errorf("restored %d lines of %d, or changed some", len(got), len(want))
	}
}

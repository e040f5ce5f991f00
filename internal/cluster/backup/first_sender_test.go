package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// sendPrecise makes one try at 20 lines whose times are their key, and reports whether they were saved.
func sendPrecise(t *testing.T, c *clustertest.Cluster, patience time.Duration) bool {
	var body []byte
	for i := range int64(20) {
		body = fmt.Appendf(body, `{"time":%q,"message":"precise %d"}`+"\n", time.Unix(1798761600+i, (i+3)*(i+5)*7_654_321%1e9).Format(time.RFC3339Nano), i)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.URL()+"/api/v1/ingest", bytes.NewReader(body))
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusOK
}

func TestARetryWaitsForTheDeletesOfARestore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, old, "secret")
	deleteSoon(t, old, "secret 1")
	if !sendPrecise(t, old, time.Minute) {
		t.Fatal("the first try is refused")
	}
	run(t, old, 0, "Backed up", "backup", dir)
	old.Stop()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 1, "interrupted", "restore", "--yes", "--url", breakOff(t, c, "commit-deletion", 0), dir)
	sendPrecise(t, c, time.Second)
	run(t, c, 0, "Restored", "restore", "--yes", dir)
	if !sendPrecise(t, c, time.Minute) {
		t.Error("the retry is refused after the restore")
	}
	expectCountIn(t, c, "default", "precise", 20)
}

func TestAPreciseRetryIsKnownAcrossADeleteOfOtherLines(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "secret")
	for _, query := range []string{"", "secret 1", "secret 2", "precise", "secret 3"} {
		if query != "" {
			deleteSoon(t, c, query)
		}
		if !sendPrecise(t, c, time.Minute) {
			t.Fatalf("the request is refused after the delete of %q", query)
		}
		expectCountIn(t, c, "default", "precise", 20)
	}
}

package spanning

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestALogQLTailShowsEachClustersCopyOfALine(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{InMemory: true, Shards: 1}
	eu, us := clustertest.Start(t, options), clustertest.Start(t, options)
	way := newLink(t, us.URL())
	eu.Apply(fmt.Sprintf("clusters: {self: eu, remotes: {us: {urls: ['%s']}}}", way.URL))
	at := time.Now().UTC().Format(time.RFC3339Nano)
	ship := func(c *clustertest.Cluster, message string) {
		c.Ingest(client.IngestRequest{Body: fmt.Appendf(nil, `{"time":%q,"app":"web","message":%q}`, at, message), Key: message})
	}
	ship(eu, "twin")

	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	conn, _, err := websocket.Dial(ctx, eu.URL()+"/loki/api/v1/tail?"+with(nil, "query", `{app="web"}`, "cluster", "*").Encode(), nil) //nolint:bodyclose // Dial does
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(websocket.StatusNormalClosure, "")
	var all string
	await := func(text string) {
		for !strings.Contains(all, text) {
			_, message, err := conn.Read(ctx)
			if err != nil {
				t.Fatalf("awaiting %q after %s: %v", text, all, err)
			}
			all += string(message)
		}
	}
	await("twin")
	ship(us, "twin") // It has the ID of the stored line that has just been shown.
	way.cut(true)
	await("of us")
	ship(us, "meanwhile")
	way.cut(false)
	await("meanwhile")
	if strings.Count(all, "twin") != 2 || strings.Count(all, "meanwhile") != 1 {
		t.Error("want each of three lines once, and got", all)
	}
}

package loki_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/read/loki"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAReplyIsPartOfTheSearchMemoryUntilItIsRead(t *testing.T) {
	t.Parallel()
	c := start(t)
	const lines, lineBytes = 200, 100 << 10
	for i := range int64(lines) {
		c.push(entry{origin + i, strings.Repeat("long ", lineBytes/5), labels{"app": "web"}})
	}
	gateway := c.Gateways[0]
	awaitMemory := func(what string, holds func(bytes float64) bool) {
		clustertest.Eventually(t, what, func() error {
			if bytes := gateway.Metrics()["shardlight_search_memory_bytes"]; !holds(bytes) {
				return fmt.Errorf("searches hold %.0f bytes", bytes)
			}
			return nil
		})
	}
	unread, err := http.Get(fmt.Sprint(c.URL(), loki.Prefix, "query_range?query=%7B%7D&timeout=2m&limit=1000&start=", origin))
	if err != nil {
		t.Fatal(err)
	}
	awaitMemory("the reply to be counted", func(bytes float64) bool { return bytes >= lines*lineBytes })
	unread.Body.Close()
	awaitMemory("its memory to be free", func(bytes float64) bool { return bytes == 0 })

	gateway.Stop()
	gateway.Argv = append(gateway.Argv, "--search-memory-mib=80")
	gateway.Start()
	c.WaitHealthy()
	c.expect("query_range?query={}&limit=1000", http.StatusBadRequest, "over 16 MiB")
	c.expect("query_range?query={}&limit=10", http.StatusOK, "long long")
	c.expect("labels", http.StatusOK, `["app","service_name"]`)
}

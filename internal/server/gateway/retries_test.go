package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// A refusal's notice is not waited for long, and a busy machine may lose it. So each
// case is tried until it holds, with a first copy that is known to be stored.
func TestARefusedRequestIsStoredOnceThoughItsGatewayDoesNotGetTheRetry(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Shards: 1, Gateways: 2})
	first, second := c.Gateways[0], c.Gateways[1]
	post := func(to *clustertest.Member, body string) int {
		response, err := http.Post(to.URL+"/api/v1/ingest", "application/json", strings.NewReader(body))
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
	expectOne := func(word string) error {
		if r := c.Run("search", "--timeout", "1m", word); r.Code != 0 || strings.Count(r.Stdout, word) != 1 {
			return fmt.Errorf("the search gives %+v", r)
		}
		return nil
	}
	try := 0
	storedOnce := func(between func() (retryAt *clustertest.Member)) error {
		try++
		word := fmt.Sprint("order", try)
		body := fmt.Sprintf(`{"time":%q,"message":%q}`, time.Now().Add(-time.Minute).Format(time.RFC3339), word)
		resume := c.PauseShard(0)
		status := post(first, body)
		resume()
		c.WaitHealthy()
		if err := expectOne(word); status != http.StatusServiceUnavailable || err != nil {
			return fmt.Errorf("the first try got %d, and is not stored: %w", status, err)
		}
		retryAt := between()
		clustertest.Eventually(t, "the retry", func() error {
			if status := post(retryAt, body); status != http.StatusOK {
				return fmt.Errorf("status %d", status)
			}
			return nil
		})
		return expectOne(word)
	}
	clustertest.Eventually(t, "a retry at another gateway", func() error {
		return storedOnce(func() *clustertest.Member { return second })
	})
	second.Stop()
	clustertest.Eventually(t, "a retry after a restart of the only gateway", func() error {
		return storedOnce(func() *clustertest.Member {
			first.Stop()
			first.Start()
			return first
		})
	})
}

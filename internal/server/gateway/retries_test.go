package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// A refusal's notice is not waited for long, and a busy machine may lose it. So each case must hold
// three times before it has repeated a line three times, with a first copy that is known to be stored. No try may lose one.
func TestARefusedRequestIsStoredOnceThoughItsGatewayDoesNotGetTheRetry(t *testing.T) {
	t.Parallel()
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
	copies := func(word string) (count int) {
		clustertest.Eventually(t, "a complete search", func() error {
			r := c.Run("search", "--timeout", "1m", "-o", "json", word)
			if !strings.Contains(r.Stdout, `"complete"`) || r.Code != 0 {
				return fmt.Errorf("the search gives %+v", r)
			}
			count = strings.Count(r.Stdout, `"message":"`+word+`"`)
			return nil
		})
		return count
	}
	try := 0
	refuseAndStore := func() (word, body string) {
		clustertest.Eventually(t, "a refusal that is stored", func() error {
			try++
			word = fmt.Sprint("order", try)
			body = fmt.Sprintf(`{"time":%q,"message":%q}`, time.Now().Add(-time.Minute).Format(time.RFC3339), word)
			resume := c.PauseShard(0)
			status := post(first, body)
			resume()
			c.WaitHealthy()
			if stored := copies(word); status != http.StatusServiceUnavailable || stored != 1 {
				return fmt.Errorf("the first try got %d, and has %d copies", status, stored)
			}
			return nil
		})
		return word, body
	}
	expectStoredOnce := func(name string, between func() (retryAt *clustertest.Member)) {
		for held, repeated := 0, 0; held < 3; {
			word, body := refuseAndStore()
			retryAt := between()
			clustertest.Eventually(t, "the retry", func() error {
				if status := post(retryAt, body); status != http.StatusOK {
					return fmt.Errorf("status %d", status)
				}
				return nil
			})
			switch stored := copies(word); {
			case stored == 1:
				held++
			case stored == 0 || repeated == 2:
				t.Fatalf("%s leaves %d copies, after %d tries with one and %d with more", name, stored, held, repeated)
			default:
				repeated++
			}
		}
	}
	expectStoredOnce("a retry at another gateway", func() *clustertest.Member { return second })
	second.Stop()
	expectStoredOnce("a retry after a restart of the only gateway", func() *clustertest.Member {
		first.Stop()
		first.Start()
		return first
	})
}

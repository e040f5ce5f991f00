package intake_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake"
)

func TestASenderIsRefusedBeforeItsUsualTimeout(t *testing.T) {
	t.Parallel()
	const loki, bulk = "/loki/api/v1/push", "/_bulk"
	for _, c := range []struct {
		path, agent string
		timeout     time.Duration
	}{
		{loki, "GrafanaAgent/v0.44.2 (static; linux; docker)", 10 * time.Second},
		{loki, "Alloy/v1.5.0 (linux; docker)", 10 * time.Second},
		{loki, "Go-http-client/1.1", 10 * time.Second},
		{loki, "", 10 * time.Second},
		{loki, "lambda-promtail/3.0", 5 * time.Second},
		{loki, "Vector/0.44.0", 30 * time.Second},
		{bulk, "elasticsearch-py/8.19.0 (Python/3.11.7; elastic-transport/8.17.1)", 10 * time.Second},
		{bulk, "elastic-transport-ruby/8.3.5", 5 * time.Second},
		{bulk, "Elastic-filebeat/8.19.0", 30 * time.Second},
		{bulk, "", 30 * time.Second},
		{"/v1/logs", "OTel-OTLP-Exporter-JavaScript/0.200.0", 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, began := newGateway(t), time.Now()
			g.service = intake.New(intake.Config{Writer: fullWriter{g.store}})
			w := g.post(c.path, "{}", "Content-Type", "application/json", "User-Agent", c.agent)
			if held := time.Since(began); w.Code != http.StatusServiceUnavailable || held >= c.timeout || held < c.timeout*3/4 {
				t.Errorf("%q at %s got %d after %v, and waits %v", c.agent, c.path, w.Code, held, c.timeout)
			}
		})
	}
}

func TestLokiJSONUnderASnappyHeaderMayBePlainOrCompressed(t *testing.T) {
	t.Parallel()
	const push = `{"streams":[{"stream":{"job":"shop"},"values":[["1799143200000000000","order taken"]]}]}`
	for _, body := range []string{push, " \n" + push, compress("snappy", push)} {
		g := newGateway(t)
		g.expect(g.post("/loki/api/v1/push", body, "Content-Type", "application/json", "Content-Encoding", "snappy"), http.StatusNoContent, "", 1)
	}
}
